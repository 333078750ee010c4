#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using DescriptorLimitTest = ControlTest;

int CountConnections(const ServerNode& node) {
  return static_cast<int>(
      std::ranges::count_if(node.host->GetInterface().stream_endpoints,
                            [](const auto& endpoint) { return !endpoint.expired(); }));
}

TEST_F(DescriptorLimitTest, IdleClientsHoldAtMostHalfOfTheDescriptorsOfAChunkserver) {
  constexpr int kDescriptorLimit = 256;
  options_.chunkserver_descriptor_limit = kDescriptorLimit;
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  for (int index = 0; index < 200; ++index) {
    const ClientNode client = cluster_->StartClient(absl::StrFormat("client%d", index));
    ASSERT_OK(client.RunTask(client.core->WriteFile({.path = absl::StrFormat("/%d", index)},
                                                    Buffer::CopyFrom("content"))));
    ASSERT_OK(client.RunTask(client.core->ReadFile("/data/file")));
  }
  GetWorld().RunFor(2s);

  for (const ServerNode* node : SelectNodes()) {
    EXPECT_LE(CountConnections(*node), kDescriptorLimit / 2);
  }
}

TEST_F(DescriptorLimitTest, ClientsLeaveDescriptorsForTheFilesOfAMaster) {
  constexpr int kDescriptorLimit = 128;
  // The log, snapshots, the audit log, sockets that listen and the event loops.
  constexpr int kFileDescriptorCount = 32;
  options_.master_descriptor_limit = kDescriptorLimit;
  options_.rack_count = 3;
  options_.chunkservers_per_rack = 1;
  StartCluster(1);
  for (int index = 0; index < 200; ++index) {
    const ClientNode client = cluster_->StartClient(absl::StrFormat("client%d", index));
    ASSERT_OK(client.RunTask(client.core->CreateDirectory(absl::StrFormat("/%d", index))));
    ASSERT_LE(CountConnections(*cluster_->FindLeader()), kDescriptorLimit - kFileDescriptorCount);
  }
}

}  // namespace
}  // namespace rackfs
