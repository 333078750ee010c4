#include "cli/node/node_config.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

constexpr const char* kChunkserverConfig = R"(cluster_id = "archive"
key_file = "cluster.key"
name = "c1"
rack = "r1"
address = "host1:7100"
disks = ["/mnt/a", "/mnt/b"]
masters = [
  { name = "m1", rack = "r1", address = "m1:7000" },
  { name = "m2", rack = "r2", address = "m2:7000" },
  { name = "m3", rack = "r3", address = "m3:7000" },
]
liveness.dead_timeout = "10m"
)";

absl::StatusOr<NodeConfig> LoadText(const std::string& text) {
  const std::string path = absl::StrCat(testing::TempDir(), "/node_config_test.", getpid());
  std::ofstream(path) << text;
  absl::StatusOr<NodeConfig> config = LoadNodeConfig(path);
  std::filesystem::remove(path);
  return config;
}

std::string GetErrorAfterReplacing(const std::string& original, const std::string& replacement) {
  return LoadText(absl::StrReplaceAll(kChunkserverConfig, {{original, replacement}}))
      .status()
      .ToString();
}

TEST(NodeConfigTest, AppliesDefaultsAndSurvivesFormatting) {
  ASSERT_OK_AND_ASSIGN(const NodeConfig original, LoadText(kChunkserverConfig));
  ASSERT_OK_AND_ASSIGN(const NodeConfig config, LoadText(FormatNodeConfig(original)));

  EXPECT_EQ(config.role, NodeRole::kChunkserver);
  EXPECT_TRUE(config.encryption);
  EXPECT_EQ(config.host, "host1");
  EXPECT_EQ(config.listen_address, "host1:7100");
  EXPECT_THAT(config.directories, testing::ElementsAre("/mnt/a", "/mnt/b"));
  EXPECT_EQ(config.masters, original.masters);
  EXPECT_EQ(ParseNodeSettings(config.settings).value().master.control.dead_timeout, 10min);
}

TEST(NodeConfigTest, ErrorsNameLineAndCause) {
  EXPECT_THAT(GetErrorAfterReplacing("host1:7100", "host1"), HasSubstr(":5: address: expected"));
  EXPECT_THAT(GetErrorAfterReplacing("disks", "disk"), HasSubstr(":6: unknown key \"disk\""));
  EXPECT_THAT(GetErrorAfterReplacing("r3", "r2"), HasSubstr("2 of 3 masters would be in rack r2"));
  EXPECT_THAT(GetErrorAfterReplacing("10m", "10"), HasSubstr(":12: liveness.dead_timeout"));
}

}  // namespace
}  // namespace rackfs
