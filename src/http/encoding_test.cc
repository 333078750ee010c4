#include "http/encoding.h"

#include <gtest/gtest.h>

namespace rackfs::http {
namespace {

TEST(EncodingTest, DecodesPathAndQuery) {
  const absl::StatusOr<Target> target = ParseTarget("/a+b%2F..//%c3%a9?x=1+2%2B=&flag");
  ASSERT_TRUE(target.ok());
  EXPECT_EQ(target->path, "/a+b/..//é");
  EXPECT_EQ(target->parameters, (Fields{{"x", "1 2+="}, {"flag", ""}}));
}

TEST(EncodingTest, RefusesMalformedTargets) {
  for (const char* target : {"", "a", "/%", "/%4", "/%zz", "/?a=1&a=2"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseTarget(target).status())) << target;
  }
}

TEST(EncodingTest, EscapesReservedCharacters) {
  EXPECT_EQ(EncodePercent("a/b é~+", "/"), "a/b%20%C3%A9~%2B");
}

TEST(EncodingTest, FormatsAndParsesDates) {
  const absl::Time time = absl::FromUnixSeconds(784111777);
  EXPECT_EQ(FormatDate(time), "Sun, 06 Nov 1994 08:49:37 GMT");
  EXPECT_EQ(ParseDate(FormatDate(time)), time);
  EXPECT_EQ(ParseDate("yesterday"), std::nullopt);
}

}  // namespace
}  // namespace rackfs::http
