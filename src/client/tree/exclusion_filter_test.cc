#include "client/tree/exclusion_filter.h"

#include "common/testing.h"

namespace rackfs {
namespace {

bool IsExcluded(const std::string& pattern, const std::string& path, bool is_directory = false) {
  return ExclusionFilter::ParsePatterns({pattern}, {"/video", "/"})
      .value()
      .IsExcluded(path, is_directory);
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

TEST(ExclusionFilterTest, EscapesSelectBracesAndTheNameOfTheRoot) {
  EXPECT_TRUE(IsExcluded("\\{a,b}", "{a,b}"));
  EXPECT_TRUE(IsExcluded("{a}", "{a}"));
  EXPECT_TRUE(IsExcluded("/video", "video"));
  EXPECT_TRUE(IsExcluded("/\\video/a", "video/a"));
}

TEST(ExclusionFilterTest, RejectsPatternsThatWouldNotMatchAsIntended) {
  for (const char* pattern : {"", "/", ".", "../a", "**/a", "*.{exr,dpx}", "/video/a/renders",
                              "copy/renders", "./copy/renders/"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(
        ExclusionFilter::ParsePatterns({pattern}, {"/video/a/.", "copy"}).status()))
        << pattern;
  }
}

}  // namespace
}  // namespace rackfs
