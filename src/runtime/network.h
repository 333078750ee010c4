#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "common/clock.h"
#include "rackfs/buffer.h"
#include "runtime/task.h"

namespace rackfs {

// "HOST:PORT". HOST is a name, an IPv4 address or a bracketed IPv6 address.
using Address = std::string;

// A TLS 1.3 external pre-shared key. `identity` is public and `secret` is not.
struct PresharedKey {
  std::string identity;
  std::string secret;
};

// Returns the secret of `identity`, or nullopt to refuse it. Must be thread-safe.
using KeyResolver = std::function<std::optional<std::string>(const std::string& identity)>;

// What the transport knows about a stream. All zero if it is closed.
struct TransportState {
  uint64_t segment_bytes = 0;
  // Accepted from the writer, but held back by the congestion window or the peer's window.
  uint64_t unsent_bytes = 0;
  uint64_t unacknowledged_segment_count = 0;
  uint64_t retransmitted_bytes = 0;
  // The retransmissions so far, without those that the peer has reported as duplicates.
  uint64_t lost_segment_count = 0;
  uint64_t acknowledged_bytes = 0;
  // Includes the bytes that have not been read yet.
  uint64_t received_bytes = 0;
  Duration round_trip_time{};
  Duration min_round_trip_time{};
};

// A reliable byte stream whose peer has proved possession of a pre-shared key.
//
// At most one read and one write may be pending. Operations have no deadline: Close() completes the
// pending ones. Every failure, including end of stream, is Unavailable and final.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads at least `minimum_bytes` (>= 1) into `destination` and returns the byte count.
  virtual Task<absl::StatusOr<size_t>> Read(Buffer destination, size_t minimum_bytes) = 0;

  // Completes when the transport has accepted all of `parts`.
  virtual Task<absl::Status> Write(std::vector<Buffer> parts) = 0;

  // Idempotent. Also called on destruction.
  virtual void Close() = 0;

  // Marks the packets that this side sends from now on with DSCP AF11 (assured forwarding), for
  // which a network can reserve bandwidth. Idempotent. Other networks ignore it.
  virtual void MarkAsAssured() {}

  virtual TransportState GetTransportState() const { return {}; }

  // Limits the bytes that the peer may have in flight. Zero removes the limit.
  virtual void LimitReceiveWindow(uint64_t /*byte_count*/) {}

  // The identity of the key with which the connecting side authenticated.
  virtual const std::string& GetIdentity() const = 0;
};

// Returns a stream that forwards to `stream`.
using StreamWrapper = std::function<std::shared_ptr<Stream>(std::shared_ptr<Stream> stream)>;

class Listener {
 public:
  virtual ~Listener() = default;

  // Returns the next authenticated connection. Handshakes run concurrently, with a timeout and a
  // bound on their number. Failed handshakes and transient accept errors are not returned.
  virtual Task<std::shared_ptr<Stream>> Accept() = 0;
};

struct Datagram {
  Address peer;
  std::string bytes;
};

// The largest payload of UDP over IPv4.
inline constexpr size_t kMaxDatagramBytes = 65'507;

// Unreliable and unauthenticated datagrams of at most kMaxDatagramBytes.
class DatagramSocket {
 public:
  virtual ~DatagramSocket() = default;

  // Never blocks: a datagram that cannot be sent is dropped.
  virtual void Send(const Address& destination, std::string bytes) = 0;
  virtual Task<Datagram> Receive() = 0;

  // The datagrams that arrived while the receive buffer was full, modulo 2^32.
  virtual uint32_t GetDroppedCount() const = 0;
};

// Thread ownership: the network and the objects that it returns belong to one runtime.
class Network {
 public:
  virtual ~Network() = default;

  // Connects and authenticates both sides with `key`. The listener decides whether the stream is
  // encrypted; if `require_encryption` is set and it is not, the result is FailedPrecondition.
  // Returns Unauthenticated if the listener refuses the key, DeadlineExceeded at `deadline`, and
  // Unavailable for other failures.
  virtual Task<absl::StatusOr<std::shared_ptr<Stream>>> Connect(Address address, PresharedKey key,
                                                                bool require_encryption,
                                                                TimePoint deadline) = 0;

  // Returns OK if the process that listens at `address` is running. It must accept a connection and
  // close it, which the kernel of a stopped process does not do. The answer is not authenticated.
  virtual Task<absl::Status> ProbeListener(Address address, TimePoint deadline) = 0;

  virtual absl::StatusOr<std::unique_ptr<Listener>> Listen(const Address& address,
                                                           KeyResolver resolve_key,
                                                           bool use_encryption) = 0;

  // The number of sockets and other descriptors that the process may have.
  virtual uint64_t GetDescriptorLimit() const { return UINT64_MAX; }

  // Binds to `address`, or to an ephemeral port if `address` is empty.
  virtual absl::StatusOr<std::unique_ptr<DatagramSocket>> OpenDatagramSocket(
      const Address& address) = 0;
};

}  // namespace rackfs
