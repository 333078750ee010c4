// Each test asserts only its preconditions, and records a measurement as a property.

#include "client/testing.h"

namespace rackfs {
namespace {

using MetadataScenario = ClientCoreTest;

TEST_F(MetadataScenario, ConcatenationOfFragmentedRanges) {
  constexpr uint64_t kRecordBytes = 100;
  const ClientNode second_client = cluster_.StartClient("second-client");
  WriteRandomFile("/log", 0);
  // Records of alternating clients are separate extents.
  for (int index = 0; index < 128; ++index) {
    const ClientNode& client = index % 2 == 0 ? client_ : second_client;
    ASSERT_OK(client.RunTask(client.core->AppendRecord("/log", GenerateData(kRecordBytes))));
  }
  const ConcatenationSource source = {.file = "/log", .range = {kRecordBytes, 110 * kRecordBytes}};
  ASSERT_OK(RunTask(core_.Concatenate(std::vector(900, source), {.path = "/control"}, {})));

  const absl::Status status =
      RunTask(core_.Concatenate(std::vector(1000, source), {.path = "/joined"}, {})).status();

  ASSERT_TRUE(status.ok() || absl::IsInvalidArgument(status)) << status;
  RecordProperty("refusal_count", status.ok() ? 0 : 1);
}

}  // namespace
}  // namespace rackfs
