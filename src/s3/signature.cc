#include "s3/signature.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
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

std::string ComputeHmac(std::string_view key, std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  RACKFS_CHECK(HMAC(EVP_sha256(), key.data(), key.size(),
                    reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                    reinterpret_cast<uint8_t*>(digest.data()), nullptr) != nullptr);
  return digest;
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
  authorization.payload_hash = request.FindHeader("x-amz-content-sha256")
                                   .value_or(request.headers.contains("authorization")
                                                 ? ComputeHexDigest(Algorithm::kSha256, "")
                                                 : "UNSIGNED-PAYLOAD");
  return authorization;
}

SignatureVerifier::SignatureVerifier(Authorization authorization, const std::string& secret_key)
    : authorization_(std::move(authorization)),
      signing_key_("AWS4" + secret_key),
      previous_signature_(authorization_.signature) {
  for (const absl::string_view part : absl::StrSplit(authorization_.scope, '/')) {
    signing_key_ = ComputeHmac(signing_key_, {part.data(), part.size()});
  }
}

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
      absl::StrJoin({std::exchange(previous_signature_, signature),
                     ComputeHexDigest(Algorithm::kSha256, ""), absl::BytesToHexString(digest)},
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
  const std::string expected_signature = ComputeSignature(algorithm_suffix, text);
  if (signature.size() == expected_signature.size() &&
      CRYPTO_memcmp(signature.data(), expected_signature.data(), signature.size()) == 0) {
    return absl::OkStatus();
  }
  return MakeError("SignatureDoesNotMatch", "the signature does not match; check the secret key");
}

}  // namespace rackfs::s3
