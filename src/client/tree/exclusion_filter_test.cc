#include "client/tree/exclusion_filter.h"

#include "common/testing.h"

namespace rackfs {
namespace {

bool IsExcluded(const std::string& pattern, const std::string& path, bool is_directory = false) {
  return ExclusionFilter::ParsePatterns({pattern}).value().IsExcluded(path, is_directory);
}

TEST(ExclusionFilterTest, MatchesTheLastComponents) {
  EXPECT_TRUE(IsExcluded("*.tmp", "a/b/.c.tmp"));
  EXPECT_TRUE(IsExcluded("b/*.tmp", "a/b/c.tmp"));
  EXPECT_FALSE(IsExcluded("b/*.tmp", "ab/c.tmp"));
  EXPECT_FALSE(IsExcluded("a/*.tmp", "a/b/c.tmp"));
  EXPECT_FALSE(IsExcluded("a/b", "b"));
}

TEST(ExclusionFilterTest, LeadingSlashAnchorsAtTheRoot) {
  for (const char* pattern : {"/cache", "./cache"}) {
    EXPECT_TRUE(IsExcluded(pattern, "cache"));
    EXPECT_FALSE(IsExcluded(pattern, "a/cache"));
  }
}

TEST(ExclusionFilterTest, TrailingSlashMatchesOnlyDirectories) {
  EXPECT_TRUE(IsExcluded("cache/", "a/cache", /*is_directory=*/true));
  EXPECT_FALSE(IsExcluded("cache/", "a/cache"));
}

TEST(ExclusionFilterTest, QuestionMarkMatchesOneCharacter) {
  EXPECT_TRUE(IsExcluded("caf?", "caf\xc3\xa9"));
  EXPECT_TRUE(IsExcluded("caf*", "caf\xe9"));
}

TEST(ExclusionFilterTest, RejectsPatternsThatWouldNotMatchAsIntended) {
  for (const char* pattern : {"", "/", ".", "../a", "**/a"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ExclusionFilter::ParsePatterns({pattern}).status()))
        << pattern;
  }
}

}  // namespace
}  // namespace rackfs
