// Each test asserts only its preconditions, and records a measurement as a property.

#include "chunkserver/replica/replica_format.h"
#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class ChunkserverScenario : public ::testing::Test, public ChunkserverFixture {};

TEST_F(ChunkserverScenario, AuditOfAZeroedEndOfAnOldOpenReplica) {
  constexpr uint64_t kIntactBytes = 11 * kSectorBytes;
  const TestNode& node = AddNode();
  const std::string path = node.FindReplicaPath(WriteChunk({&node}, MakeChunk(12), 1));
  node.process->Kill();
  const std::string zeros(node.disk->ReadFile(path)->size() - kIntactBytes, '\0');
  ASSERT_OK(node.disk->OverwriteBytes(path, kIntactBytes, zeros));

  SimulatedProcess& process = node.host->StartProcess();
  const auto disk = process.GetRuntime().OpenDisk("/data").value();
  const DiskAudit audit = world_.RunTask(process, AuditDisk(process.GetRuntime(), *disk)).value();
  process.Kill();

  RecordProperty("damaged_count", audit.replicas.at(0).has_damaged_metadata ? 1 : 0);
}

TEST_F(ChunkserverScenario, ReadOfAPartialCopyOfAnotherCluster) {
  TestNode& node = AddNode();
  const TestChunk foreign = WriteSealedChunk({&node}, 2 * kBlockBytes, kBlockBytes);
  // Release 0.2.0 stores this if the last block is lost.
  ASSERT_OK(node.disk->TruncateFile(node.FindReplicaPath(foreign),
                                    kSectorBytes + kBlockBytes + kOmittedIndexBytes));
  RestartNode(node);
  proto::ChunkGrant grant = MakeGrant(foreign.id);
  *grant.mutable_committed_chunk() = MakeChunk(foreign.data.size()).GetSummary();
  auto request = MakeReadRequest<proto::ReadChunkRequest>(node, foreign.id, 0, 1000);
  request.set_read_token(SignGrant(grant));

  const auto reply = Await(Call(kReadChunkMethod, node, request));

  RecordProperty("byte_count", reply.ok() ? static_cast<int>(reply->payload.size()) : 0);
}

}  // namespace
}  // namespace rackfs
