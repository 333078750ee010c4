#include "cli/exit_status.h"

#include <gtest/gtest.h>

#include "rackfs/errors.h"

namespace rackfs {
namespace {

TEST(ExitStatusTest, OnlyFailuresWithoutEffectAreRetryable) {
  const absl::Status refusal = absl::UnavailableError("no leader");

  EXPECT_EQ(ReportStatus(AddHint(absl::OkStatus(), "unused")), 0);
  EXPECT_EQ(ReportStatus(AddHint(refusal, "retry")), kRetryableExitStatus);
  EXPECT_EQ(ReportStatus(MarkPartiallyApplied(refusal, "2 files copied")), kFailureExitStatus);
  EXPECT_EQ(ReportStatus(WithReason(absl::UnknownError("timeout"), ErrorReason::kOutcomeUnknown)),
            kFailureExitStatus);
}

TEST(ExitStatusTest, OnlyErrorsOfTheClusterGetItsCorrectiveActions) {
  const auto get_report = [](const absl::Status& status) {
    testing::internal::CaptureStderr();
    ReportStatus(status);
    return testing::internal::GetCapturedStderr();
  };
  for (const absl::Status& error :
       {WithReason(absl::ResourceExhaustedError("error"), ErrorReason::kNoSpace),
        absl::DataLossError("error")}) {
    EXPECT_EQ(get_report(error), "rackfs: error\n");
    EXPECT_NE(get_report(AddClusterHint(error)).find("`rackfs "), std::string::npos);
  }
}

}  // namespace
}  // namespace rackfs
