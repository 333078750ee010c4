#include "client/masters/credit_window.h"

#include <chrono>

#include "client/client_context.h"
#include "client/testing.h"

namespace rackfs {
namespace {

class CreditWindowTest : public ::testing::Test {
 protected:
  Duration MeasureCreditWait(TimePoint deadline = kNoDeadline) {
    const TimePoint start_time = world_.GetTime();
    world_.RunTask(process_, window_.WaitForCredit(deadline));
    return std::chrono::round<std::chrono::milliseconds>(world_.GetTime() - start_time);
  }

  Task<> HoldCredits(uint64_t count, Duration duration) {
    const CreditWindow::Permit permit = window_.TakeCredits(count);
    co_await runtime_.Sleep(duration);
  }

  uint64_t GetCreditCount() { return window_.GetCreditCount(world_.GetTime()); }

  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("client");
  Runtime& runtime_ = process_.GetRuntime();
  CreditWindow& window_ = process_.CreateComponent<CreditWindow>(
      runtime_, CreditWindow::Options{.default_count = 10, .grant_lifetime = 1s});
};

TEST_F(CreditWindowTest, ReplyWithoutAGrantAddsRecentCompletionsToTheDefault) {
  window_.TakeCredits(1000).reset();
  window_.RecordGrant(0, 0);
  EXPECT_EQ(GetCreditCount(), 160u);
}

TEST_F(CreditWindowTest, LatestGrantsOfAllMastersAddUpUntilTheyExpire) {
  window_.RecordGrant(0, 500);
  window_.RecordGrant(0, 100);
  world_.RunFor(600ms);
  window_.RecordGrant(2, 200);
  EXPECT_EQ(GetCreditCount(), 300u);
  world_.RunFor(600ms);
  EXPECT_EQ(GetCreditCount(), 200u);
  world_.RunFor(600ms);
  EXPECT_EQ(GetCreditCount(), 10u);
}

TEST_F(CreditWindowTest, ExpiryDoesNotRaiseASmallGrant) {
  window_.RecordGrant(0, 2);
  world_.RunFor(2s);
  EXPECT_EQ(GetCreditCount(), 2u);
}

TEST_F(CreditWindowTest, CallWaitsForAFreeCreditOrItsDeadline) {
  runtime_.Spawn(HoldCredits(10, 300ms));
  EXPECT_EQ(MeasureCreditWait(world_.GetTime() + 100ms), 100ms);
  EXPECT_EQ(MeasureCreditWait(), 200ms);
}

TEST_F(CreditWindowTest, BlockedCallsDelayAnotherOneByTheGrantLifetime) {
  runtime_.Spawn(HoldCredits(10, 1min));
  EXPECT_EQ(MeasureCreditWait(), 1s);
}

using MasterCreditsTest = ClientCoreTest;

TEST_F(MasterCreditsTest, RepliesOfQueriesAndMutationsGrantCredits) {
  Runtime& runtime = client_.process->GetRuntime();
  ASSERT_OK_AND_ASSIGN(const AccessKey key, RunTask(core_.CreateTeam("team")));
  const ClientConfig config{
      .masters = {"master0:7000"}, .access_key = key.access_key, .secret_key = key.secret_key};
  auto& context = client_.process->CreateComponent<ClientContext>(runtime, config);
  const auto get_credit_count = [&](auto method, auto request) {
    return RunTask(context.masters.CallLeader(method, request)).value().credit_count();
  };
  proto::MutationRequest mutation;
  mutation.mutable_open_session();
  EXPECT_GT(get_credit_count(kMutateMethod, mutation), 0u);

  mutation.set_session_id(
      RunTask(context.masters.CallLeader(kMutateMethod, mutation)).value().session_id());
  mutation.set_sequence(1);
  mutation.set_first_pending_sequence(1);
  mutation.mutable_create_directory()->set_path("/team/directory");
  proto::BatchRequest batch;
  AppendToBatch(mutation, *batch.mutable_requests());
  EXPECT_GT(get_credit_count(kMutateBatchMethod, batch), 0u);

  proto::QueryRequest query;
  query.mutable_get_file_info()->mutable_file()->set_path("/team/directory");
  EXPECT_GT(get_credit_count(kQueryMethod, query), 0u);
  batch.Clear();
  AppendToBatch(query, *batch.mutable_requests());
  EXPECT_GT(get_credit_count(kQueryBatchMethod, batch), 0u);
}

}  // namespace
}  // namespace rackfs
