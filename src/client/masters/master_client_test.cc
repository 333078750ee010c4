#include "client/testing.h"

namespace rackfs {
namespace {

// Clients that have sent no request yet, and whose configuration lists four replaced masters.
class ReplacedMasterTest : public ClientCoreTest {
 protected:
  static constexpr size_t kClientCount = 40;
  static constexpr size_t kReplacedCount = 4;

  void SetUp() override {
    for (size_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(cluster_.StartClient(absl::StrFormat("client%d", index)));
    }
    for (size_t index = 0; index < kReplacedCount; ++index) {
      const ServerNode& old_master = cluster_.GetNodes()[index];
      ServerNode& successor = cluster_.AddSuccessor(old_master);
      cluster_.StartNode(successor);
      proto::AdministrationRequest request;
      auto& change = *request.mutable_replace_master();
      change.set_old_name(old_master.GetName());
      change.set_new_name(successor.GetName());
      change.set_new_address(SimulatedCluster::GetAddress(successor));
      change.set_new_rack(successor.host->GetRack());
      ASSERT_OK(RunTask(core_.AdministerCluster(request)));
    }
    world_.RunFor(10s);
  }

  void ExpectFastFirstRequests() {
    for (size_t index = 0; index < kClientCount; ++index) {
      const ClientNode& client = clients_[index];
      const TimePoint start_time = world_.GetTime();
      if (index % 2 == 0) {
        EXPECT_OK(client.RunTask(client.core->CreateDirectory(absl::StrFormat("/%d", index))));
      } else {
        EXPECT_OK(client.RunTask(client.core->GetFileInfo("/")));
      }
      EXPECT_LT(GetSecondsSince(start_time), 1) << "index=" << index;
    }
  }

  std::vector<ClientNode> clients_;
};

TEST_F(ReplacedMasterTest, RunningMastersDoNotDelayTheFirstRequest) { ExpectFastFirstRequests(); }

TEST_F(ReplacedMasterTest, StoppedMastersDoNotDelayTheFirstRequest) {
  for (size_t index = 0; index < kReplacedCount; ++index) {
    cluster_.RetireMaster(cluster_.GetNodes()[index]);
  }
  ExpectFastFirstRequests();
}

}  // namespace
}  // namespace rackfs
