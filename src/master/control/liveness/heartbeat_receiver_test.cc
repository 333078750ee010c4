#include "master/control/liveness/heartbeat_receiver.h"

#include <gtest/gtest.h>

#include "common/testing.h"
#include "protocol/signed_message.h"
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

TEST(HeartbeatReceiverTest, ReplyHasTheRecentTrafficOfTheRackOfItsReceiver) {
  SimulatedWorld world(1);
  const ClusterKeys keys = ClusterKeys::Create({std::string(32, 'k')}).value();
  SimulatedProcess& master = world.StartProcess("master");
  auto& receiver = master.CreateComponent<HeartbeatReceiver>(master.GetRuntime(), keys, "master");
  EXPECT_OK(receiver.Start("master:7000"));
  receiver.SetServerCounts(
      {{"a", {.rack_index = 0}}, {"b", {.rack_index = 0}}, {"c", {.rack_index = 1}}});
  SimulatedProcess& server = world.StartProcess("server");
  const auto socket = server.GetRuntime().GetNetwork().OpenDatagramSocket("");
  // Each server has 3 MB/s of traffic in ten heartbeats a second.
  const auto exchange_heartbeat = [&](const std::string& name, uint64_t sequence) {
    proto::Heartbeat heartbeat;
    heartbeat.set_format_version(kHeartbeatFormatVersion);
    heartbeat.set_name(name);
    heartbeat.set_boot_id(1);
    heartbeat.set_sequence(sequence);
    heartbeat.set_client_read_bytes(sequence * 100'000);
    heartbeat.set_client_write_bytes(sequence * 100'000);
    heartbeat.set_repair_bytes(sequence * 100'000);
    (*socket)->Send("master:7000",
                    keys.Sign(SignaturePurpose::kHeartbeat, heartbeat.SerializeAsString()));
    return ParseSignedMessage<proto::HeartbeatReply>(
               keys, SignaturePurpose::kHeartbeatReply,
               world.RunTask(server, (*socket)->Receive(), 1s).bytes)
        .value()
        .rack_traffic_rate();
  };
  for (uint64_t sequence = 1; sequence <= 50; ++sequence) {
    for (const char* name : {"a", "b", "c"}) exchange_heartbeat(name, sequence);
    world.RunFor(100ms);
  }
  EXPECT_NEAR(exchange_heartbeat("a", 51), 6e6, 0.5e6);
  EXPECT_NEAR(exchange_heartbeat("c", 51), 3e6, 0.25e6);

  // Neither a silent server nor the bytes of missed heartbeats count.
  world.RunFor(10s);
  EXPECT_LT(exchange_heartbeat("a", 151), 0.5e6);
}

}  // namespace
}  // namespace rackfs
