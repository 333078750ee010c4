#include "metadata/cluster/stripe_table.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "metadata/cluster/chunk_table.h"

namespace rackfs {
namespace {

// A Cauchy matrix over GF(2^8) has at most this many rows.
constexpr size_t kMaxPositionCount = 256;

}  // namespace

absl::StatusOr<Stripe> MakeStripe(StripeId stripe_id, const proto::StripeCode& code,
                                  size_t data_count, size_t parity_count) {
  if (!proto::StorageClass_IsValid(code.storage_class()) ||
      !proto::StripeCode::Matrix_IsValid(code.matrix()) || data_count == 0 || parity_count == 0 ||
      data_count > code.data_position_count() ||
      code.data_position_count() + parity_count > kMaxPositionCount ||
      code.max_members_per_rack() > kMaxPositionCount ||
      code.max_members_per_zone() > kMaxPositionCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "stripe code is unknown or does not fit its members: code={%s} data_count=%d "
        "parity_count=%d max_position_count=%d",
        code.ShortDebugString(), data_count, parity_count, kMaxPositionCount));
  }
  return Stripe{.stripe_id = stripe_id,
                .storage_class = code.storage_class(),
                .matrix = code.matrix(),
                .data_position_count = static_cast<uint16_t>(code.data_position_count()),
                .max_members_per_rack = static_cast<uint16_t>(code.max_members_per_rack()),
                .max_members_per_zone = static_cast<uint16_t>(code.max_members_per_zone()),
                .parity_count = static_cast<uint16_t>(parity_count)};
}

const Stripe* StripeTable::FindStripe(StripeId stripe_id) const {
  const auto& shard = shards_.GetPage(stripe_id % kShardCount);
  const auto entry = shard.find(stripe_id);
  return entry == shard.end() ? nullptr : &entry->second;
}

const Stripe* StripeTable::FindPendingStripe(ChunkId chunk_id) const {
  const auto entry = pending_members_.find(chunk_id);
  return entry == pending_members_.end() ? nullptr : FindStripe(entry->second);
}

const Stripe* StripeTable::FindCommittedStripe(ChunkId chunk_id,
                                               proto::StorageClass storage_class) const {
  const StripeId stripe_id = committed_members_[storage_class].GetStripeId(chunk_id);
  if (stripe_id == 0) return nullptr;
  const Stripe* stripe = FindStripe(stripe_id);
  // `chunk_id` may be that of a removed chunk whose slot a member has reused.
  return std::ranges::count(stripe->chunk_ids, chunk_id) != 0 ? stripe : nullptr;
}

StripeTable::StripeIdList StripeTable::ListStripesOfChunk(ChunkId chunk_id) const {
  StripeIdList stripe_ids;
  for (const Stripe* stripe :
       {FindPendingStripe(chunk_id), FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_STANDARD),
        FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD)}) {
    if (stripe != nullptr) stripe_ids.push_back(stripe->stripe_id);
  }
  return stripe_ids;
}

void StripeTable::AddStripe(Stripe stripe) {
  const StripeId stripe_id = stripe.stripe_id;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    if (stripe.IsPending()) {
      pending_members_[chunk_id] = stripe_id;
    } else {
      committed_members_[stripe.storage_class].SetStripeId(chunk_id, stripe_id);
    }
  }
  if (stripe.IsPending()) pending_stripe_ids_.insert(stripe_id);
  if (stripe.vacancy_unix_ms) vacancies_.emplace(*stripe.vacancy_unix_ms, stripe_id);
  ++stripe_count_;
  if (stripe.IsCold() && !stripe.IsPending()) ++committed_cold_count_;
  stripe.chunk_ids.shrink_to_fit();
  shards_.GetMutablePage(stripe_id % kShardCount).emplace(stripe_id, std::move(stripe));
}

Stripe StripeTable::ExtractStripe(StripeId stripe_id) {
  Stripe stripe =
      std::move(shards_.GetMutablePage(stripe_id % kShardCount).extract(stripe_id).mapped());
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    if (stripe.IsPending()) {
      pending_members_.erase(chunk_id);
    } else {
      committed_members_[stripe.storage_class].SetStripeId(chunk_id, 0);
    }
  }
  pending_stripe_ids_.erase(stripe_id);
  if (stripe.vacancy_unix_ms) vacancies_.erase({*stripe.vacancy_unix_ms, stripe_id});
  --stripe_count_;
  if (stripe.IsCold() && !stripe.IsPending()) --committed_cold_count_;
  return stripe;
}

void StripeTable::RecordVacancy(StripeId stripe_id, int64_t time_unix_ms) {
  if (FindStripe(stripe_id)->vacancy_unix_ms) return;
  shards_.GetMutablePage(stripe_id % kShardCount).at(stripe_id).vacancy_unix_ms = time_unix_ms;
  vacancies_.emplace(time_unix_ms, stripe_id);
}

StripeId StripeTable::MemberIndex::GetStripeId(ChunkId chunk_id) const {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const size_t page_index = slot / kSlotsPerPage;
  if (page_index >= pages_.size() || pages_[page_index] == nullptr) return 0;
  return (*pages_[page_index])[slot % kSlotsPerPage];
}

void StripeTable::MemberIndex::SetStripeId(ChunkId chunk_id, StripeId stripe_id) {
  const ChunkSlot slot = GetChunkSlot(chunk_id);
  const size_t page_index = slot / kSlotsPerPage;
  if (page_index >= pages_.size()) pages_.resize(page_index + 1);
  auto& page = pages_[page_index];
  if (page == nullptr) page = std::make_unique<std::array<StripeId, kSlotsPerPage>>();
  (*page)[slot % kSlotsPerPage] = stripe_id;
}

}  // namespace rackfs
