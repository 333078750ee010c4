#include "common/path.h"

#include <gmock/gmock.h>

#include "common/constants.h"
#include "common/testing.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string RepeatComponent(const std::string& name, size_t count) {
  return JoinPath(std::vector<std::string_view>(count, name));
}

TEST(PathTest, IgnoresRepeatedAndTrailingSlashes) {
  ASSERT_OK_AND_ASSIGN(const PathComponents components, SplitPath("//a///b/"));
  EXPECT_THAT(components, ElementsAre("a", "b"));
  EXPECT_EQ(JoinPath(components), "/a/b");
}

TEST(PathTest, RootHasNoComponents) {
  ASSERT_OK_AND_ASSIGN(const PathComponents components, SplitPath("/"));
  EXPECT_TRUE(components.empty());
  EXPECT_EQ(JoinPath(components), "/");
}

TEST(PathTest, PreservesNamesInAnyScript) {
  ASSERT_OK_AND_ASSIGN(const PathComponents components, SplitPath("/a b+%20/映像/.../🎞"));
  EXPECT_THAT(components, ElementsAre("a b+%20", "映像", "...", "🎞"));
}

TEST(PathTest, RejectsMalformedPathsAndNamesTheCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "must begin"},         {"a/b", "must begin"},  {"/a/./b", "not allowed"},
      {"/a/..", "not allowed"},   {"/a\xff", "UTF-8"},    {"/\xc0\xaf", "UTF-8"},
      {"/\xed\xa0\x80", "UTF-8"}, {"/\xe6\x98", "UTF-8"}, {std::string("/a\0b", 4), "NUL"}};
  for (const auto& [path, cause] : cases) {
    const absl::Status status = ValidatePath(path);
    const std::string message(status.message());
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << status;
    EXPECT_THAT(message, HasSubstr(cause));
    EXPECT_TRUE(IsValidUtf8(message));
  }
}

TEST(PathTest, EnforcesLimitsExactly) {
  const std::string longest_path = RepeatComponent(std::string(kMaxNameBytes, 'n'), 16);
  ASSERT_EQ(longest_path.size(), kMaxPathBytes);
  EXPECT_OK(ValidatePath(longest_path));
  EXPECT_OK(ValidatePath(RepeatComponent("d", kMaxPathDepth)));

  for (const std::string& path : {longest_path + "/x", RepeatComponent("d", kMaxPathDepth + 1),
                                  "/" + std::string(kMaxNameBytes + 1, 'n')}) {
    EXPECT_EQ(GetReason(ValidatePath(path)), ErrorReason::kNameTooLong);
  }
}

}  // namespace
}  // namespace rackfs
