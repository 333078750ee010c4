#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "runtime/rate_limiter.h"

namespace rackfs {

// What the writer and the installer of a copy need from the job that paces and cancels it.
class CopyControl {
 public:
  virtual ~CopyControl() = default;

  // Fails if the job is cancelled or has expired, or its stamp is superseded.
  virtual absl::Status CheckActive() const = 0;
  // Pauses until the job is resumed if its stamp is superseded, and returns CheckActive().
  virtual Task<absl::Status> WaitUntilActive() = 0;
  virtual bool IsCancelled() const = 0;

  // A piece is one read from the sources. Its permit must be held until that read has ended.
  virtual uint64_t GetPieceBytes(ChunkId chunk_id) const = 0;
  virtual Task<absl::StatusOr<RateLimiter::Permit>> AdmitPiece(ChunkId chunk_id,
                                                               uint64_t length) = 0;

  // `length` bytes of the chunk need no fetch, because an earlier attempt has written them.
  virtual void RecordSkippedBytes(ChunkId chunk_id, uint64_t length) = 0;
  // The data of one chunk is fetched and verified, but perhaps not written.
  virtual void RecordTransferEnd() = 0;
};

}  // namespace rackfs
