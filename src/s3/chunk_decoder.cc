#include "s3/chunk_decoder.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/status.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

constexpr size_t kMaxLineBytes = 256;
constexpr size_t kMaxTrailerBytes = 1024;

absl::Status MakeFormatError(const std::string& cause) {
  return MakeError("IncompleteBody", "malformed aws-chunked body: " + cause);
}

}  // namespace

absl::StatusOr<size_t> ChunkDecoder::ReadData(std::span<char> output) {
  size_t filled_bytes = 0;
  while (filled_bytes < output.size() && !is_finished_) {
    if (remaining_chunk_bytes_ == 0) {
      RETURN_IF_ERROR(StartChunk());
      continue;
    }
    const std::span<char> part = output.subspan(
        filled_bytes, std::min(output.size() - filled_bytes, remaining_chunk_bytes_));
    ASSIGN_OR_RETURN(const size_t byte_count, source_(part));
    if (byte_count < part.size()) return MakeFormatError("it ends within a chunk");
    if (chunk_hasher_) chunk_hasher_->AddBytes({part.data(), part.size()});
    filled_bytes += byte_count;
    remaining_chunk_bytes_ -= byte_count;
    if (remaining_chunk_bytes_ > 0) continue;
    ASSIGN_OR_RETURN(const std::string line, ReadLine());
    if (!line.empty()) return MakeFormatError("a chunk is longer than its declared size");
    RETURN_IF_ERROR(VerifyChunk());
  }
  return filled_bytes;
}

absl::StatusOr<std::string> ChunkDecoder::ReadLine() {
  std::string line;
  while (!line.ends_with("\r\n")) {
    char character = 0;
    ASSIGN_OR_RETURN(const size_t byte_count, source_({&character, 1}));
    if (byte_count == 0 || line.size() == kMaxLineBytes) return MakeFormatError("expected CRLF");
    line += character;
  }
  line.resize(line.size() - 2);
  return line;
}

absl::Status ChunkDecoder::StartChunk() {
  ASSIGN_OR_RETURN(const std::string line, ReadLine());
  const std::pair<std::string, std::string> parts = absl::StrSplit(line, ";chunk-signature=");
  if (!absl::SimpleHexAtoi(parts.first, &remaining_chunk_bytes_)) {
    return MakeFormatError("expected a hexadecimal chunk size");
  }
  chunk_signature_ = parts.second;
  if (verifier_ != nullptr) chunk_hasher_.emplace(Algorithm::kSha256);
  if (remaining_chunk_bytes_ > 0) return absl::OkStatus();
  RETURN_IF_ERROR(VerifyChunk());
  RETURN_IF_ERROR(ReadTrailers());
  is_finished_ = true;
  return absl::OkStatus();
}

absl::Status ChunkDecoder::VerifyChunk() {
  if (verifier_ == nullptr) return absl::OkStatus();
  return verifier_->VerifyChunk(chunk_hasher_->FinishDigest(), chunk_signature_);
}

absl::Status ChunkDecoder::ReadTrailers() {
  std::string text(kMaxTrailerBytes, '\0');
  ASSIGN_OR_RETURN(const size_t byte_count, source_(text));
  if (byte_count == text.size()) return MakeFormatError("the trailer is too long");
  text.resize(byte_count);

  std::string signed_text;
  std::string signature;
  for (const auto line : absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    auto [name, value] =
        std::pair<std::string, std::string>(absl::StrSplit(line, absl::MaxSplits(':', 1)));
    absl::AsciiStrToLower(&name);
    absl::StripAsciiWhitespace(&value);
    if (name == "x-amz-trailer-signature") {
      signature = value;
    } else {
      absl::StrAppendFormat(&signed_text, "%s:%s\n", name, value);
      trailers_[name] = value;
    }
  }
  if (verifier_ == nullptr || trailers_.empty()) return absl::OkStatus();
  return verifier_->VerifyTrailer(ComputeDigest(Algorithm::kSha256, signed_text), signature);
}

}  // namespace rackfs::s3
