#include "cli/output.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(OutputTest, EscapesControlCharactersOnly) {
  EXPECT_EQ(EscapeControlCharacters("a\x1b[2J\n\x7f\u009b"), "a\\x1b[2J\\x0a\\x7f\\x9b");
  EXPECT_EQ(EscapeControlCharacters("日本語 é ©"), "日本語 é ©");
}

TEST(OutputTest, QuotesShellWordsWithSpecialCharacters) {
  EXPECT_EQ(QuoteShellWord("/tmp/a-1.toml"), "/tmp/a-1.toml");
  EXPECT_EQ(QuoteShellWord("it's $HOME"), "'it'\\''s $HOME'");
  EXPECT_EQ(QuoteShellWord(""), "''");
}

}  // namespace
}  // namespace rackfs
