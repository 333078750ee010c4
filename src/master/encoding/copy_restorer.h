#pragma once

#include <cstdint>

#include <absl/container/btree_map.h>

#include "master/control/leader_term.h"

namespace rackfs {

// Proposes RestoreCopies for the single copies that are to become standard. Repair then makes the
// copies. It admits only as many chunks at a time as the writable space can take.
//
// Thread ownership: belongs to the runtime of `term`. Lifetime: `term` must outlive it, and it must
// outlive its call.
class CopyRestorer {
 public:
  explicit CopyRestorer(LeaderTerm& term) : term_(term), context_(term.GetContext()) {}

  // Returns after the end of the term.
  Task<> RestoreContinuously();

 private:
  Task<> ExamineStripe(StripeId stripe_id);
  // Returns false if the chunk does not fit, although no other is being restored.
  Task<bool> WaitForSpace(uint64_t byte_count);
  void AddRunningChunk(ChunkId chunk_id);
  void ForgetFinishedChunks();

  LeaderTerm& term_;
  LeaderContext& context_;
  // The length of each chunk that waits for its copies, and their sum.
  absl::btree_map<ChunkId, uint64_t> running_chunks_;
  uint64_t running_bytes_ = 0;
  bool lacks_space_ = false;
};

}  // namespace rackfs
