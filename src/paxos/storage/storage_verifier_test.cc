#include <string>
#include <vector>

#include "paxos/storage/storage_layout.h"
#include "paxos/testing/group_test_fixture.h"

namespace rackfs::paxos {
namespace {

class StorageVerifierTest : public GroupTest {
 protected:
  StorageVerifierTest() {
    settings_.snapshot_log_bytes = kMiB;
    settings_.verification_interval = 5s;
  }

  void SetUp() override {
    StartGroup(1);
    ASSERT_OK(group_.Propose(group_.WaitForLeader(), std::string(kMiB, 'c')));
    world_.RunFor(2s);
    group_.CommitCommands(1);
    world_.RunFor(1s);
  }
};

TEST_F(StorageVerifierTest, KeepsIntactFiles) {
  const std::vector<std::string> paths = masters_.front().disk.ListFiles();
  world_.RunFor(4 * settings_.verification_interval);
  std::vector<std::string> later_paths = masters_.front().disk.ListFiles();
  std::erase(later_paths, kProbePath);
  EXPECT_EQ(later_paths, paths);
}

TEST_F(StorageVerifierTest, ReplacesFilesThatAreDamagedOnEveryMasterBeforeAPowerCut) {
  for (const char* suffix : {".snapshot", ".log", "manifest"}) {
    SCOPED_TRACE(suffix);
    for (SimulatedMaster& master : masters_) {
      const std::vector<std::string> paths = FindFiles(master.disk, suffix);
      ASSERT_FALSE(paths.empty());
      for (const std::string& path : paths) ASSERT_OK(master.disk.FlipBit(path, 20));
    }
    for (int count = 0; count < 4; ++count) {
      world_.RunFor(settings_.verification_interval);
      group_.CommitCommands(1);
    }
    const uint64_t command_count = GetLeaderCommandCount();
    CutAllPower();
    group_.StartAll();
    ASSERT_TRUE(ElectsLeader());
    EXPECT_EQ(GetLeaderCommandCount(), command_count);
  }
}

}  // namespace
}  // namespace rackfs::paxos
