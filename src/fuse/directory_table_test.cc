#include "fuse/directory_table.h"

#include <gtest/gtest.h>

#include "fuse/posix_mapping.h"

namespace rackfs {
namespace {

TEST(DirectoryTableTest, RenameChangesPathsOfDescendants) {
  DirectoryTable table("/team");
  table.AddLookup(2, {kRootInode, "a"});
  table.AddLookup(3, {2, "b"});
  table.MoveLink({kRootInode, "a"}, {kRootInode, "c"});
  EXPECT_EQ(table.GetPath({3, "file"}).value(), "/team/c/b/file");
}

TEST(DirectoryTableTest, ReplacedDirectoryDoesNotAliasItsSuccessor) {
  DirectoryTable table("/team");
  table.AddLookup(2, {kRootInode, "a"});
  table.AddLookup(3, {kRootInode, "a"});
  EXPECT_TRUE(absl::IsNotFound(table.GetPath(2).status()));
  table.ForgetLookups(2, 1);
  table.MoveLink({kRootInode, "a"}, {kRootInode, "b"});
  EXPECT_EQ(table.GetPath(3).value(), "/team/b");
}

TEST(DirectoryTableTest, KeepsDirectoryUntilAllLookupsAreForgotten) {
  DirectoryTable table("/team");
  table.AddLookup(2, {kRootInode, "a"});
  table.AddLookup(2, {kRootInode, "a"});
  table.ForgetLookups(2, 1);
  EXPECT_TRUE(table.GetPath(2).ok());
  table.ForgetLookups(2, 1);
  EXPECT_FALSE(table.GetPath(2).ok());
}

}  // namespace
}  // namespace rackfs
