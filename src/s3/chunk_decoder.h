#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include <absl/status/statusor.h>

#include "http/exchange.h"
#include "s3/checksums.h"
#include "s3/signature.h"

namespace rackfs::s3 {

// Fills its argument, and returns fewer bytes only at the end of the input.
using ByteSource = std::function<absl::StatusOr<size_t>(std::span<char>)>;

// Decodes an aws-chunked body. An HTTP chunk parser does not fit, because clients differ in how
// they end the trailer lines: with CRLF, LF or both.
class ChunkDecoder {
 public:
  // `verifier` is null for unsigned chunks, and otherwise must outlive the decoder.
  ChunkDecoder(ByteSource source, SignatureVerifier* verifier)
      : source_(std::move(source)), verifier_(verifier) {}

  // A ByteSource. The data is authentic only once the end has been returned.
  absl::StatusOr<size_t> ReadData(std::span<char> output);

  // Complete once the end has been returned.
  const http::Fields& GetTrailers() const { return trailers_; }

 private:
  absl::StatusOr<std::string> ReadLine();
  absl::Status StartChunk();
  absl::Status VerifyChunk();
  absl::Status ReadTrailers();

  ByteSource source_;
  SignatureVerifier* verifier_;
  uint64_t remaining_chunk_bytes_ = 0;
  std::string chunk_signature_;
  std::optional<Hasher> chunk_hasher_;
  bool is_finished_ = false;
  http::Fields trailers_;
};

}  // namespace rackfs::s3
