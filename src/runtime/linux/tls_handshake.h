#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/linux/tls_context.h"
#include "runtime/linux/tls_transport.h"

namespace rackfs {

// Authenticates a connection with the TLS handshake of OpenSSL, which reads and writes memory.
//
// Thread ownership: not thread-safe, but successive calls may run on different threads.
class TlsHandshake {
 public:
  // A server announces `use_encryption`. A client ignores the argument.
  TlsHandshake(SharedDescriptor descriptor, TlsCredentials credentials, bool use_encryption);

  // Returns the direction to await before the next call, or nullopt once the handshake is complete.
  // Reads no byte beyond the handshake. Returns Unauthenticated if the key is refused.
  absl::StatusOr<std::optional<IoDirection>> ContinueHandshake();

  bool IsAccepting() const { return credentials_.resolve_key != nullptr; }

  // Valid after the handshake. If false, both sides continue without TLS.
  bool IsEncryptionEnabled() const { return use_encryption_; }
  const std::string& GetIdentity() const { return credentials_.key.identity; }

  // Returns the transport for the rest of the connection. Call it once, after the handshake.
  std::shared_ptr<Transport> TakeTransport(const TlsTransportOptions& options = {});

 private:
  static BIO* CreateBio(TlsHandshake& handshake);
  static int ReadBio(BIO* bio, char* data, size_t capacity, size_t* read_bytes);
  static int WriteBio(BIO* bio, const char* data, size_t length, size_t* written_bytes);

  // Returns true if the handshake is complete, and false if it needs input.
  absl::StatusOr<bool> RunHandshakeStep();

  // Returns false if the socket has no input.
  absl::StatusOr<bool> ReceiveInput();
  // Returns false if output remains.
  absl::StatusOr<bool> FlushOutput();

  SharedDescriptor descriptor_;
  PlaintextTransport socket_;
  TlsCredentials credentials_;
  bool use_encryption_ = true;
  bool is_handshake_complete_ = false;
  SslPointer ssl_;

  Buffer input_;
  size_t requested_input_bytes_ = 0;
  std::string new_output_;
  BufferCursor unsent_output_{{}};
};

}  // namespace rackfs
