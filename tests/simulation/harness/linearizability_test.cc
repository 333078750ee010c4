#include "simulation/harness/linearizability.h"

#include "common/testing.h"

namespace rackfs {
namespace {

using enum OperationKind;

class LinearizabilityTest : public ::testing::Test {
 protected:
  LinearizabilityTest() { AddOperation(kCreateFile, 0s, 1s, Observation{}); }

  // Each kAppendRecord adds 10 bytes.
  void AddOperation(OperationKind kind, Duration start, Duration end,
                    std::optional<absl::StatusOr<Observation>> result) {
    history_.push_back({{.kind = kind,
                         .path = "/model/file",
                         .data = {.length = kind == kAppendRecord ? 10U : 0U}},
                        TimePoint(start),
                        result ? TimePoint(end) : kNoDeadline,
                        result});
  }

  bool IsLinearizable() const { return CheckLinearizability(history_, pool_).ok(); }

  SeededRandom random_{1};
  DataPool pool_{random_};
  History history_;
};

TEST_F(LinearizabilityTest, AcceptsConcurrentOperationsInEitherOrder) {
  AddOperation(kAppendRecord, 2s, 5s, Observation{10});
  AddOperation(kAppendRecord, 3s, 6s, Observation{0});
  EXPECT_TRUE(IsLinearizable());
}

TEST_F(LinearizabilityTest, RejectsStaleRead) {
  AddOperation(kAppendRecord, 2s, 3s, Observation{0});
  AddOperation(kGetSize, 4s, 5s, Observation{0});
  EXPECT_FALSE(IsLinearizable());
}

TEST_F(LinearizabilityTest, RejectsWrongBytes) {
  AddOperation(kAppendRecord, 2s, 3s, Observation{0});
  AddOperation(kRead, 4s, 5s, Observation{.number = 10, .crc32c = 1});
  EXPECT_FALSE(IsLinearizable());
}

TEST_F(LinearizabilityTest, UnknownOutcomeTakesEffectLateButAtMostOnce) {
  AddOperation(kAppendRecord, 2s, 3s, std::nullopt);
  AddOperation(kGetSize, 4s, 5s, Observation{0});
  AddOperation(kGetSize, 6s, 7s, Observation{10});
  EXPECT_TRUE(IsLinearizable());
  AddOperation(kGetSize, 8s, 9s, Observation{20});
  EXPECT_FALSE(IsLinearizable());
}

TEST_F(LinearizabilityTest, RejectsEffectOfRetryableFailure) {
  AddOperation(kRemove, 2s, 3s, absl::UnavailableError(""));
  AddOperation(kGetSize, 4s, 5s, absl::NotFoundError(""));
  EXPECT_FALSE(IsLinearizable());
}

}  // namespace
}  // namespace rackfs
