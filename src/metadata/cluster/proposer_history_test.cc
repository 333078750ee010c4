#include "metadata/cluster/proposer_history.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(ProposerHistoryTest, SnapshotKeepsOneElementForEachRunOfEntries) {
  ProposerHistory history;
  for (LogIndex log_index = 10; const uint64_t boot_id : {7, 7, 8, 7}) {
    history.RecordEntry(log_index++, boot_id);
  }
  proto::ClusterSnapshotRecord::Header header;
  history.EncodeProposers(header);
  ProposerHistory loaded_history;
  loaded_history.DecodeProposers(header);

  EXPECT_EQ(header.proposers_size(), 3);
  EXPECT_EQ(loaded_history.FindBootId(9), std::nullopt);
  EXPECT_FALSE(loaded_history.IsEvicted(9));
  EXPECT_EQ(loaded_history.FindBootId(11), 7);
  EXPECT_EQ(loaded_history.FindBootId(12), 8);
  EXPECT_EQ(loaded_history.FindBootId(13), 7);
}

TEST(ProposerHistoryTest, EvictsTheOldestProposer) {
  ProposerHistory history;
  for (LogIndex log_index = 1; log_index <= ProposerHistory::kMaxProposerCount + 1; ++log_index) {
    history.RecordEntry(log_index, /*boot_id=*/log_index);
  }

  EXPECT_TRUE(history.IsEvicted(1));
  EXPECT_FALSE(history.IsEvicted(2));
  EXPECT_EQ(history.FindBootId(2), 2);
}

}  // namespace
}  // namespace rackfs
