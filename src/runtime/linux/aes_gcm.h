#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace rackfs {

enum class AesLibrary {
  kOpenSsl,
  // About three times as fast as OpenSSL 3.0, but requires AVX-512 with VAES.
  kIpsecMb,
};

// Returns the fastest library that supports this processor. Thread-safe.
AesLibrary GetFastestAesLibrary();

// AES-128-GCM under one key, which is erased on destruction.
//
// Thread ownership: not thread-safe.
class AesGcm {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  static std::unique_ptr<AesGcm> Create(AesLibrary library, const Key& key);

  virtual ~AesGcm() = default;

  // Writes the ciphertext of the concatenated `plaintext_parts` and then the tag to `output`.
  virtual void EncryptMessage(const Nonce& nonce, std::string_view associated_data,
                              std::span<const std::string_view> plaintext_parts, char* output) = 0;

  // `message` ends with the tag. `output` may equal its start, and must otherwise not overlap it.
  // Returns false if the tag does not match; `output` then holds unauthenticated bytes.
  virtual bool DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                              std::string_view message, char* output) = 0;
};

}  // namespace rackfs
