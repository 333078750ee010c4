#include "common/config_file.h"

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

TEST(ConfigFileTest, AcceptsByteOrderMarkAndCrlf) {
  ASSERT_OK_AND_ASSIGN(ConfigFile file,
                       ConfigFile::Parse("\xEF\xBB\xBFmasters = [\"a:1\", \"b:2\"]\r\n\r\n"
                                         "[network]\r\nhost_bandwidth = \"10 gbit\"\r\n",
                                         "node.toml"));
  BandwidthSettings settings;
  SettingsRegistry registry;
  settings.Register(registry);

  EXPECT_THAT(file.GetStrings("masters"), ElementsAre("a:1", "b:2"));
  EXPECT_TRUE(file.GetFlag("encryption", true));
  file.ApplySettings(registry);

  EXPECT_OK(file.Validate());
  EXPECT_EQ(settings.host_bandwidth, 1'250'000'000u);
}

TEST(ConfigFileTest, ReportsMisspelledKeyWithFileAndLine) {
  ASSERT_OK_AND_ASSIGN(ConfigFile file, ConfigFile::Parse("\nrak = \"r1\"\n", "node.toml"));
  file.GetString("rack");
  EXPECT_EQ(file.Validate().message(), "node.toml:2: unknown key \"rak\"");
}

TEST(ConfigFileTest, ReportsMissingKeyAtLineOfItsTable) {
  ASSERT_OK_AND_ASSIGN(ConfigFile file, ConfigFile::Parse("\n\n[[hosts]]\n", "topology.toml"));
  std::vector<ConfigFile> hosts = file.GetTables("hosts");
  ASSERT_EQ(hosts.size(), 1u);
  hosts[0].GetString("rack");
  EXPECT_EQ(hosts[0].Validate().message(), "topology.toml:3: rack: the key is required");
}

TEST(ConfigFileTest, OmitsSecretsFromErrors) {
  EXPECT_THAT(ConfigFile::Parse("secret_key = 123456789012345678901234", "a").status().ToString(),
              Not(HasSubstr("12345")));
  ASSERT_OK_AND_ASSIGN(ConfigFile file, ConfigFile::Parse("secret_key = 12345", "a"));
  file.GetString("secret_key");
  EXPECT_EQ(file.Validate().message(), "a:1: secret_key: expected a quoted string");
}

TEST(ConfigFileTest, RejectsUnreadableAndOversizedFiles) {
  EXPECT_TRUE(absl::IsNotFound(ConfigFile::Load(testing::TempDir() + "/missing.toml").status()));
  EXPECT_THAT(ConfigFile::Load(testing::TempDir()).status().ToString(), HasSubstr("directory"));
  EXPECT_THAT(ConfigFile::Load("/dev/zero").status().ToString(), HasSubstr("larger than"));
}

TEST(ConfigFileTest, ParsesQuotedStringToOriginalText) {
  const std::string text = "a \"b\" \\ 'c'\n\t日本語";
  ASSERT_OK_AND_ASSIGN(ConfigFile file, ConfigFile::Parse("key = " + QuoteTomlString(text), "a"));
  EXPECT_EQ(file.GetString("key"), text);
}

}  // namespace
}  // namespace rackfs
