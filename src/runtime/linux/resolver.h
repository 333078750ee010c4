#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <boost/asio/ip/tcp.hpp>

#include "runtime/linux/thread_pool.h"
#include "runtime/network.h"

namespace rackfs {

// An IP address and a port, for TCP and UDP alike.
using Endpoint = boost::asio::ip::tcp::endpoint;

// Returns the endpoints of `address`, IPv4 first, and can block on DNS. The result is not empty.
// Returns InvalidArgument for a malformed address and Unavailable for an unknown host.
absl::StatusOr<std::vector<Endpoint>> ResolveAddressBlocking(const Address& address);

// Returns the endpoint that a server binds for `address`, and can block on DNS. The host "::"
// stands for all addresses of both families, so it becomes 0.0.0.0 on a kernel without IPv6.
absl::StatusOr<Endpoint> ResolveListenAddress(const Address& address);

// Returns the IP address of `endpoint`, and an IPv4-mapped one as IPv4.
boost::asio::ip::address GetUnmappedAddress(const Endpoint& endpoint);

Address FormatEndpoint(const Endpoint& endpoint);

// Resolves addresses without blocking the loop. Results are cached and refreshed in the background,
// and the last good result outlives a DNS outage.
//
// Thread ownership: belongs to its loop. Lifetime: must outlive Runtime::Shutdown().
class Resolver {
 public:
  explicit Resolver(const EventLoop& loop);

  Task<absl::StatusOr<std::vector<Endpoint>>> ResolveAddress(Address address, TimePoint deadline);

  // Returns the cached endpoints, or none while the first lookup is pending or has failed.
  std::vector<Endpoint> GetCachedEndpoints(const Address& address);

 private:
  struct Entry;

  // Starts a lookup if the entry is missing or has expired.
  std::shared_ptr<Entry> GetEntry(const Address& address);
  Task<> RefreshEntry(Address address, std::shared_ptr<Entry> entry);

  Runtime& runtime_;
  ThreadPool lookup_pool_;
  absl::flat_hash_map<Address, std::shared_ptr<Entry>> entries_;
};

}  // namespace rackfs
