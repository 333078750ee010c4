// The masters end large sessions one at a time, because they serve nobody while they apply
// commands.
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

constexpr size_t kClientCount = 4;
constexpr size_t kFilesPerClient = 4096;
constexpr size_t kConcurrentFileCount = 256;

class SessionEndTest : public ControlTest {
 protected:
  void SetUp() override {
    options_.master.session_timeout = 4s;
    StartCluster(1);
    for (size_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(cluster_->StartClient(absl::StrFormat("uploader%d", index)));
      clients_.back().RunTask(StageFiles(clients_.back()));
    }
    ASSERT_EQ(CountLargeSessions(), kClientCount);
  }

  static Task<> StageFile(ClientCore& core) {
    EXPECT_OK(co_await core.CreateStagingFile({.target = {.path = "/upload"}}));
  }

  static Task<> StageFiles(ClientNode client) {
    TaskGroup tasks(client.process->GetRuntime());
    for (size_t count = 0; count < kFilesPerClient; ++count) {
      co_await tasks.WaitForCapacity(kConcurrentFileCount);
      tasks.Spawn(StageFile(*client.core));
    }
    co_await tasks.Join();
  }

  static Task<> CloseSession(ClientCore& core) { EXPECT_OK(co_await core.Close()); }

  size_t CountLargeSessions() {
    const MetadataState& state = *cluster_->FindLeader()->master->GetState();
    return std::ranges::count_if(state.ListSessionIds(), [&](SessionId session_id) {
      return state.CountSessionResources(session_id) >= kFilesPerClient;
    });
  }

  void ExpectSessionsToEndSeparately() {
    const TimePoint deadline = GetWorld().GetTime() + 3 * options_.master.session_timeout;
    for (size_t count = kClientCount; count > 0;) {
      // Shorter than one round of consensus.
      GetWorld().RunFor(100us);
      const size_t previous_count = std::exchange(count, CountLargeSessions());
      ASSERT_LE(previous_count - count, 1U);
      ASSERT_LT(GetWorld().GetTime(), deadline);
    }
  }

  std::vector<ClientNode> clients_;
};

TEST_F(SessionEndTest, LargeSessionsExpireSeparately) {
  for (const ClientNode& client : clients_) client.process->Kill();
  ExpectSessionsToEndSeparately();
}

TEST_F(SessionEndTest, RenewalDuringTheExpiryOfOtherSessionsKeepsASession) {
  for (const ClientNode& client : clients_) client.process->Pause();
  // Makes each command take longer than a renewal.
  for (ServerNode* master : SelectNodes("master")) {
    master->disks.front()->GetConditions().sync_latency = 100ms;
  }
  const TimePoint deadline = GetWorld().GetTime() + 3 * options_.master.session_timeout;
  while (CountLargeSessions() == kClientCount) {
    GetWorld().RunFor(1ms);
    ASSERT_LT(GetWorld().GetTime(), deadline);
  }

  for (const ClientNode& client : clients_) client.process->Resume();
  GetWorld().RunFor(3 * options_.master.session_timeout);

  // The command for the second session was proposed before the renewals.
  EXPECT_EQ(CountLargeSessions(), kClientCount - 2);
}

TEST_F(SessionEndTest, LargeSessionsCloseSeparately) {
  for (const ClientNode& client : clients_) {
    client.process->GetRuntime().Spawn(CloseSession(*client.core));
  }
  ExpectSessionsToEndSeparately();
}

}  // namespace
}  // namespace rackfs
