#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>
#include <absl/time/time.h>

#include "http/exchange.h"
#include "s3/request.h"

// AWS Signature Version 4.

namespace rackfs::s3 {

// What a request claims in its Authorization header or in the parameters of a presigned URL.
struct Authorization {
  std::string access_key;
  // "DATE/REGION/s3/aws4_request". Any region is accepted.
  std::string scope;
  std::string timestamp;
  std::vector<std::string> signed_headers;
  std::string payload_hash;
  std::string signature;
};

// Also refuses a request that is not valid at `current_time`.
absl::StatusOr<Authorization> ParseAuthorization(const Request& request, absl::Time current_time);

// Verifies the signatures of one request in order: its header, then its chunks, then its trailer.
class SignatureVerifier {
 public:
  SignatureVerifier(Authorization authorization, const std::string& secret_key);

  absl::Status VerifyHeader(const http::Request& request) const;
  // `digest` is the SHA-256 of the chunk's data or of the trailer lines.
  absl::Status VerifyChunk(const std::string& digest, const std::string& signature);
  absl::Status VerifyTrailer(const std::string& digest, const std::string& signature) const;

  // Signs `text`, which is the part of the string to sign that follows the scope.
  std::string ComputeSignature(std::string_view algorithm_suffix, const std::string& text) const;

  // Returns the signed value of x-amz-content-sha256.
  const std::string& GetPayloadHash() const { return authorization_.payload_hash; }

 private:
  absl::Status VerifySignature(std::string_view algorithm_suffix, const std::string& text,
                               const std::string& signature) const;

  Authorization authorization_;
  std::string signing_key_;
  std::string previous_signature_;
};

}  // namespace rackfs::s3
