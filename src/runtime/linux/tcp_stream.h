#pragma once

#include <memory>

#include "runtime/linux/socket.h"
#include "runtime/linux/thread_pool.h"
#include "runtime/linux/tls_context.h"
#include "runtime/network.h"

namespace rackfs {

// The threads that the streams of one loop share.
//
// Thread ownership: belongs to its loop. Lifetime: must outlive the operations of the streams.
class StreamWorkers {
 public:
  explicit StreamWorkers(const EventLoop& loop);
  ~StreamWorkers();

  // Keeps the key exchanges of a mass reconnection from delaying the requests on the loop.
  ThreadPool& GetHandshakePool() { return handshake_pool_; }
  ThreadPool& GetTransferPool() { return transfer_pool_; }

  // Returns true if a transfer of `length` bytes should run on the transfer pool.
  bool ShouldOffloadTransfer(size_t length);

 private:
  Runtime& runtime_;
  ThreadPool handshake_pool_;
  ThreadPool transfer_pool_;
};

// Runs the handshake on the connected `socket`. For a server, `use_encryption` selects encryption;
// for a client, it requires it. Returns the errors of Network::Connect().
Task<absl::StatusOr<std::shared_ptr<Stream>>> EstablishStream(StreamWorkers& workers,
                                                              std::shared_ptr<Socket> socket,
                                                              TlsCredentials credentials,
                                                              bool use_encryption,
                                                              TimePoint deadline);

}  // namespace rackfs
