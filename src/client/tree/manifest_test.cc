#include "client/tree/manifest.h"

#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string MakeDigest(char digit = 'a') {
  std::string digest(64, digit);
  return digest;
}

TEST(ManifestTest, AcceptsTheFormatsOfOtherPrograms) {
  const std::string digest = MakeDigest();
  const ManifestEntry expected = {"a (1).mov", DigestAlgorithm::kSha256, digest};
  for (const std::string& content :
       {digest + "  a (1).mov\n", digest + " *./a (1).mov", digest + " a (1).mov\n",
        digest + "\ta (1).mov\n",
        "\xef\xbb\xbf; comment\r\n\r\n" + MakeDigest('A') + "  a (1).mov\r\n",
        "# comment\r" + digest + "  .//a (1).mov\r", digest + "  a (1).mov" + '\0',
        "SHA256 (a (1).mov) = " + digest, "SHA2-256(a (1).mov)= " + digest}) {
    EXPECT_THAT(ParseManifest(content).value(), ElementsAre(expected)) << content;
  }
}

TEST(ManifestTest, OffersTheLiteralPathBeforeItsOtherMeanings) {
  const auto list_paths = [](const std::string& text) {
    return ListPathVariants(ParseManifest(MakeDigest() + text).value().at(0));
  };
  EXPECT_THAT(list_paths("  Ua"), ElementsAre("Ua"));
  EXPECT_THAT(list_paths(" Ua"), ElementsAre("Ua", "a"));
  EXPECT_THAT(list_paths("\t\ta "), ElementsAre("\ta ", "a ", "\ta", "a"));
  EXPECT_THAT(list_paths("  .\\a\\b"), ElementsAre(".\\a\\b", "a/b"));
  EXPECT_THAT(list_paths("  %250A%0A"), ElementsAre("%250A%0A", "%0A\n"));
}

TEST(ManifestTest, ParsesEveryPathThatItFormats) {
  for (const char* path : {"a\nb", "a\\nb", "a\r", " a ", "*a", "#a", ".\\a"}) {
    EXPECT_EQ(ParseManifest(FormatManifestLine(MakeDigest(), path)).value().at(0).path, path);
  }
}

TEST(ManifestTest, ErrorNamesTheMalformedLine) {
  const std::string digest = MakeDigest();
  const std::string first_line = digest + "  a\n";
  for (const std::string& line : {digest, digest + "  ", digest + "0  a", "BLAKE3 (a) = " + digest,
                                  "MD5 (a) = " + digest, "SHA256 )a( = " + digest}) {
    EXPECT_THAT(std::string(ParseManifest(first_line + line).status().message()),
                HasSubstr("line 2"))
        << line;
  }
}

TEST(ManifestTest, RejectsEmptyAndTruncatedManifests) {
  for (const char* content : {"", "# comment\n", "\xff\xfe\x61"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseManifest(content).status()));
  }
}

}  // namespace
}  // namespace rackfs
