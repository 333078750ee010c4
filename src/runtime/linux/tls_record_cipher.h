#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include <absl/status/statusor.h>

#include "runtime/linux/aes_gcm.h"

namespace rackfs {

// An application traffic secret of TLS_AES_128_GCM_SHA256. It is erased on destruction.
struct TrafficSecret {
  ~TrafficSecret();

  std::array<uint8_t, 32> bytes{};
};

enum class RecordType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// Protects the records of one direction of a TLS 1.3 connection after its handshake, as specified
// by RFC 8446 sections 5.2 to 5.4, 7.2 and 7.3. See journal/tls-records.md.
//
// Thread ownership: not thread-safe.
class TlsRecordCipher {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kMaxContentBytes = 16384;
  // The header, the type and the tag.
  static constexpr size_t kOverheadBytes = kHeaderBytes + 1 + AesGcm::kTagBytes;

  struct Content {
    RecordType type;
    size_t length;
  };

  TlsRecordCipher(const TrafficSecret& secret, AesLibrary library);

  // Returns the size of the record that starts with `header`, which has at least kHeaderBytes.
  // Returns Unavailable if no valid record does.
  static absl::StatusOr<size_t> ParseRecordSize(std::string_view header);

  // Returns the bytes that DecryptRecord() writes: the content, the type and any padding.
  static size_t GetPlaintextBytes(std::string_view record) {
    return record.size() - kHeaderBytes - AesGcm::kTagBytes;
  }

  // Writes a record of `content.size() + kOverheadBytes` bytes to `output`, and returns its end.
  char* EncryptRecord(RecordType type, std::string_view content, char* output);

  // `record` has the size that ParseRecordSize() returned. `output` may equal the end of its
  // header. Returns Unavailable unless it is the next record that the peer has sent.
  absl::StatusOr<Content> DecryptRecord(std::string_view record, char* output);

  // Continues with the next traffic secret. Call after the record of a KeyUpdate message.
  void UpdateKey();

 private:
  void DeriveKey();
  AesGcm::Nonce TakeNonce();

  TrafficSecret secret_;
  const AesLibrary library_;
  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t sequence_number_ = 0;
};

}  // namespace rackfs
