#include "simulation/control_fixture.h"

namespace rackfs {
namespace {

using DescriptorLimitTest = ControlTest;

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
    EXPECT_LE(std::ranges::count_if(node->host->GetInterface().stream_endpoints,
                                    [](const auto& endpoint) { return !endpoint.expired(); }),
              kDescriptorLimit / 2);
  }
}

}  // namespace
}  // namespace rackfs
