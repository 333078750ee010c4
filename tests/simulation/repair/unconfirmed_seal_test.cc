// A chunk is sealed while a server that sends heartbeats cannot confirm the seal.
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

class UnconfirmedSealTest : public ParityTest {
 protected:
  // Returns a server with a replica of the open chunk of "/open".
  ServerNode& WriteOpenChunk() {
    StartCluster(1);
    content_ = Buffer::AllocateZeroed(20'000);
    EXPECT_OK(WriteFile("/open"));
    const ChunkId chunk_id = ListChunkIds("/open").front();
    EXPECT_FALSE(GetState().GetChunks().FindChunk(chunk_id)->is_sealed);
    return *ListHolders(chunk_id).front();
  }

  void ExpectParityAfterTheEvacuation() {
    GetWorld().RunFor(2 * options_.master.control.GetFailureTimeout());
    EXPECT_TRUE(WaitForParity("/open"));
  }
};

TEST_F(UnconfirmedSealTest, ChunkGetsParityOnceItsReplicaOnAHungDiskIsReplaced) {
  WriteOpenChunk().disks.front()->GetConditions().is_stalled = true;

  ExpectParityAfterTheEvacuation();
}

TEST_F(UnconfirmedSealTest, ChunkGetsParityOnceItsReplicaBehindABlockedPortIsReplaced) {
  const ServerNode& node = WriteOpenChunk();
  for (const ServerNode* peer : SelectNodes(""))
    GetWorld().GetNetwork().PartitionOneWay(peer->GetName(), node.GetName());

  ExpectParityAfterTheEvacuation();
}

}  // namespace
}  // namespace rackfs
