#include "runtime/linux/resolver.h"

#include <netdb.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstring>

#include "common/status.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr size_t kMaxLookupThreadCount = 4;
constexpr size_t kMaxEntryCount = 65536;
constexpr Duration kSuccessLifetime = 30s;
constexpr Duration kFailureLifetime = 1s;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

absl::StatusOr<HostAndPort> SplitAddress(const Address& address) {
  const size_t colon = address.rfind(':');
  HostAndPort result{.host = address.substr(0, colon)};
  const bool is_bracketed = result.host.starts_with('[') && result.host.ends_with(']');
  if (is_bracketed) result.host = result.host.substr(1, result.host.size() - 2);
  if (colon != Address::npos && !result.host.empty() &&
      is_bracketed == (result.host.find(':') != std::string::npos)) {
    const char* end = address.data() + address.size();
    const auto [position, error] = std::from_chars(address.data() + colon + 1, end, result.port);
    if (error == std::errc() && position == end) return result;
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("expected HOST:PORT or [IPV6]:PORT: address=%s", address));
}

// `flags` are those of getaddrinfo(3). Asio's resolver has one thread and waits for it at shutdown.
absl::StatusOr<std::vector<Endpoint>> LookUpAddress(const Address& address, int flags) {
  ASSIGN_OR_RETURN(const HostAndPort parts, SplitAddress(address));
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(parts.host.c_str(), nullptr, &hints, &results); error != 0) {
    return absl::UnavailableError(
        absl::StrFormat("resolve host %s: %s", parts.host, gai_strerror(error)));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    std::memcpy(endpoint.data(), result->ai_addr, result->ai_addrlen);
    endpoint.port(parts.port);
  }
  freeaddrinfo(results);
  // IPv4 sorts first, so that a listener and its clients agree on the first choice.
  std::ranges::sort(endpoints, std::less<>());
  endpoints.erase(std::ranges::unique(endpoints).begin(), endpoints.end());
  return endpoints;
}

}  // namespace

absl::StatusOr<std::vector<Endpoint>> ResolveAddressBlocking(const Address& address) {
  return LookUpAddress(address, /*flags=*/0);
}

absl::StatusOr<Endpoint> ResolveListenAddress(const Address& address) {
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveAddressBlocking(address));
  const Endpoint& endpoint = endpoints.front();
  if (endpoint.address() != boost::asio::ip::address_v6::any()) return endpoint;
  const FileDescriptor probe(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (probe.IsValid() || errno != EAFNOSUPPORT) return endpoint;
  return Endpoint(boost::asio::ip::tcp::v4(), endpoint.port());
}

boost::asio::ip::address GetUnmappedAddress(const Endpoint& endpoint) {
  namespace ip = boost::asio::ip;
  ip::address host = endpoint.address();
  if (host.is_v4() || !host.to_v6().is_v4_mapped()) return host;
  return ip::make_address_v4(ip::v4_mapped, host.to_v6());
}

Address FormatEndpoint(const Endpoint& endpoint) {
  const boost::asio::ip::address host = GetUnmappedAddress(endpoint);
  if (host.is_v6()) return absl::StrFormat("[%s]:%d", host.to_string(), endpoint.port());
  return absl::StrFormat("%s:%d", host.to_string(), endpoint.port());
}

struct Resolver::Entry {
  explicit Entry(Runtime& runtime) : refresh_completion(runtime) {}

  absl::StatusOr<std::vector<Endpoint>> endpoints;
  TimePoint expiry = kNoDeadline;
  bool is_refreshing = false;
  ConditionVariable refresh_completion;
};

Resolver::Resolver(const EventLoop& loop)
    : runtime_(loop.runtime), lookup_pool_(loop, "rackfs-resolver", kMaxLookupThreadCount) {}

Task<absl::StatusOr<std::vector<Endpoint>>> Resolver::ResolveAddress(Address address,
                                                                     TimePoint deadline) {
  const std::shared_ptr<Entry> entry = GetEntry(address);
  if (!entry->endpoints.ok() && entry->is_refreshing &&
      !co_await entry->refresh_completion.Wait(deadline)) {
    co_return absl::DeadlineExceededError("name resolution timed out");
  }
  co_return entry->endpoints;
}

std::vector<Endpoint> Resolver::GetCachedEndpoints(const Address& address) {
  return GetEntry(address)->endpoints.value_or(std::vector<Endpoint>());
}

std::shared_ptr<Resolver::Entry> Resolver::GetEntry(const Address& address) {
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  std::shared_ptr<Entry>& entry = entries_[address];
  if (!entry) {
    entry = std::make_shared<Entry>(runtime_);
    entry->endpoints = LookUpAddress(address, AI_NUMERICHOST);
    if (absl::IsUnavailable(entry->endpoints.status())) entry->expiry = TimePoint::min();
  }
  if (entry->expiry <= runtime_.GetTime() && !std::exchange(entry->is_refreshing, true)) {
    runtime_.Spawn(RefreshEntry(address, entry));
  }
  return entry;
}

Task<> Resolver::RefreshEntry(Address address, std::shared_ptr<Entry> entry) {
  absl::StatusOr<std::vector<Endpoint>> endpoints =
      co_await lookup_pool_.Run([address] { return ResolveAddressBlocking(address); });
  entry->expiry = runtime_.GetTime() + (endpoints.ok() ? kSuccessLifetime : kFailureLifetime);
  if (endpoints.ok() || !entry->endpoints.ok()) entry->endpoints = std::move(endpoints);
  entry->is_refreshing = false;
  entry->refresh_completion.NotifyAll();
}

}  // namespace rackfs
