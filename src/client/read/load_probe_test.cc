#include "client/testing.h"

namespace rackfs {
namespace {

// A MiB takes 17 ms on a server's share of the uplink, which is oversubscribed twice.
class LoadProbeTest : public ClientCoreTest {
 protected:
  LoadProbeTest() : ClientCoreTest({.bandwidth = {.rack_bandwidth = 125'000'000}}) {}
};

TEST_F(LoadProbeTest, ReadLeavesTheRackOnlyIfTheLocalDelayExceedsTheCostOfTheUplink) {
  WriteRandomFile("/file", kMiB);
  const ReplicaInfo local_replica = LocateExtents("/file").at(0).replicas.at(0);
  const ClientNode client = cluster_.StartClientInRack("reader", local_replica.rack);
  world_.GetHost("reader").GetInterface().ingress.bytes_per_second = 20'000'000;
  NetworkLink& uplink = world_.GetNetwork().GetRackUplink(local_replica.rack).ingress;
  const auto count_remote_reads = [&](Duration local_delay) {
    world_.GetHost(local_replica.server_name).GetInterface().extra_latency = local_delay / 2;
    uplink.transferred_bytes = 0;
    for (int count = 0; count < 20; ++count)
      EXPECT_OK(client.RunTask(client.core->ReadFile("/file")));
    return uplink.transferred_bytes / kMiB;
  };

  EXPECT_EQ(count_remote_reads(20ms), 0);
  EXPECT_EQ(count_remote_reads(50ms), 20);
}

}  // namespace
}  // namespace rackfs
