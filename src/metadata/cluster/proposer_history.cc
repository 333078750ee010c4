#include "metadata/cluster/proposer_history.h"

#include <algorithm>
#include <iterator>

namespace rackfs {

void ProposerHistory::RecordEntry(LogIndex log_index, uint64_t boot_id) {
  if (!proposers_.empty() && proposers_.back().boot_id == boot_id) return;
  if (proposers_.size() >= kMaxProposerCount) proposers_.pop_front();
  proposers_.push_back({log_index, boot_id});
}

std::optional<uint64_t> ProposerHistory::FindBootId(LogIndex log_index) const {
  const auto next = std::ranges::upper_bound(proposers_, log_index, {}, &Proposer::first_log_index);
  if (next == proposers_.begin()) return std::nullopt;
  return std::prev(next)->boot_id;
}

bool ProposerHistory::IsEvicted(LogIndex log_index) const {
  return proposers_.size() >= kMaxProposerCount && log_index < proposers_.front().first_log_index;
}

void ProposerHistory::AddToStamp(LogIndex log_index, size_t max_count,
                                 proto::LeaderStamp& stamp) const {
  if (log_index + 1 >= stamp.first_log_index()) return;
  const auto end =
      std::ranges::lower_bound(proposers_, stamp.first_log_index(), {}, &Proposer::first_log_index);
  auto begin = end;
  while (begin != proposers_.begin() && max_count-- > 0) {
    if ((--begin)->first_log_index <= log_index + 1) break;
  }
  for (const Proposer& proposer : std::ranges::subrange(begin, end)) {
    stamp.add_proposer_first_log_indexes(proposer.first_log_index);
    stamp.add_proposer_boot_ids(proposer.boot_id);
  }
}

void ProposerHistory::EncodeProposers(proto::ClusterSnapshotRecord::Header& header) const {
  for (const Proposer& proposer : proposers_) {
    auto& output = *header.add_proposers();
    output.set_first_log_index(proposer.first_log_index);
    output.set_boot_id(proposer.boot_id);
  }
}

void ProposerHistory::DecodeProposers(const proto::ClusterSnapshotRecord::Header& header) {
  proposers_.clear();
  for (const auto& proposer : header.proposers()) {
    proposers_.push_back({proposer.first_log_index(), proposer.boot_id()});
  }
}

}  // namespace rackfs
