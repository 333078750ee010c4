#include "master/control/parity_census.h"

#include <functional>

namespace rackfs {
namespace {

constexpr size_t kPagesPerStep = 16;
constexpr size_t kPagesPerSlice = 8 * kPagesPerStep;

}  // namespace

ParityCensus::ParityCensus(LeaderContext& context, StripeOutages& outages)
    : context_(context), outages_(outages), change_(context.runtime) {
  outages.SetListener(std::bind_front(&ParityCensus::RecordStripeChange, this));
}

Task<> ParityCensus::CountContinuously() {
  size_t scanned_count = 0;
  for (size_t work_count = 1; context_.IsActive(); ++work_count) {
    if (!has_scanned_table_) {
      CountPage(scanned_count++);
      has_scanned_table_ =
          scanned_count * kSlotsPerPage >= context_.GetChunks().GetRecords().GetSize();
    } else if (!changed_page_indexes_.empty()) {
      CountPage(changed_page_indexes_.extract(changed_page_indexes_.begin()).value());
    } else {
      co_await change_.Wait(context_.GetTime() + LeaderContext::kMaxWaitTime);
      work_count = 0;
      continue;
    }
    if (work_count % kPagesPerSlice == 0) {
      co_await context_.EndSlice();
    } else if (work_count % kPagesPerStep == 0) {
      co_await context_.EndStep();
    }
  }
}

void ParityCensus::RecordChunkChange(ChunkId chunk_id) {
  changed_page_indexes_.insert(GetChunkSlot(chunk_id) / kSlotsPerPage);
  change_.NotifyOne();
}

void ParityCensus::RecordStripeChange(StripeId stripe_id) {
  const Stripe* stripe = context_.GetState().GetStripes().FindStripe(stripe_id);
  if (stripe == nullptr) return;
  for (const ChunkId chunk_id : stripe->GetDataChunkIds()) RecordChunkChange(chunk_id);
}

bool ParityCensus::IsInUndecodableStripe(ChunkId chunk_id) const {
  if (outages_.GetMargins().empty() || outages_.GetMargins().begin()->first >= 0) return false;
  const StripeTable& stripes = context_.GetState().GetStripes();
  const Stripe* stripe = FindDecodingStripe(stripes, chunk_id);
  if (stripe == nullptr || !outages_.IsUndecodable(stripe->stripe_id)) return false;
  // The survivors of an undecodable cold stripe get a standard one.
  stripe = stripes.FindCommittedStripe(chunk_id);
  return stripe == nullptr || outages_.IsUndecodable(stripe->stripe_id);
}

bool ParityCensus::LacksParity(ChunkSlot slot) const {
  const ChunkTable& chunks = context_.GetChunks();
  const StripeTable& stripes = context_.GetState().GetStripes();
  return chunks.IsSlotUsed(slot) && chunks.GetRecords()[slot].is_sealed &&
         chunks.GetRecords()[slot].referenced_bytes > 0 &&
         !stripes.IsCommittedMember(chunks.GetChunkId(slot)) &&
         !stripes.IsCommittedMember(chunks.GetChunkId(slot), proto::STORAGE_CLASS_COLD);
}

void ParityCensus::FillStatus(proto::ClusterStatus::Parity& parity) const {
  const StripeTable& stripes = context_.GetState().GetStripes();
  parity.set_pending_stripes(stripes.GetPendingStripeIds().size());
  parity.set_stripes(stripes.GetStripeCount() - stripes.GetCommittedColdCount() -
                     parity.pending_stripes());
  parity.set_is_counting(!has_scanned_table_ || !changed_page_indexes_.empty());
  if (!has_scanned_table_) return;
  parity.set_chunks_without_parity(totals_.unprotected_count);
  parity.set_bytes_without_parity(totals_.unprotected_bytes);
  parity.set_bytes_with_parity(totals_.protected_bytes);
  parity.set_overhead_bytes(totals_.stripe_bytes + totals_.held_bytes);
}

void ParityCensus::CountPage(size_t page_index) {
  const ChunkTable& chunks = context_.GetChunks();
  Counts counts;
  for (size_t index = 0; index < kSlotsPerPage; ++index) {
    const auto slot = static_cast<ChunkSlot>(page_index * kSlotsPerPage + index);
    if (!chunks.IsSlotUsed(slot)) continue;
    const ChunkRecord& record = chunks.GetRecords()[slot];
    const ChunkId chunk_id = chunks.GetChunkId(slot);
    if (LacksParity(slot) || (record.referenced_bytes > 0 && IsInUndecodableStripe(chunk_id))) {
      ++counts.unprotected_count;
      counts.unprotected_bytes += record.length;
    } else if (context_.GetState().GetStripes().IsCommittedMember(chunk_id,
                                                                  proto::STORAGE_CLASS_COLD)) {
      continue;
    } else if (record.is_sealed && record.referenced_bytes > 0) {
      counts.protected_bytes += record.length;
    } else if (chunks.GetOwner(chunk_id) == kStripeOwner) {
      const bool is_member = context_.GetState().GetStripes().IsCommittedMember(chunk_id);
      (is_member ? counts.stripe_bytes : counts.held_bytes) += record.length;
    }
  }
  if (page_index >= pages_.size()) pages_.resize(page_index + 1);
  for (const auto field : {&Counts::unprotected_count, &Counts::unprotected_bytes,
                           &Counts::protected_bytes, &Counts::stripe_bytes, &Counts::held_bytes}) {
    totals_.*field += counts.*field - pages_[page_index].*field;
  }
  pages_[page_index] = counts;
}

}  // namespace rackfs
