#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "common/identifiers.h"
#include "proto/cluster_snapshot.pb.h"
#include "proto/common.pb.h"

namespace rackfs {

// Which leader process appended each log entry. Unlike the log, it outlasts snapshots, so the stamp
// of a lost leader stays distinguishable from those of this log.
class ProposerHistory {
 public:
  static constexpr size_t kMaxProposerCount = 65536;

  // Requires consecutive values of `log_index`. `boot_id` is that of the entry's ballot.
  void RecordEntry(LogIndex log_index, uint64_t boot_id);

  // Returns nullopt if `log_index` precedes the history.
  // An index that has not been applied yields the last proposer.
  std::optional<uint64_t> FindBootId(LogIndex log_index) const;

  // True if `log_index` precedes a history that has reached kMaxProposerCount.
  bool IsEvicted(LogIndex log_index) const;

  // Adds the last `max_count` proposers of the entries after `log_index` and before the stamp's
  // `first_log_index`.
  void AddToStamp(LogIndex log_index, size_t max_count, proto::LeaderStamp& stamp) const;

  void EncodeProposers(proto::ClusterSnapshotRecord::Header& header) const;
  void DecodeProposers(const proto::ClusterSnapshotRecord::Header& header);

 private:
  struct Proposer {
    LogIndex first_log_index = 0;
    uint64_t boot_id = 0;
  };

  std::deque<Proposer> proposers_;
};

}  // namespace rackfs
