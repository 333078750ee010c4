#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class TreeListingTest : public StateFixture {
 protected:
  void SetUp() override {
    for (const char* name : {"a-1", "a-2", "a/b/c", "a/b/d", "a0", "marked/x-y"}) {
      ASSERT_OK(PutFile(StrFormat("/top/%s", name), 1));
    }
    ASSERT_OK(Mutate("create_directory {path: '/top/empty'}"));
    ASSERT_OK(Mutate("update_file {file {path: '/top/marked'} set_attributes {key: 'marker'}}"));
    ASSERT_OK(Mutate("update_file {file {path: '/top/a'} set_attributes {key: 'no-marker'}}"));
  }

  std::vector<std::string> ListTree(const std::string& fields, const std::string& delimiter = "") {
    return QueryNames(StrFormat(
        "list_directory {path: '/top' %s tree {marker_attribute: 'marker' delimiter: '%s'}}",
        fields, delimiter));
  }
};

TEST_F(TreeListingTest, OneQueryListsFilesAndEmptyOrMarkedDirectories) {
  EXPECT_THAT(ListTree(""),
              ElementsAre("a-1", "a-2", "a/b/c", "a/b/d", "a0", "empty", "marked", "marked/x-y"));
  EXPECT_THAT(ListTree("start_after: 'a/b/c' prefix: 'a'"), ElementsAre("a/b/d", "a0"));
  EXPECT_THAT(ListTree("start_after: 'marked/'"), ElementsAre("marked/x-y"));
  EXPECT_THAT(ListTree("limit: 3"), ElementsAre("a-1", "a-2", "a/b/c"));
}

TEST_F(TreeListingTest, DelimiterLeavesOneEntryOfEachGroup) {
  EXPECT_THAT(ListTree("prefix: 'a'", "-"), ElementsAre("a-1", "a/b/c", "a/b/d", "a0"));
  EXPECT_THAT(ListTree("prefix: 'a'", "/"), ElementsAre("a-1", "a-2", "a", "a0"));
  EXPECT_THAT(ListTree("prefix: 'a' start_after: 'a/b'", "/"), ElementsAre("a0"));
  EXPECT_THAT(ListTree("prefix: 'a' start_after: 'a-2'", "/b"), ElementsAre("a/b", "a0"));
}

}  // namespace
}  // namespace rackfs::metadata
