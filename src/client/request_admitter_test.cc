#include "client/request_admitter.h"

#include <optional>
#include <vector>

#include "protocol/admission_methods.h"
#include "rpc/testing.h"

namespace rackfs {
namespace {

class RequestAdmitterTest : public RpcTest {
 protected:
  using Kind = RequestAdmitter::Kind;
  // The id of a disk selects its answer.
  enum Disk : uint8_t { kIdle = 1, kBusy, kRefusing, kRefusingUntilRepetition };

  void SetUp() override {
    StartServer();
    server_->RegisterHandler(kAdmitRequestMethod, AnswerRequest);
  }

  absl::Status AdmitRequest(Kind kind, const std::vector<Disk>& disks, uint64_t byte_count = kMiB) {
    Runtime& runtime = client_process_.GetRuntime();
    auto& admitter =
        client_process_.CreateComponent<RequestAdmitter>(runtime, client_, limiter_, kind);
    google::protobuf::RepeatedPtrField<proto::ReplicaLocation> replicas;
    for (const Disk disk : disks) {
      proto::ReplicaLocation& replica = *replicas.Add();
      replica.set_address(kAddress);
      replica.set_disk_id(disk);
    }
    std::optional<absl::Status> status;
    runtime.Spawn(
        StoreStatus(admitter.AdmitRequest(replicas, byte_count, runtime.GetTime()), status));
    EXPECT_TRUE(world_.RunUntil([&] { return status.has_value(); }, 1s));
    return status.value_or(absl::UnknownError("no answer"));
  }

 private:
  static Task<absl::StatusOr<Message<proto::AdmitRequestResponse>>> AnswerRequest(
      RequestContext /*context*/, Message<proto::AdmitRequestRequest> request) {
    const uint64_t disk = request.header.disk_id();
    if (disk == kRefusing ||
        (disk == kRefusingUntilRepetition && !request.header.is_repetition())) {
      co_return MakeOverloadedError("too many pending requests", 200ms);
    }
    Message<proto::AdmitRequestResponse> reply;
    reply.header.set_has_spare_capacity(disk == kIdle);
    co_return reply;
  }

  static Task<> StoreStatus(Task<absl::StatusOr<RequestAdmitter::Ticket>> task,
                            std::optional<absl::Status>& status) {
    status = (co_await task).status();
  }

  RequestBudget budget_{client_process_.GetRuntime(), {.capacity = 1024}};
  BacklogLimiter limiter_{client_process_.GetRuntime(), budget_,
                          BacklogLimiter::GetTransferOptions()};
};

TEST_F(RequestAdmitterTest, ReadNeedsOnlyOneReplicaWithSpareCapacity) {
  EXPECT_OK(AdmitRequest(Kind::kRead, {kRefusing, kRefusing, kIdle}));
  EXPECT_OK(AdmitRequest(Kind::kRead, {kBusy, kBusy, kBusy}));
  EXPECT_TRUE(IsOverloaded(AdmitRequest(Kind::kRead, {kBusy, kBusy, kRefusing})));
}

TEST_F(RequestAdmitterTest, WriteNeedsEveryReplica) {
  EXPECT_OK(AdmitRequest(Kind::kWrite, {kIdle, kBusy, kBusy}));
  EXPECT_TRUE(IsOverloaded(AdmitRequest(Kind::kWrite, {kIdle, kIdle, kRefusing})));
}

TEST_F(RequestAdmitterTest, OnlyALongReadAsksAgain) {
  constexpr uint64_t kLongBytes = kMaxShortReadBytes + 1;
  EXPECT_OK(AdmitRequest(Kind::kRead, {kRefusingUntilRepetition}, kLongBytes));
  EXPECT_TRUE(IsOverloaded(AdmitRequest(Kind::kRead, {kRefusing}, kLongBytes)));
  EXPECT_TRUE(IsOverloaded(AdmitRequest(Kind::kRead, {kRefusingUntilRepetition})));
  EXPECT_TRUE(IsOverloaded(AdmitRequest(Kind::kWrite, {kRefusingUntilRepetition}, kLongBytes)));
}

}  // namespace
}  // namespace rackfs
