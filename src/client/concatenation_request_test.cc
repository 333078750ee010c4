#include <string>
#include <vector>

#include "client/testing.h"

namespace rackfs {
namespace {

class ConcatenationRequestTest : public ClientCoreTest,
                                 public testing::WithParamInterface<FeatureLevel> {
 protected:
  ConcatenationRequestTest() : ClientCoreTest(MakeClusterOptions()) {}

  static SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options;
    options.master.control.initial_feature_level = GetParam();
    return options;
  }
};

Task<> AppendUntilStopped(ClientCore& client, const bool& is_stopped) {
  while (!is_stopped) {
    EXPECT_OK(co_await client.AppendRecord("/log", Buffer::CopyFrom("record")));
    co_await client.GetRuntime().Sleep(client.GetRuntime().AddJitter(5ms));
  }
}

TEST_P(ConcatenationRequestTest, RangeBeyondTheEndOfAGrowingFileIsCut) {
  WriteRandomFile("/log", 6);
  const ClientNode appender = cluster_.StartClient("appender");
  bool is_stopped = false;
  appender.process->GetRuntime().Spawn(AppendUntilStopped(*appender.core, is_stopped));

  for (int count = 0; count < 50; ++count) {
    EXPECT_OK(RunTask(core_.Concatenate({{"/log", {0, kGiB}}}, {"/copy", /*overwrite=*/true})));
  }
  const auto refused =
      RunTask(core_.Concatenate({{"/copy", {0, kGiB}}}, {.path = "/other", .expected_file_id = 1}));
  is_stopped = true;
  world_.RunFor(1s);

  EXPECT_EQ(GetReason(refused.status()), ErrorReason::kFileChanged);
}

TEST_P(ConcatenationRequestTest, PathsMayExceedTheSizeOfAMutationFromLevel3On) {
  const FileId directory_id = RunTask(core_.CreateDirectory("/top")).value().file_id;
  std::string name = "file";
  while (name.size() < 3500) name.insert(0, std::string(200, 'a') + "/");
  ASSERT_OK(RunTask(
      core_.WriteFile({.path = "/top/" + name, .create_parents = true}, Buffer::CopyFrom("x"))));
  std::vector<ConcatenationSource> sources(1000, {"//top/" + name});
  sources.push_back({MakeRelativePath(directory_id, name)});

  const absl::Status status = RunTask(core_.Concatenate(sources, {.path = "/joined"})).status();

  if (GetParam() < kFeatureLevel3) {
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr("feature level"));
  } else {
    ASSERT_OK(status);
    ExpectContent("/joined", std::string(sources.size(), 'x'));
  }
}

INSTANTIATE_TEST_SUITE_P(FeatureLevels, ConcatenationRequestTest,
                         testing::Values(kFeatureLevel2, kFeatureLevel3));

}  // namespace
}  // namespace rackfs
