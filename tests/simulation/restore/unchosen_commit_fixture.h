#pragma once

#include <string>

#include "runtime/synchronization.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {

// A cluster whose leader, `survivor_`, stops with a commit that no other master has stored.
class UnchosenCommitTest : public RestoreTest {
 protected:
  Nodes SelectOtherMasters() {
    Nodes masters = SelectNodes("master");
    std::erase(masters, survivor_);
    return masters;
  }

  void StopFollowers() {
    survivor_ = cluster_->FindLeader();
    CutPower(SelectOtherMasters());
  }

  // Replaces `client_`, and returns after its session has expired and deletions have become due.
  void ContinueWithoutSurvivor() {
    GetWorld().RunFor(100ms);
    client_.process->Pause();
    CutPower({survivor_});
    StartNodes(SelectOtherMasters());
    client_ = cluster_->StartClient("other-client");
    GetWorld().RunFor(3min);
  }

  // Writes "new" at `offset` of "/file", whose acknowledged content is "old".
  void StartWithUnchosenWrite(uint64_t offset) {
    StartCluster(1);
    ASSERT_OK(WriteText("/file", "old"));
    StoreUnchosenWrite("/file", offset);
  }

  void StoreUnchosenWrite(const std::string& path, uint64_t offset) {
    StopFollowers();
    StartTask(client_.process->GetRuntime(),
              client_.core->WriteAt(path, offset, Buffer::CopyFrom("new")));
    ContinueWithoutSurvivor();
  }

  ServerNode* survivor_ = nullptr;
};

}  // namespace rackfs
