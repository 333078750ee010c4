#include "rpc/credentials.h"

#include <algorithm>
#include <array>
#include <charconv>

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

#include "common/server_identity.h"
// The EVP interface allocates several times for each signature. See journal/master-batching.md.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/crypto.h>
#include <openssl/sha.h>

namespace rackfs {
namespace {

constexpr size_t kMinSecretBytes = 32;
constexpr size_t kSignatureBytes = 32;

// An identity is a versioned prefix, fixed-width hexadecimal fields and a key fingerprint.
constexpr std::string_view kAccessKeyPrefix = "RFA1";
constexpr size_t kTeamIdDigits = 8;
constexpr size_t kKeyIdDigits = 16;
constexpr size_t kFingerprintDigits = 8;

// The first byte of each HMAC input. Signatures use the values of SignaturePurpose.
constexpr uint8_t kFingerprintDomain = 0x80;
constexpr uint8_t kSecretDomain = 0x81;

using Signature = std::array<char, kSignatureBytes>;

// HMAC-SHA256 (RFC 2104) under one cluster key. It keeps the hash states that follow the two padded
// key blocks, so a short message costs two compressions.
class KeyedMac {
 public:
  explicit KeyedMac(std::string_view secret)
      : inner_state_(HashPaddedKey(secret, 0x36)),
        outer_state_(HashPaddedKey(secret, 0x5c)),
        fingerprint_(ComputeHexSignature(kFingerprintDomain, "").substr(0, kFingerprintDigits)) {}

  Signature ComputeSignature(uint8_t domain, std::string_view message) const {
    Signature signature{};
    auto* const digest = reinterpret_cast<unsigned char*>(signature.data());
    SHA256_CTX state = inner_state_;
    SHA256_Update(&state, &domain, 1);
    SHA256_Update(&state, message.data(), message.size());
    SHA256_Final(digest, &state);
    state = outer_state_;
    SHA256_Update(&state, digest, signature.size());
    SHA256_Final(digest, &state);
    return signature;
  }

  std::string DeriveSecret(std::string_view identity) const {
    return ComputeHexSignature(kSecretDomain, identity);
  }

  const std::string& GetFingerprint() const { return fingerprint_; }

 private:
  static SHA256_CTX HashPaddedKey(std::string_view secret, unsigned char pad) {
    std::array<unsigned char, SHA256_CBLOCK> block{};
    if (secret.size() > block.size()) {
      SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), block.data());
    } else {
      std::ranges::copy(secret, block.begin());
    }
    for (unsigned char& byte : block) byte ^= pad;
    SHA256_CTX state;
    SHA256_Init(&state);
    SHA256_Update(&state, block.data(), block.size());
    return state;
  }

  std::string ComputeHexSignature(uint8_t domain, std::string_view message) const {
    const Signature signature = ComputeSignature(domain, message);
    return absl::BytesToHexString({signature.data(), signature.size()});
  }

  SHA256_CTX inner_state_;
  SHA256_CTX outer_state_;
  std::string fingerprint_;
};

std::string FormatIdentity(const Principal& principal, std::string_view fingerprint) {
  if (principal.is_server) return absl::StrFormat("%s%s", kServerIdentityPrefix, fingerprint);
  return absl::StrFormat("%s%08x%016x%s", kAccessKeyPrefix, principal.team_id, principal.key_id,
                         fingerprint);
}

PresharedKey DeriveKey(const KeyedMac& mac, const Principal& principal) {
  const std::string identity = FormatIdentity(principal, mac.GetFingerprint());
  return {.identity = identity, .secret = mac.DeriveSecret(identity)};
}

// Consumes up to `digit_count` characters of `text`. Malformed digits yield an arbitrary value.
uint64_t ConsumeHexField(std::string_view& text, size_t digit_count) {
  const std::string_view digits = text.substr(0, digit_count);
  text.remove_prefix(digits.size());
  uint64_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value, 16);
  return value;
}

}  // namespace

struct ClusterKeys::State {
  std::vector<KeyedMac> macs;
};

absl::StatusOr<ClusterKeys> ClusterKeys::Create(const std::vector<std::string>& secrets) {
  if (secrets.empty()) return absl::InvalidArgumentError("no cluster key is configured");
  auto state = std::make_shared<State>();
  for (const std::string& secret : secrets) {
    if (secret.size() < kMinSecretBytes) {
      return absl::InvalidArgumentError(
          absl::StrFormat("cluster key is too short: key_index=%d key_bytes=%d minimum_bytes=%d",
                          state->macs.size(), secret.size(), kMinSecretBytes));
    }
    state->macs.emplace_back(secret);
  }
  return ClusterKeys(std::move(state));
}

PresharedKey ClusterKeys::GetServerKey() const {
  return DeriveKey(state_->macs.front(), {.is_server = true});
}

PresharedKey ClusterKeys::DeriveAccessKey(TeamId team_id, uint64_t key_id) const {
  return DeriveKey(state_->macs.front(), {.team_id = team_id, .key_id = key_id});
}

std::optional<std::string> ClusterKeys::FindSecret(const std::string& identity) const {
  if (!ParseIdentity(identity)) return std::nullopt;
  for (const KeyedMac& mac : state_->macs) {
    if (identity.ends_with(mac.GetFingerprint())) return mac.DeriveSecret(identity);
  }
  return std::nullopt;
}

std::string ClusterKeys::Sign(SignaturePurpose purpose, std::string_view message) const {
  const Signature signature =
      state_->macs.front().ComputeSignature(static_cast<uint8_t>(purpose), message);
  std::string signed_message;
  signed_message.reserve(message.size() + signature.size());
  signed_message.append(message).append(signature.data(), signature.size());
  return signed_message;
}

std::optional<std::string_view> ClusterKeys::Verify(SignaturePurpose purpose,
                                                    std::string_view signed_message) const {
  if (signed_message.size() < kSignatureBytes) return std::nullopt;
  const std::string_view message =
      signed_message.substr(0, signed_message.size() - kSignatureBytes);
  const char* actual_signature = signed_message.data() + message.size();
  for (const KeyedMac& mac : state_->macs) {
    const Signature expected = mac.ComputeSignature(static_cast<uint8_t>(purpose), message);
    if (CRYPTO_memcmp(expected.data(), actual_signature, kSignatureBytes) == 0) return message;
  }
  return std::nullopt;
}

std::optional<Principal> ParseIdentity(const std::string& identity) {
  if (identity.size() < kServerIdentityPrefix.size()) return std::nullopt;
  Principal principal{.is_server = identity.starts_with(kServerIdentityPrefix)};
  std::string_view fields = std::string_view(identity).substr(kServerIdentityPrefix.size());
  if (!principal.is_server) {
    principal.team_id = static_cast<TeamId>(ConsumeHexField(fields, kTeamIdDigits));
    principal.key_id = ConsumeHexField(fields, kKeyIdDigits);
  }
  const std::string fingerprint =
      absl::StrFormat("%08x", ConsumeHexField(fields, kFingerprintDigits));
  // Accepting only the canonical encoding also rejects every malformed field.
  if (identity != FormatIdentity(principal, fingerprint)) return std::nullopt;
  return principal;
}

}  // namespace rackfs
