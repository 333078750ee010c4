#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>

#include "rackfs/digest.h"

namespace rackfs {

struct TransferProgress {
  // Includes `resumed_bytes`, which an earlier, interrupted transfer supplied.
  uint64_t completed_bytes = 0;
  uint64_t resumed_bytes = 0;
  // Unknown for a pipe.
  std::optional<uint64_t> total_bytes;
};

struct TransferOptions {
  // Called on threads of the transfer, one call at a time, about once per MiB.
  std::function<void(const TransferProgress&)> report_progress;
  // A stop request ends the transfer with Cancelled. A publication that has started may complete.
  std::stop_token stop_token;
  // A failed transfer between paths of at least this size keeps its partial result, from which the
  // same call continues. If the source has changed by then, that call discards the partial result
  // and fails with ErrorReason::kFileChanged.
  uint64_t min_resumable_bytes = uint64_t{256} << 20;
  // The upload of a new file stores this digest with it; see FindContentDigest(). A large or sparse
  // source is then read twice.
  std::optional<DigestAlgorithm> digest_algorithm;
};

struct DownloadOptions {
  // Replaces an existing local file. Otherwise that is AlreadyExists.
  bool overwrite = false;
  TransferOptions transfer;
  // A caller that downloads many files into one directory can instead sync it once. Until then, a
  // power cut can undo the download, but leaves no partial content under the final name.
  bool sync_directory = true;
};

}  // namespace rackfs
