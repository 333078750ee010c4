#include "runtime/linux/aes_gcm.h"

// The compatibility macros of ipsec-mb collide with names of OpenSSL.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "common/check.h"

namespace rackfs {
namespace {

const uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

// Returns null if the processor lacks VAES. The AES-GCM calls only read the manager's table of
// functions, so all threads share one.
const IMB_MGR* GetIpsecManager() {
  static const IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) != IMB_CPUFLAGS_AVX512_T2) {
      return nullptr;
    }
    IMB_MGR* const result = alloc_mb_mgr(0);
    RACKFS_CHECK(result != nullptr);
    init_mb_mgr_avx512(result);
    RACKFS_CHECK(imb_get_errno(result) == 0);
    return result;
  }();
  return manager;
}

class IpsecAesGcm : public AesGcm {
 public:
  explicit IpsecAesGcm(const Key& key) : manager_(GetIpsecManager()) {
    RACKFS_CHECK(manager_ != nullptr);
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_data_);
  }

  ~IpsecAesGcm() override { OPENSSL_cleanse(&key_data_, sizeof(key_data_)); }

  void EncryptMessage(const Nonce& nonce, std::string_view associated_data,
                      std::span<const std::string_view> plaintext_parts, char* output) override {
    auto* position = reinterpret_cast<uint8_t*>(output);
    gcm_context_data state;
    IMB_AES128_GCM_INIT(manager_, &key_data_, &state, nonce.data(), GetBytes(associated_data),
                        associated_data.size());
    for (const std::string_view part : plaintext_parts) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_data_, &state, position, GetBytes(part),
                                part.size());
      position += part.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_data_, &state, position, kTagBytes);
  }

  bool DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                      std::string_view message, char* output) override {
    const size_t length = message.size() - kTagBytes;
    std::array<uint8_t, kTagBytes> tag{};
    gcm_context_data state;
    IMB_AES128_GCM_DEC(manager_, &key_data_, &state, reinterpret_cast<uint8_t*>(output),
                       GetBytes(message), length, nonce.data(), GetBytes(associated_data),
                       associated_data.size(), tag.data(), kTagBytes);
    return CRYPTO_memcmp(tag.data(), message.data() + length, kTagBytes) == 0;
  }

 private:
  const IMB_MGR* const manager_;
  // The header aligns the type only if the macro LINUX is defined.
  alignas(64) gcm_key_data key_data_{};
};

class OpenSslAesGcm : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    RACKFS_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                                                key.data(), nullptr) == 1);
  }

  void EncryptMessage(const Nonce& nonce, std::string_view associated_data,
                      std::span<const std::string_view> plaintext_parts, char* output) override {
    StartMessage(nonce, associated_data, /*is_encrypting=*/true);
    for (const std::string_view part : plaintext_parts) {
      ProcessBytes(part, output);
      output += part.size();
    }
    RACKFS_CHECK(FinishMessage() &&
                 EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, output) == 1);
  }

  bool DecryptMessage(const Nonce& nonce, std::string_view associated_data,
                      std::string_view message, char* output) override {
    const size_t length = message.size() - kTagBytes;
    StartMessage(nonce, associated_data, /*is_encrypting=*/false);
    ProcessBytes(message.substr(0, length), output);
    RACKFS_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes,
                                     const_cast<char*>(message.data() + length)) == 1);
    return FinishMessage();
  }

 private:
  void StartMessage(const Nonce& nonce, std::string_view associated_data, bool is_encrypting) {
    RACKFS_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                                   is_encrypting ? 1 : 0) == 1);
    ProcessBytes(associated_data, /*output=*/nullptr);
  }

  void ProcessBytes(std::string_view input, char* output) {
    int output_bytes = 0;
    RACKFS_CHECK(input.empty() ||
                 EVP_CipherUpdate(context_.get(), reinterpret_cast<uint8_t*>(output), &output_bytes,
                                  GetBytes(input), static_cast<int>(input.size())) == 1);
  }

  bool FinishMessage() {
    std::array<uint8_t, EVP_MAX_BLOCK_LENGTH> unused_output{};
    int output_bytes = 0;
    return EVP_CipherFinal_ex(context_.get(), unused_output.data(), &output_bytes) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

AesLibrary GetFastestAesLibrary() {
  return GetIpsecManager() != nullptr ? AesLibrary::kIpsecMb : AesLibrary::kOpenSsl;
}

std::unique_ptr<AesGcm> AesGcm::Create(AesLibrary library, const Key& key) {
  if (library == AesLibrary::kIpsecMb) return std::make_unique<IpsecAesGcm>(key);
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace rackfs
