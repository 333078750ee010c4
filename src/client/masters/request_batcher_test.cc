#include "client/masters/request_batcher.h"

#include "client/testing.h"

namespace rackfs {
namespace {

// A batcher of queries whose master answers each batch after `round_trip_time_`.
class RequestBatcherTest : public ::testing::Test {
 protected:
  Task<absl::StatusOr<proto::BatchResponse>> AnswerBatch(CreditWindow::Permit /*permit*/) {
    ++batch_count_;
    co_await runtime_.Sleep(round_trip_time_);
    co_return proto::BatchResponse();
  }

  // Returns the number of batches that are sent while the queries start.
  size_t StartQueries(size_t query_count, Duration interval) {
    batch_count_ = 0;
    for (size_t index = 0; index < query_count; ++index) {
      StartTask(runtime_, batcher_.SendRequest<proto::QueryResponse>(
                              query_, /*session_id=*/0, {.deadline = world_.GetTime() + 10s}));
      world_.RunFor(interval);
    }
    return batch_count_;
  }

  const proto::QueryRequest query_;
  Duration round_trip_time_ = 120ms;
  size_t batch_count_ = 0;
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("client");
  Runtime& runtime_ = process_.GetRuntime();
  CreditWindow& window_ = process_.CreateComponent<CreditWindow>(
      runtime_, CreditWindow::Options{.default_count = 10'000});
  RequestBatcher& batcher_ = process_.CreateComponent<RequestBatcher>(
      runtime_, window_, /*combines_backlog=*/true,
      [this](const proto::BatchRequest&, const MasterCallOptions&, CreditWindow::Permit permit) {
        return AnswerBatch(std::move(permit));
      });
};

TEST_F(RequestBatcherTest, QueriesToABusyMasterFillTheirBatches) {
  constexpr size_t kFullBatchCount = 50;
  StartQueries(2000, 200us);
  EXPECT_LE(StartQueries(kFullBatchCount * kMaxRequestsPerBatch, 200us), kFullBatchCount + 1);
}

TEST_F(RequestBatcherTest, SlowReplyDelaysNoQueryOfAnIdleClient) {
  StartQueries(1, 1s);
  EXPECT_EQ(StartQueries(2, 10us), 2u);
}

}  // namespace
}  // namespace rackfs
