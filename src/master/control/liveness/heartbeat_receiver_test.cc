#include "master/control/liveness/heartbeat_receiver.h"

#include <gtest/gtest.h>

#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

// Returns the listening time of ten 100 ms pauses, in each of which `datagram_count` arrive.
Duration MeasureListeningTime(size_t datagram_count) {
  SimulatedWorld world(1);
  SimulatedProcess& master = world.StartProcess("master");
  auto& receiver = master.CreateComponent<HeartbeatReceiver>(
      master.GetRuntime(), ClusterKeys::Create({std::string(32, 'k')}).value(), "master");
  EXPECT_OK(receiver.Start("master:7000"));
  const auto socket = world.StartProcess("server").GetRuntime().GetNetwork().OpenDatagramSocket("");
  for (int pause_count = 0; pause_count < 10; ++pause_count) {
    world.RunFor(1ms);
    master.Pause();
    for (size_t count = 0; count < datagram_count; ++count) (*socket)->Send("master:7000", "");
    world.RunFor(100ms);
    master.Resume();
  }
  world.RunFor(1ms);
  return receiver.TakeArrivals().listening_time;
}

TEST(HeartbeatReceiverTest, ListeningTimeAdvancesInProportionToTheReceivedDatagrams) {
  // The simulated socket holds 4,096 datagrams.
  EXPECT_NEAR(ToSeconds(MeasureListeningTime(4000)), 1, 0.05);
  EXPECT_NEAR(ToSeconds(MeasureListeningTime(16000)), 0.25, 0.05);
}

}  // namespace
}  // namespace rackfs
