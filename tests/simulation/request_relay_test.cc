// Clients that reach a majority of the masters, but not the leader.

#include "common/error_proto.h"
#include "protocol/master_methods.h"
#include "protocol/relay_method.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

constexpr Duration kMaxFailoverTime = 15s;

class RequestRelayTest : public ControlTest {
 protected:
  // The requests of `client_` keep the leader from handing over.
  void SetUp() override {
    StartCluster(1);
    leader_ = cluster_->FindLeader();
    key_ = client_.RunTask(client_.core->CreateTeam("team")).value();
    client_.process->GetRuntime().Spawn(PollStatus());
    isolated_ = cluster_->StartClient("isolated", kMaxFailoverTime, GetKey());
    GetWorld().GetNetwork().Partition({"isolated"}, {leader_->GetName()});
  }

  Task<> PollStatus() {
    while (true) {
      (co_await client_.core->GetClusterStatus({})).IgnoreError();
      co_await client_.process->GetRuntime().Sleep(300ms);
    }
  }

  PresharedKey GetKey() const { return {key_.access_key, key_.secret_key}; }

  absl::Status CreateDirectory(const std::string& path) {
    return isolated_.RunTask(isolated_.core->CreateDirectory(path)).status();
  }

  // Sends `request` to a follower with the key of the team.
  absl::Status SendRelayRequest(proto::RelayRequest request) {
    const Nodes masters = SelectNodes("master");
    RpcClient& rpc = isolated_.process->CreateComponent<RpcClient>(isolated_.process->GetRuntime(),
                                                                   RpcClientOptions{GetKey()});
    request.set_leader_address(SimulatedCluster::GetAddress(*leader_));
    ASSIGN_OR_RETURN(
        const auto reply,
        isolated_.RunTask(rpc.Call(kRelayMethod,
                                   SimulatedCluster::GetAddress(*masters[masters[0] == leader_]),
                                   request, {isolated_.process->GetRuntime().GetTime() + 5s})));
    return DecodeError(reply.header.error());
  }

  ServerNode* leader_ = nullptr;
  AccessKey key_;
  ClientNode isolated_;
};

TEST_F(RequestRelayTest, WritesAndKeepsItsSessionWhileTheLeaderStays) {
  ASSERT_OK(isolated_.RunTask(isolated_.core->WriteFile({.path = "/team/file"}, content_)));
  for (int index = 0; index < 100; ++index) {
    GetWorld().RunFor(700ms);
    const TimePoint start_time = GetWorld().GetTime();
    ASSERT_OK(CreateDirectory(absl::StrFormat("/team/%d", index)));
    EXPECT_LT(GetWorld().GetTime() - start_time, 2s);
  }
  EXPECT_EQ(cluster_->FindLeader(), leader_);
}

TEST_F(RequestRelayTest, LeaderWithOnlyRelayedClientsHandsOver) {
  ASSERT_OK(CreateDirectory("/team/first"));
  client_.process->Kill();
  for (int index = 0; index < 20; ++index) {
    GetWorld().RunFor(500ms);
    ASSERT_OK(CreateDirectory(absl::StrFormat("/team/%d", index)));
  }
  EXPECT_NE(cluster_->FindLeader(), leader_);
}

TEST_F(RequestRelayTest, RelayedRequestHasTheRightsOfItsClient) {
  EXPECT_TRUE(absl::IsPermissionDenied(CreateDirectory("/data/directory")));
}

TEST_F(RequestRelayTest, ClientFollowsAFailover) {
  ASSERT_OK(CreateDirectory("/team/first"));
  CutPower({leader_});
  EXPECT_OK(CreateDirectory("/team/second"));
}

TEST_F(RequestRelayTest, ClientSurvivesTheLossOfTheFollowersThatMayRelay) {
  ASSERT_OK(CreateDirectory("/team/first"));
  for (ServerNode* master : SelectNodes("master")) {
    if (master == leader_) continue;
    CutPower({master});
    EXPECT_OK(CreateDirectory("/team/" + master->GetName()));
    StartNodes({master});
    GetWorld().RunFor(3s);
  }
}

TEST_F(RequestRelayTest, CallerThatAClientNamesIsIgnored) {
  proto::RelayRequest request;
  request.set_method_id(kDrainMethod.id);
  request.mutable_caller()->set_is_server(true);
  EXPECT_TRUE(absl::IsPermissionDenied(SendRelayRequest(request)));
}

TEST_F(RequestRelayTest, MethodOfServersIsRefused) {
  proto::RelayRequest request;
  request.set_method_id(kReportTeamLoadMethod.id);
  EXPECT_TRUE(absl::IsInvalidArgument(SendRelayRequest(request)));
}

}  // namespace
}  // namespace rackfs
