#include "master/encoding/copy_restorer.h"

#include <functional>

#include "master/encoding/cold_stripe_scan.h"
#include "master/encoding/encoding_throttle.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr size_t kMaxRunningChunkCount = 4096;

}  // namespace

Task<> CopyRestorer::RestoreContinuously() {
  std::optional<TimePoint> survey_time;
  while (co_await WaitForSurvey(term_, survey_time)) {
    ForgetFinishedChunks();
    lacks_space_ = false;
    if (term_.GetChunkClasses().status.bytes_to_restore() > 0) {
      co_await ScanColdStripes(context_, std::bind_front(&CopyRestorer::ExamineStripe, this));
    }
    term_.GetChunkClasses().status.set_restoration_wait_reason(lacks_space_ ? "free space" : "");
  }
}

Task<> CopyRestorer::ExamineStripe(StripeId stripe_id) {
  const Stripe& stripe = *context_.GetState().GetStripes().FindStripe(stripe_id);
  proto::ClusterCommand command;
  uint64_t byte_count = 0;
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
    const ChunkRecord& record = *context_.GetChunks().FindChunk(chunk_id);
    if (!record.is_single_copy) {
      if (!context_.GetChunks().GetIrregularSlots().contains(GetChunkSlot(chunk_id))) continue;
      AddRunningChunk(chunk_id);
      // The priority of its copies follows the margin.
      term_.GetTracker().RecordChunkChange(chunk_id);
    } else if (record.referenced_bytes > 0 &&
               (term_.GetChunkClasses().GetTargetClass(chunk_id) == TargetClass::kStandard ||
                term_.GetChunkClasses().dissolved_stripe_ids.contains(stripe_id)) &&
               !ListGoodDisks(context_, chunk_id).empty()) {
      command.mutable_restore_copies()->add_chunk_ids(chunk_id);
      byte_count += record.length;
    }
  }
  if (!command.has_restore_copies()) co_return;
  if (!co_await WaitForSpace(byte_count)) {
    lacks_space_ = true;
    co_return;
  }
  if (!(co_await context_.Propose(command)).ok()) co_return;
  for (const ChunkId chunk_id : command.restore_copies().chunk_ids()) AddRunningChunk(chunk_id);
}

Task<bool> CopyRestorer::WaitForSpace(uint64_t byte_count) {
  while (true) {
    const uint64_t writable_bytes = term_.GetWritableSpace().byte_count;
    if (running_chunks_.empty()) co_return byte_count <= writable_bytes / 2;
    if (running_chunks_.size() < kMaxRunningChunkCount &&
        running_bytes_ + byte_count <= writable_bytes / kWritableSpaceDivisor) {
      co_return true;
    }
    if (byte_count > writable_bytes / 2 || !co_await context_.Sleep(kPollInterval)) co_return false;
    ForgetFinishedChunks();
  }
}

void CopyRestorer::AddRunningChunk(ChunkId chunk_id) {
  const ChunkRecord* record = context_.GetChunks().FindChunk(chunk_id);
  if (record != nullptr && !ListGoodDisks(context_, chunk_id).empty() &&
      running_chunks_.emplace(chunk_id, uint64_t{record->length}).second) {
    running_bytes_ += record->length;
  }
}

void CopyRestorer::ForgetFinishedChunks() {
  const ChunkTable& chunks = context_.GetChunks();
  absl::erase_if(running_chunks_, [&](const auto& entry) {
    // A lost chunk would otherwise keep its share of the space forever.
    if (chunks.FindChunk(entry.first) != nullptr &&
        chunks.GetIrregularSlots().contains(GetChunkSlot(entry.first)) &&
        !term_.GetTracker().GetLostChunkIds().contains(entry.first)) {
      return false;
    }
    running_bytes_ -= entry.second;
    return true;
  });
}

}  // namespace rackfs
