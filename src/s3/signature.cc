#include "s3/signature.h"

#include <algorithm>
#include <array>
#include <memory>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "common/check.h"
#include "common/status.h"
#include "http/encoding.h"
#include "s3/checksums.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

constexpr const char* kAlgorithm = "AWS4-HMAC-SHA256";
constexpr const char* kTimestampFormat = "%E4Y%m%dT%H%M%SZ";
constexpr absl::Duration kMaxClockSkew = absl::Minutes(15);
constexpr int64_t kMaxExpirySeconds = 7 * 24 * 3600;
constexpr const char* kEmptySha256 =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

// Takes constant time for a given size.
bool IsEqualSecret(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string ComputeHmac(std::string_view key, std::string_view text) {
  // HMAC() fetches its algorithms under a global lock on every call.
  using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;
  thread_local const MacContext context = [] {
    static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
    std::string digest_name = "SHA256";
    const std::array parameters = {
        OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
        OSSL_PARAM_construct_end()};
    MacContext new_context(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
    RACKFS_CHECK(new_context && EVP_MAC_CTX_set_params(new_context.get(), parameters.data()) == 1);
    return new_context;
  }();
  const auto get_bytes = [](auto* data) { return reinterpret_cast<const uint8_t*>(data); };
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  RACKFS_CHECK(EVP_MAC_init(context.get(), get_bytes(key.data()), key.size(), nullptr) == 1 &&
               EVP_MAC_update(context.get(), get_bytes(text.data()), text.size()) == 1 &&
               EVP_MAC_final(context.get(), digest.data(), nullptr, digest.size()) == 1);
  return {digest.begin(), digest.end()};
}

// The requests of a connection, which has one thread, nearly always have the same key and scope.
std::string GetSigningKey(const std::string& secret_key, const std::string& scope) {
  thread_local std::string cached_secret_key;
  thread_local std::string cached_scope;
  thread_local std::string signing_key;
  if (signing_key.empty() || scope != cached_scope ||
      !IsEqualSecret(secret_key, cached_secret_key)) {
    cached_secret_key = secret_key;
    cached_scope = scope;
    signing_key = "AWS4" + secret_key;
    for (const absl::string_view part : absl::StrSplit(scope, '/')) {
      signing_key = ComputeHmac(signing_key, {part.data(), part.size()});
    }
  }
  return signing_key;
}

absl::Status MakeMalformedError(const std::string& message) {
  return MakeError("AuthorizationHeaderMalformed", message);
}

// Returns "Algorithm", "Credential", "SignedHeaders" and "Signature".
http::Fields GetAuthorizationFields(const Request& request) {
  http::Fields fields;
  const std::vector<std::string> words =
      absl::StrSplit(request.GetHeader("authorization"), absl::ByAnyChar(" ,"), absl::SkipEmpty());
  for (const std::string& word : words) {
    fields.insert(
        std::pair<std::string, std::string>(absl::StrSplit(word, absl::MaxSplits('=', 1))));
  }
  if (!words.empty()) fields["Algorithm"] = words.front();
  for (const std::string name : {"Algorithm", "Credential", "SignedHeaders", "Signature"}) {
    fields.try_emplace(name, request.GetHeader("x-amz-" + absl::AsciiStrToLower(name)));
  }
  return fields;
}

absl::StatusOr<absl::Time> ParseSigningTime(const Request& request) {
  absl::Time time;
  if (absl::ParseTime(kTimestampFormat, request.GetHeader("x-amz-date"), &time, nullptr))
    return time;
  if (const auto date = http::ParseDate(request.GetHeader("date"))) return *date;
  return MakeError("AccessDenied", "the request has no valid x-amz-date or Date header");
}

absl::Status CheckRequestAge(const Request& request, absl::Duration age) {
  // The holder of a presigned URL can add an Authorization header, but cannot remove the expiry.
  if (!request.headers.contains("x-amz-expires") || age < -kMaxClockSkew) {
    if (absl::AbsDuration(age) <= kMaxClockSkew) return absl::OkStatus();
    return MakeError("RequestTimeTooSkewed",
                     "the request time differs from the gateway's by more than 15 minutes");
  }
  int64_t expiry_seconds = 0;
  if (!absl::SimpleAtoi(request.GetHeader("x-amz-expires"), &expiry_seconds) ||
      expiry_seconds > kMaxExpirySeconds) {
    return MakeMalformedError("X-Amz-Expires must be a number of seconds up to 604800");
  }
  if (age <= absl::Seconds(expiry_seconds)) return absl::OkStatus();
  return MakeError("AccessDenied", "Request has expired");
}

std::string FormatCanonicalQuery(const http::Fields& parameters) {
  http::Fields encoded_parameters;
  for (const auto& [name, value] : parameters) {
    encoded_parameters[http::EncodePercent(name)] = http::EncodePercent(value);
  }
  encoded_parameters.erase("X-Amz-Signature");
  return absl::StrJoin(encoded_parameters, "&", absl::PairFormatter("="));
}

absl::StatusOr<std::string> FormatCanonicalHeaders(const http::Fields& headers,
                                                   const std::vector<std::string>& signed_names) {
  for (const auto& [name, value] : headers) {
    const bool needs_signature =
        name == "host" || (name.starts_with("x-amz-") && name != "x-amz-content-sha256");
    if (needs_signature && !std::ranges::binary_search(signed_names, name)) {
      return MakeError("AccessDenied", "the header " + name + " is not signed");
    }
  }
  std::string text;
  for (const std::string& name : signed_names) {
    const std::string value = http::FindField(headers, name).value_or("");
    absl::StrAppendFormat(
        &text, "%s:%s\n", name,
        absl::StrJoin(absl::StrSplit(value, absl::ByAnyChar(" \t"), absl::SkipEmpty()), " "));
  }
  return text;
}

}  // namespace

absl::StatusOr<Authorization> ParseAuthorization(const Request& request, absl::Time current_time) {
  http::Fields fields = GetAuthorizationFields(request);
  if (fields["Algorithm"].empty() && !request.parameters.contains("AWSAccessKeyId")) {
    return MakeError("AccessDenied", "anonymous requests are not allowed");
  }
  if (fields["Algorithm"] != kAlgorithm) {
    return MakeError("InvalidRequest",
                     "The authorization mechanism you have provided is not supported. Please use "
                     "AWS4-HMAC-SHA256.");
  }
  ASSIGN_OR_RETURN(const absl::Time signing_time, ParseSigningTime(request));
  RETURN_IF_ERROR(CheckRequestAge(request, current_time - signing_time));

  Authorization authorization{
      .timestamp = absl::FormatTime(kTimestampFormat, signing_time, absl::UTCTimeZone()),
      .signed_headers = absl::StrSplit(fields["SignedHeaders"], ';'),
      .signature = fields["Signature"]};
  const std::vector<std::string> parts = absl::StrSplit(fields["Credential"], '/');
  if (parts.size() != 5 || parts[1] != authorization.timestamp.substr(0, 8) || parts[3] != "s3" ||
      parts[4] != "aws4_request") {
    return MakeMalformedError("expected the credential KEY/DATE/REGION/s3/aws4_request");
  }
  if (!std::ranges::is_sorted(authorization.signed_headers, std::less_equal<>())) {
    return MakeMalformedError("the signed headers must be distinct and sorted");
  }
  authorization.access_key = parts[0];
  authorization.scope = absl::StrJoin(parts.begin() + 1, parts.end(), "/");
  // curl omits the header, and signs the hash of an empty body.
  authorization.payload_hash =
      request.FindHeader("x-amz-content-sha256")
          .value_or(request.headers.contains("authorization") ? kEmptySha256 : "UNSIGNED-PAYLOAD");
  return authorization;
}

SignatureVerifier::SignatureVerifier(Authorization authorization, const std::string& secret_key)
    : authorization_(std::move(authorization)),
      signing_key_(GetSigningKey(secret_key, authorization_.scope)),
      previous_signature_(authorization_.signature) {}

absl::Status SignatureVerifier::VerifyHeader(const http::Request& request) const {
  ASSIGN_OR_RETURN(const http::Target target, http::ParseTarget(request.target));
  ASSIGN_OR_RETURN(const std::string headers,
                   FormatCanonicalHeaders(request.headers, authorization_.signed_headers));
  const auto verify_with_path = [&](const std::string& path) {
    const std::string canonical_request =
        absl::StrJoin({request.method, path, FormatCanonicalQuery(target.parameters), headers,
                       absl::StrJoin(authorization_.signed_headers, ";"), GetPayloadHash()},
                      "\n");
    return VerifySignature("", ComputeHexDigest(Algorithm::kSha256, canonical_request),
                           authorization_.signature);
  };
  // Some clients sign the path as they send it, and others sign its canonical encoding.
  if (verify_with_path(request.target.substr(0, request.target.find('?'))).ok()) return {};
  return verify_with_path(http::EncodePercent(target.path, "/"));
}

absl::Status SignatureVerifier::VerifyChunk(const std::string& digest,
                                            const std::string& signature) {
  const std::string text =
      absl::StrJoin({std::exchange(previous_signature_, signature), std::string(kEmptySha256),
                     absl::BytesToHexString(digest)},
                    "\n");
  return VerifySignature("-PAYLOAD", text, signature);
}

absl::Status SignatureVerifier::VerifyTrailer(const std::string& digest,
                                              const std::string& signature) const {
  return VerifySignature("-TRAILER", previous_signature_ + "\n" + absl::BytesToHexString(digest),
                         signature);
}

std::string SignatureVerifier::ComputeSignature(std::string_view algorithm_suffix,
                                                const std::string& text) const {
  return absl::BytesToHexString(ComputeHmac(
      signing_key_, absl::StrFormat("%s%s\n%s\n%s\n%s", kAlgorithm, algorithm_suffix,
                                    authorization_.timestamp, authorization_.scope, text)));
}

absl::Status SignatureVerifier::VerifySignature(std::string_view algorithm_suffix,
                                                const std::string& text,
                                                const std::string& signature) const {
  if (IsEqualSecret(signature, ComputeSignature(algorithm_suffix, text))) return absl::OkStatus();
  return MakeError("SignatureDoesNotMatch", "the signature does not match; check the secret key");
}

}  // namespace rackfs::s3
