#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "runtime/linux/tls_limits.h"
#include "runtime/linux/tls_record_cipher.h"
#include "runtime/linux/transport.h"

namespace rackfs {

struct TlsTransportOptions {
  // Defaults to GetFastestAesLibrary().
  std::optional<AesLibrary> library;
  uint64_t key_update_interval_bytes = kKeyUpdateIntervalBytes;
};

// Exchanges TLS 1.3 records after a TlsHandshake. One system call carries many records, and the
// cipher works directly between them and the caller's memory. The buffers exist only during a
// transfer. An invalid record or an alert fails that call and all later calls of ReceiveBytes().
class TlsTransport : public Transport {
 public:
  TlsTransport(SharedDescriptor descriptor, const TrafficSecret& sending_secret,
               const TrafficSecret& receiving_secret, const TlsTransportOptions& options = {});

  // May overwrite all of `destination`.
  absl::StatusOr<size_t> ReceiveBytes(std::span<char> destination) override;
  absl::StatusOr<bool> SendBytes(BufferCursor& cursor) override;

 private:
  // Returns the number of bytes that the socket had, at most `max_bytes`.
  absl::StatusOr<size_t> ReceiveCiphertext(size_t max_bytes);
  // Fills a prefix of `destination` from the complete records, and removes it from `destination`.
  absl::Status DecryptRecords(std::span<char>& destination);
  absl::Status HandleControlMessage(RecordType type, std::string_view message);
  Buffer EncryptBatch(BufferCursor& cursor);

  PlaintextTransport socket_;
  const uint64_t key_update_interval_bytes_;
  // The peer has requested a key update.
  std::atomic<bool> needs_key_update_ = false;

  // Used by the receiving thread.
  TlsRecordCipher receiving_cipher_;
  Buffer received_ciphertext_;
  // The rest of a record that did not fit its destination.
  Buffer received_plaintext_;
  absl::Status receive_status_;

  // Used by the sending thread.
  TlsRecordCipher sending_cipher_;
  BufferCursor unsent_ciphertext_{{}};
  uint64_t bytes_since_key_update_ = 0;
};

}  // namespace rackfs
