#include "runtime/linux/tls_record_cipher.h"

#include <algorithm>
#include <span>
#include <string>

#include <absl/strings/str_format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "common/check.h"

namespace rackfs {
namespace {

// Every protected record claims to be application data of TLS 1.2.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";

// HKDF-Expand-Label with an empty context. `output` is at most one SHA-256 digest, so the expansion
// is a single HMAC. It may be the secret itself.
void ExpandLabel(const TrafficSecret& secret, std::string_view label, std::span<uint8_t> output) {
  const std::string full_label = "tls13 " + std::string(label);
  std::string input = {0, static_cast<char>(output.size()), static_cast<char>(full_label.size())};
  input += full_label;
  // The length of the context, and the block counter of HKDF-Expand.
  input += {0, 1};
  TrafficSecret digest;
  RACKFS_CHECK(HMAC(EVP_sha256(), secret.bytes.data(), secret.bytes.size(),
                    reinterpret_cast<const uint8_t*>(input.data()), input.size(),
                    digest.bytes.data(), nullptr) != nullptr);
  std::copy_n(digest.bytes.begin(), output.size(), output.begin());
}

}  // namespace

TrafficSecret::~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

TlsRecordCipher::TlsRecordCipher(const TrafficSecret& secret, AesLibrary library)
    : secret_(secret), library_(library) {
  DeriveKey();
}

absl::StatusOr<size_t> TlsRecordCipher::ParseRecordSize(std::string_view header) {
  const size_t record_bytes =
      kHeaderBytes + (static_cast<uint8_t>(header[3]) << 8U) + static_cast<uint8_t>(header[4]);
  // The limit on the content includes the padding.
  if (header.starts_with(kHeaderPrefix) && record_bytes >= kOverheadBytes &&
      record_bytes <= kOverheadBytes + kMaxContentBytes) {
    return record_bytes;
  }
  return absl::UnavailableError(
      absl::StrFormat("TLS read failed: invalid record header: type=%d record_bytes=%d",
                      static_cast<uint8_t>(header[0]), record_bytes));
}

char* TlsRecordCipher::EncryptRecord(RecordType type, std::string_view content, char* output) {
  RACKFS_CHECK(content.size() <= kMaxContentBytes);
  const size_t body_bytes = content.size() + kOverheadBytes - kHeaderBytes;
  std::ranges::copy(kHeaderPrefix, output);
  output[3] = static_cast<char>(body_bytes >> 8U);
  output[4] = static_cast<char>(body_bytes);
  const auto type_byte = static_cast<char>(type);
  cipher_->EncryptMessage(TakeNonce(), {output, kHeaderBytes},
                          std::array{content, std::string_view(&type_byte, 1)},
                          output + kHeaderBytes);
  return output + kHeaderBytes + body_bytes;
}

absl::StatusOr<TlsRecordCipher::Content> TlsRecordCipher::DecryptRecord(std::string_view record,
                                                                        char* output) {
  const size_t plaintext_bytes = GetPlaintextBytes(record);
  if (!cipher_->DecryptMessage(TakeNonce(), record.substr(0, kHeaderBytes),
                               record.substr(kHeaderBytes), output)) {
    std::fill_n(output, plaintext_bytes, 0);
    return absl::UnavailableError("TLS read failed: a record does not match its tag");
  }
  const size_t type_index = std::string_view(output, plaintext_bytes).find_last_not_of('\0');
  if (type_index == std::string_view::npos) {
    return absl::UnavailableError("TLS read failed: a record has no content type");
  }
  return Content{static_cast<RecordType>(output[type_index]), type_index};
}

void TlsRecordCipher::UpdateKey() {
  ExpandLabel(secret_, "traffic upd", secret_.bytes);
  DeriveKey();
}

void TlsRecordCipher::DeriveKey() {
  AesGcm::Key key{};
  ExpandLabel(secret_, "key", key);
  cipher_ = AesGcm::Create(library_, key);
  OPENSSL_cleanse(key.data(), key.size());
  ExpandLabel(secret_, "iv", initialization_vector_);
  sequence_number_ = 0;
}

AesGcm::Nonce TlsRecordCipher::TakeNonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof(sequence_number_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_number_ >> (8 * index));
  }
  ++sequence_number_;
  return nonce;
}

}  // namespace rackfs
