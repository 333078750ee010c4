#pragma once

#include <string>
#include <vector>

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "common/testing.h"
#include "metadata/cluster/cluster_state.h"

namespace rackfs {

inline constexpr SessionId kSession = 9;
inline constexpr uint64_t kLength = 1000;

inline std::vector<std::string> ReadAllRecords(SnapshotReader& reader) {
  std::vector<std::string> records;
  while (std::optional<std::string> record = reader.ReadRecord()) records.push_back(*record);
  return records;
}

// Servers s1 to s5 have the disks 1 to 5. s4 is alone in its rack, and s5 shares the rack of s1.
class ClusterStateTest : public testing::Test {
 protected:
  ClusterStateTest() {
    for (int number = 1; number <= 5; ++number) RegisterServer(number);
  }

  absl::Status Apply(const std::string& text) {
    proto::ClusterCommand command;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &command));
    state_.BeginCommand(++log_index_, 0);
    absl::Status status = state_.ApplyCommand(command);
    state_.EndCommand();
    return status;
  }

  void RegisterServer(int number) {
    EXPECT_OK(Apply(absl::StrFormat("register_server {name: 's%d' rack: 'r%d' disks {disk_id: %d}}",
                                    number, number == 5 ? 1 : number, number)));
    EXPECT_OK(Apply(absl::StrFormat("mark_disk_reconciled {disk_id: %d registration_log_index: %d}",
                                    number, log_index_)));
  }

  absl::StatusOr<ChunkId> AllocateChunk(std::vector<DiskId> disk_ids = {1, 2, 3}) {
    proto::AllocateChunks request;
    request.add_placements()->mutable_disk_ids()->Add(disk_ids.begin(), disk_ids.end());
    proto::MutationResponse response;
    RETURN_IF_ERROR(state_.AllocateChunks(kSession, kAdministratorTeamId, request, 1, response));
    return response.chunks(0).chunk_id();
  }

  static proto::Commit MakeCommit(ChunkId chunk_id, uint64_t length) {
    proto::Commit commit;
    commit.add_chunks()->set_chunk_id(chunk_id);
    commit.mutable_chunks(0)->set_length(length);
    return commit;
  }

  ChunkId CreateSealedChunk(uint64_t length = kLength) {
    const ChunkId chunk_id = AllocateChunk().value();
    state_.ApplyCommit(kSession, MakeCommit(chunk_id, length));
    state_.AddReference(chunk_id, kLength);
    EXPECT_OK(Apply(absl::StrFormat("seal_chunks {chunk_ids: %d}", chunk_id)));
    return chunk_id;
  }

  void DropReference(ChunkId chunk_id, int64_t time_unix_ms = 0) {
    state_.BeginCommand(++log_index_, time_unix_ms);
    state_.RemoveReference(chunk_id, kLength);
    state_.EndCommand();
  }

  LogIndex StartRepair(ChunkId chunk_id, DiskId disk_id) {
    EXPECT_OK(
        Apply(absl::StrFormat("start_repair {disk_id: %d chunk_ids: %d}", disk_id, chunk_id)));
    return log_index_;
  }

  void FinishRepair(LogIndex task_id, ChunkId chunk_id) {
    EXPECT_OK(Apply(
        absl::StrFormat("finish_repair {task_id: %d repaired_chunk_ids: %d}", task_id, chunk_id)));
  }

  void TrimReplica(ChunkId chunk_id, DiskId disk_id, const char* verified_disk_ids) {
    EXPECT_OK(Apply(
        absl::StrFormat("trim_replicas {items {chunk_id: %d disk_id: %d verified_disk_ids: [%s]}}",
                        chunk_id, disk_id, verified_disk_ids)));
  }

  std::vector<DiskId> GetDiskIds(ChunkId chunk_id) const {
    std::vector<DiskId> disk_ids;
    for (const Replica replica : state_.GetChunks().GetReplicas(chunk_id)) {
      disk_ids.push_back(replica.disk_index + 1);
    }
    return disk_ids;
  }

  const PendingDeletions& GetDeletions(DiskId disk_id) const {
    return state_.GetPendingDeletions(disk_id - 1);
  }

  ClusterState state_;
  LogIndex log_index_ = 0;
};

}  // namespace rackfs
