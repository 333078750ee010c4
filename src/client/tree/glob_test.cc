#include "client/tree/glob.h"

#include <fnmatch.h>

#include <string>
#include <vector>

#include "common/testing.h"

namespace rackfs {
namespace {

// Returns every concatenation of up to `max_count` of `elements`.
std::vector<std::string> ListConcatenations(const std::vector<std::string>& elements,
                                            int max_count) {
  std::vector<std::string> texts = {""};
  if (max_count == 0) return texts;
  for (const std::string& prefix : ListConcatenations(elements, max_count - 1)) {
    for (const std::string& element : elements) texts.push_back(prefix + element);
  }
  return texts;
}

TEST(GlobTest, AgreesWithFnmatchForAscii) {
  const std::vector<std::string> paths = ListConcatenations({"a", "b", "/", "]", "*"}, 3);
  for (const std::string& glob : ListConcatenations(
           {"a", "/", "*", "?", "\\*", "[a-b]", "[!a]", "[]a]", "[a-]", "[[:alpha:]]"}, 3)) {
    for (const std::string& path : paths) {
      ASSERT_EQ(MatchesGlob(glob, path), fnmatch(glob.c_str(), path.c_str(), FNM_PATHNAME) == 0)
          << "glob=" << glob << " path=" << path;
    }
  }
}

TEST(GlobTest, MatchesCharactersInsteadOfTheirBytes) {
  EXPECT_TRUE(MatchesGlob("*[éè]*", "été.mov"));
  EXPECT_FALSE(MatchesGlob("*[éè]*", "München.mov"));
  EXPECT_FALSE(MatchesGlob("*[仮試]*", "京都.mov"));
  EXPECT_FALSE(MatchesGlob("??", "é"));
  EXPECT_TRUE(MatchesGlob("[à-ü]", "é"));
  EXPECT_FALSE(MatchesGlob("*[!é]", "é"));
}

TEST(GlobTest, TakesInvalidBytesAndOpenBracketsLiterally) {
  EXPECT_TRUE(MatchesGlob("caf?", "caf\xe9"));
  EXPECT_FALSE(MatchesGlob("café", "caf\xe9"));
  EXPECT_TRUE(MatchesGlob("[a", "[a"));
}

}  // namespace
}  // namespace rackfs
