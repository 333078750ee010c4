#pragma once

#include <optional>
#include <string>

#include "common/mutex.h"
#include "runtime/linux/tls_context.h"
#include "runtime/linux/transport.h"

namespace rackfs {

// Authenticates a connection with TLS, and encrypts it afterwards unless the server declines to.
// OpenSSL reads and writes memory, so that one system call carries many records and runs outside
// the lock. The buffers exist only during a transfer.
class TlsTransport : public Transport {
 public:
  // A server announces `use_encryption`. A client ignores the argument.
  TlsTransport(SharedDescriptor descriptor, TlsCredentials credentials, bool use_encryption);

  // Returns the direction to await before the next call, or nullopt once the handshake is complete.
  // Reads no byte beyond the handshake. Returns Unauthenticated if the key is refused.
  absl::StatusOr<std::optional<IoDirection>> ContinueHandshake();

  bool IsAccepting() const { return credentials_.resolve_key != nullptr; }

  // Valid after the handshake. If false, both sides continue without TLS.
  bool IsEncryptionEnabled() const { return use_encryption_; }
  const std::string& GetIdentity() const { return credentials_.key.identity; }

  absl::StatusOr<size_t> ReceiveBytes(std::span<char> destination) override;
  absl::StatusOr<bool> SendBytes(BufferCursor& cursor) override;

 private:
  static BIO* CreateBio(TlsTransport& transport);
  static int ReadBio(BIO* bio, char* data, size_t capacity, size_t* read_bytes);
  static int WriteBio(BIO* bio, const char* data, size_t length, size_t* written_bytes);

  // Returns true if the handshake is complete, and false if it needs input.
  absl::StatusOr<bool> RunHandshakeStep();

  // Returns false if the socket has no input.
  absl::StatusOr<bool> ReceiveCiphertext(size_t max_bytes);
  // Returns zero if more ciphertext is needed.
  absl::StatusOr<size_t> DecryptRecord(std::span<char> destination);
  absl::Status EncryptBatch(BufferCursor& cursor);
  // Returns false if ciphertext remains.
  absl::StatusOr<bool> FlushCiphertext();

  PlaintextTransport socket_;
  TlsCredentials credentials_;
  bool use_encryption_ = true;
  bool is_handshake_complete_ = false;

  Mutex mutex_;
  SslPointer ssl_ ABSL_GUARDED_BY(mutex_);
  // Guarded by `mutex_`. OpenSSL appends to it, also during a read.
  std::string new_ciphertext_;
  uint64_t bytes_since_key_update_ ABSL_GUARDED_BY(mutex_) = 0;

  // Used by the receiving thread.
  Buffer received_ciphertext_;
  size_t requested_ciphertext_bytes_ = 0;

  // Used by the sending thread.
  BufferCursor unsent_ciphertext_{{}};
};

}  // namespace rackfs
