#include "runtime/simulated/simulated_network.h"

#include <gmock/gmock.h>

#include "common/constants.h"
#include "common/testing.h"
#include "runtime/simulated/simulated_world.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;

Task<absl::StatusOr<std::string>> ReadBytes(Stream& stream, size_t length) {
  const Buffer buffer = Buffer::Allocate(length);
  CO_RETURN_IF_ERROR((co_await stream.Read(buffer, length)).status());
  co_return std::string(buffer.GetView());
}

Task<> CollectDatagrams(DatagramSocket& socket, std::vector<std::string>& messages) {
  while (true) messages.push_back((co_await socket.Receive()).bytes);
}

class SimulatedNetworkTest : public ::testing::Test {
 protected:
  SimulatedNetworkTest() {
    client_stream_ = *Connect("server:1", "secret");
    server_stream_ = world_.RunTask(server_, listener_->Accept());
  }

  absl::StatusOr<std::shared_ptr<Stream>> Connect(const Address& address, const std::string& secret,
                                                  bool require_encryption = false) {
    return world_.RunTask(
        client_, client_.GetRuntime().GetNetwork().Connect(
                     address, {"team", secret}, require_encryption, world_.GetTime() + 1s));
  }

  Promise<absl::Status> StartClientWrite(std::string_view bytes) {
    return StartTask(client_.GetRuntime(), client_stream_->Write({Buffer::CopyFrom(bytes)}));
  }

  bool CompletesWithin(const auto& promise, Duration timeout) {
    return world_.RunUntil([&] { return promise.IsSet(); }, timeout);
  }

  SimulatedWorld world_;
  SimulatedProcess& client_ = world_.AddHost("client", "rack1").StartProcess();
  SimulatedProcess& server_ = world_.AddHost("server", "rack2").StartProcess();
  std::unique_ptr<Listener> listener_ = *server_.GetRuntime().GetNetwork().Listen(
      "server:1", [](const std::string&) { return "secret"; }, /*use_encryption=*/false);
  std::shared_ptr<Stream> client_stream_;
  std::shared_ptr<Stream> server_stream_;
};

TEST_F(SimulatedNetworkTest, TransfersBytesInOrderAtBottleneckBandwidth) {
  NetworkLink& uplink = world_.GetNetwork().GetRackUplink("rack1").egress;
  uplink.bytes_per_second = kMiB;
  const std::string bytes = world_.GetRandom().GetBytes(5 * kMiB);
  const TimePoint start_time = world_.GetTime();
  StartClientWrite(bytes);
  EXPECT_EQ(*world_.RunTask(server_, ReadBytes(*server_stream_, bytes.size())), bytes);
  EXPECT_NEAR(ToSeconds(world_.GetTime() - start_time), 5, 0.01);
  EXPECT_EQ(uplink.transferred_bytes, bytes.size());
}

TEST_F(SimulatedNetworkTest, WriteBlocksUntilPeerReads) {
  const auto write = StartClientWrite(std::string(3 * kMiB, 'x'));
  EXPECT_FALSE(CompletesWithin(write, 10s));
  ASSERT_OK(world_.RunTask(server_, ReadBytes(*server_stream_, 2 * kMiB)));
  EXPECT_TRUE(CompletesWithin(write, 1s));
}

TEST_F(SimulatedNetworkTest, KillFailsBlockedWriteOfPeer) {
  const auto write = StartClientWrite(std::string(9 * kMiB, 'x'));
  world_.RunFor(1s);
  server_.Kill();
  EXPECT_TRUE(absl::IsUnavailable(*world_.RunTask(client_, write.TakeValue(), 1s)));
}

TEST_F(SimulatedNetworkTest, CloseDeliversAcceptedBytesBeforeEndOfStream) {
  ASSERT_TRUE(CompletesWithin(StartClientWrite("last"), 1s));
  client_stream_->Close();
  EXPECT_EQ(*world_.RunTask(server_, ReadBytes(*server_stream_, 4)), "last");
  EXPECT_TRUE(absl::IsUnavailable(world_.RunTask(server_, ReadBytes(*server_stream_, 1)).status()));
}

TEST_F(SimulatedNetworkTest, PowerCutIsSilentUntilHostRestarts) {
  server_.GetHost().CutPower();
  StartClientWrite("request");
  const auto read = StartTask(client_.GetRuntime(), ReadBytes(*client_stream_, 1));
  EXPECT_FALSE(CompletesWithin(read, 10s));
  EXPECT_TRUE(absl::IsDeadlineExceeded(Connect("server:1", "secret").status()));

  server_.GetHost().StartProcess();
  EXPECT_TRUE(CompletesWithin(read, 1s));
  EXPECT_TRUE(absl::IsUnavailable(Connect("server:1", "secret").status()));
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDelaysOneDirectionUntilHealed) {
  world_.GetNetwork().PartitionOneWay("client", "server");
  StartClientWrite("a");
  const auto server_read = StartTask(server_.GetRuntime(), ReadBytes(*server_stream_, 1));
  ASSERT_OK(world_.RunTask(server_, server_stream_->Write({Buffer::CopyFrom("b")})));
  EXPECT_EQ(*world_.RunTask(client_, ReadBytes(*client_stream_, 1)), "b");
  EXPECT_FALSE(CompletesWithin(server_read, 10s));
  world_.GetNetwork().HealPartitions();
  EXPECT_TRUE(CompletesWithin(server_read, 1s));
}

TEST_F(SimulatedNetworkTest, HandshakeNeedsKeyEncryptionAndRunningServer) {
  EXPECT_EQ(server_stream_->GetIdentity(), "team");
  EXPECT_TRUE(absl::IsUnauthenticated(Connect("server:1", "wrong").status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(Connect("server:1", "secret", true).status()));
  EXPECT_TRUE(absl::IsUnavailable(Connect("unknown:1", "secret").status()));
  server_.Pause();
  EXPECT_TRUE(absl::IsDeadlineExceeded(Connect("server:1", "secret").status()));
}

TEST_F(SimulatedNetworkTest, CorruptsStreamWithoutModifyingBufferOfSender) {
  world_.GetNetwork().GetConditions().stream_corruption_probability = 1;
  const Buffer sent = Buffer::CopyFrom("intact");
  ASSERT_OK(world_.RunTask(client_, client_stream_->Write({sent})));
  EXPECT_NE(*world_.RunTask(server_, ReadBytes(*server_stream_, sent.size())), "intact");
  EXPECT_EQ(sent.GetView(), "intact");
}

TEST_F(SimulatedNetworkTest, DuplicatesAndDropsDatagrams) {
  const auto sender = *client_.GetRuntime().GetNetwork().OpenDatagramSocket("");
  const auto receiver = *server_.GetRuntime().GetNetwork().OpenDatagramSocket("server:2");
  std::vector<std::string> messages;
  server_.GetRuntime().Spawn(CollectDatagrams(*receiver, messages));

  world_.GetNetwork().GetConditions().datagram_duplication_probability = 1;
  sender->Send("server:2", "duplicated");
  world_.GetNetwork().GetConditions().datagram_loss_probability = 1;
  sender->Send("server:2", "dropped");
  world_.RunFor(1s);
  EXPECT_THAT(messages, ElementsAre("duplicated", "duplicated"));
}

}  // namespace
}  // namespace rackfs
