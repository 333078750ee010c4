#include "s3/payload.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <openssl/md5.h>

#include "common/status.h"
#include "s3/chunk_decoder.h"
#include "s3/content_hasher.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

bool IsAwsChunked(const Context& context) {
  return context.verifier.GetPayloadHash().starts_with("STREAMING-");
}

// What the headers of a request declare about its body.
struct PayloadFormat {
  std::optional<uint64_t> size;
  bool has_signed_chunks = false;
  std::optional<std::string> sha256_hex;
  std::optional<std::string> md5_digest;
  std::optional<Algorithm> checksum_algorithm;
  // Unknown in advance for a trailer.
  std::optional<Checksum> checksum;
  std::string trailer_name;
};

absl::Status ParseChecksumDeclaration(const Request& request, PayloadFormat& format) {
  ASSIGN_OR_RETURN(format.checksum, FindChecksumHeader(request));
  if (format.checksum) format.checksum_algorithm = format.checksum->algorithm;
  const std::optional<std::string> trailer_name = request.FindHeader("x-amz-trailer");
  if (!trailer_name) return absl::OkStatus();
  if (format.checksum) return MakeError("InvalidRequest", "expected only one checksum");
  ASSIGN_OR_RETURN(format.checksum_algorithm,
                   ParseAlgorithm(trailer_name->substr(trailer_name->rfind('-') + 1)));
  format.trailer_name = GetChecksumHeaderName(*format.checksum_algorithm);
  return absl::OkStatus();
}

absl::StatusOr<PayloadFormat> ParsePayloadFormat(const Context& context) {
  PayloadFormat format;
  ASSIGN_OR_RETURN(format.size, GetPayloadSize(context));
  const std::string& hash = context.verifier.GetPayloadHash();
  format.has_signed_chunks = hash.starts_with("STREAMING-AWS4-HMAC-SHA256-PAYLOAD");
  if (!IsAwsChunked(context)) {
    if (hash != "UNSIGNED-PAYLOAD") format.sha256_hex = hash;
    const std::string encoded_size = context.request.GetHeader("content-length");
    if (absl::StrContains(context.request.GetHeader("content-encoding"), "aws-chunked") ||
        context.request.FindHeader("x-amz-decoded-content-length").value_or(encoded_size) !=
            encoded_size) {
      return MakeError("InvalidRequest", "aws-chunked needs a STREAMING x-amz-content-sha256");
    }
  } else if (!format.has_signed_chunks && hash != "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    return MakeNotImplementedError(hash);
  }
  if (const std::optional<std::string> md5 = context.request.FindHeader("content-md5")) {
    if (!absl::Base64Unescape(*md5, &format.md5_digest.emplace()) ||
        format.md5_digest->size() != MD5_DIGEST_LENGTH) {
      return MakeError("InvalidDigest", "Content-MD5 must be 16 bytes in base64");
    }
  }
  RETURN_IF_ERROR(ParseChecksumDeclaration(context.request, format));
  return format;
}

// Passes the content of `source` to `consume_block`, and checks that it has `expected_size`.
absl::Status ReadBlocks(const ByteSource& source, std::optional<uint64_t> expected_size,
                        const std::function<absl::Status(Buffer)>& consume_block) {
  uint64_t size = 0;
  while (size != expected_size) {
    const Buffer block =
        Buffer::Allocate(std::min(kPayloadBlockBytes, expected_size.value_or(UINT64_MAX) - size));
    ASSIGN_OR_RETURN(const size_t byte_count, source({block.data(), block.size()}));
    if (byte_count == 0) break;
    size += byte_count;
    RETURN_IF_ERROR(consume_block(block.Slice(0, byte_count)));
  }
  char excess_byte = 0;
  ASSIGN_OR_RETURN(const size_t excess_count, source({&excess_byte, 1}));
  if (excess_count == 0 && size == expected_size.value_or(size)) return absl::OkStatus();
  return MakeError("IncompleteBody", "the size of the body differs from the declared size");
}

absl::StatusOr<ContentDigest> VerifyDigests(const PayloadFormat& format,
                                            const std::map<Algorithm, std::string>& digests) {
  if (format.sha256_hex &&
      !absl::EqualsIgnoreCase(*format.sha256_hex,
                              absl::BytesToHexString(digests.at(Algorithm::kSha256)))) {
    return MakeError("XAmzContentSHA256Mismatch", "the body does not match x-amz-content-sha256");
  }
  if (format.md5_digest && format.md5_digest != digests.at(Algorithm::kMd5)) {
    return MakeError("BadDigest", "the body does not match Content-MD5");
  }
  ContentDigest digest = MakeContentDigest(digests, format.checksum_algorithm);
  if (format.checksum && format.checksum != digest.checksum) {
    return MakeError("BadDigest", "the body does not match " +
                                      GetChecksumHeaderName(format.checksum->algorithm));
  }
  return digest;
}

}  // namespace

absl::StatusOr<std::optional<uint64_t>> GetPayloadSize(const Context& context) {
  if (!IsAwsChunked(context)) return context.exchange.GetRequest().body_size;
  const auto text = context.request.FindHeader("x-amz-decoded-content-length");
  if (!text) return std::nullopt;
  uint64_t size = 0;
  if (absl::SimpleAtoi(*text, &size)) return size;
  return MakeError("MissingContentLength", "x-amz-decoded-content-length is not a number");
}

absl::StatusOr<std::optional<Checksum>> FindChecksumHeader(const Request& request) {
  std::optional<Checksum> checksum;
  for (const Algorithm algorithm : kChecksumAlgorithms) {
    const std::optional<std::string> value = request.FindHeader(GetChecksumHeaderName(algorithm));
    if (!value) continue;
    if (checksum) return MakeError("InvalidRequest", "expected only one checksum");
    checksum = {algorithm, *value};
  }
  return checksum;
}

absl::StatusOr<ContentDigest> ReadPayload(Context& context,
                                          const std::function<absl::Status(Buffer)>& consume_block,
                                          std::optional<Algorithm> default_algorithm) {
  ASSIGN_OR_RETURN(PayloadFormat format, ParsePayloadFormat(context));
  if (!format.checksum_algorithm) format.checksum_algorithm = default_algorithm;
  std::set<Algorithm> algorithms;
  if (format.sha256_hex) algorithms.insert(Algorithm::kSha256);
  if (format.checksum_algorithm) algorithms.insert(*format.checksum_algorithm);
  ContentHasher hasher(algorithms);

  ByteSource source = [&](std::span<char> output) -> absl::StatusOr<size_t> {
    absl::StatusOr<size_t> result = context.exchange.ReadBody(output);
    if (result.ok()) return result;
    return MakeError(
        absl::IsDeadlineExceeded(result.status()) ? "RequestTimeout" : "IncompleteBody",
        std::string(result.status().message()));
  };
  ChunkDecoder decoder(source, format.has_signed_chunks ? &context.verifier : nullptr);
  if (IsAwsChunked(context)) source = std::bind_front(&ChunkDecoder::ReadData, &decoder);
  RETURN_IF_ERROR(ReadBlocks(source, format.size, [&](const Buffer& block) {
    hasher.AddBlock(block);
    return consume_block(block);
  }));

  http::Fields trailers = decoder.GetTrailers();
  if (!format.trailer_name.empty()) {
    format.checksum = {*format.checksum_algorithm, trailers[format.trailer_name]};
    trailers.erase(format.trailer_name);
  }
  if (!trailers.empty()) {
    return MakeError("InvalidRequest", "x-amz-trailer does not declare " + trailers.begin()->first);
  }
  return VerifyDigests(format, hasher.FinishDigests());
}

absl::StatusOr<std::string> ReadSmallPayload(Context& context, uint64_t max_bytes) {
  std::string payload;
  const auto append_block = [&](const Buffer& block) {
    if (payload.size() + block.size() > max_bytes) {
      return MakeError(
          "MaxMessageLengthExceeded",
          absl::StrFormat("the body of this request is limited to %d bytes", max_bytes));
    }
    payload += block.GetView();
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(ReadPayload(context, append_block).status());
  return payload;
}

}  // namespace rackfs::s3
