// Each test asserts only its preconditions, and records a measurement as a property.

#include "chunkserver/replica/replica_index.h"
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

}  // namespace
}  // namespace rackfs
