#include "fuse/node_table.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

constexpr uint64_t kRoot = NodeTable::kRootNodeId;

TEST(NodeTableTest, RenameChangesPathsOfDescendants) {
  NodeTable table("/team", 10);
  const uint64_t parent = table.AddLookup(20, {kRoot, "a"});
  const uint64_t child = table.AddLookup(30, {parent, "b"});
  table.MoveLink({kRoot, "a"}, {kRoot, "c"});
  EXPECT_EQ(table.GetPath({child, "file"}).value(), "/team/c/b/file");
  EXPECT_EQ(table.AddLookup(20, {kRoot, "c"}), parent);
}

TEST(NodeTableTest, FileRenamedByAnotherClientIsANewNode) {
  NodeTable table("/team", 10);
  const uint64_t source = table.AddLookup(20, {kRoot, "a"});
  const uint64_t destination = table.AddLookup(20, {kRoot, "b"});
  EXPECT_NE(source, destination);
  EXPECT_EQ(table.GetFileId(source), 20U);
  EXPECT_EQ(table.GetFileId(destination), 20U);
}

TEST(NodeTableTest, ReplacedDirectoryDoesNotAliasItsSuccessor) {
  NodeTable table("/team", 10);
  const uint64_t replaced = table.AddLookup(20, {kRoot, "a"});
  const uint64_t successor = table.AddLookup(30, {kRoot, "a"});
  EXPECT_TRUE(absl::IsNotFound(table.GetPath(replaced).status()));
  table.ForgetLookups(replaced, 1);
  table.MoveLink({kRoot, "a"}, {kRoot, "b"});
  EXPECT_EQ(table.GetPath(successor).value(), "/team/b");
}

TEST(NodeTableTest, KeepsNodeUntilAllLookupsAreForgotten) {
  NodeTable table("/team", 10);
  const uint64_t node_id = table.AddLookup(20, {kRoot, "a"});
  table.AddLookup(20, {kRoot, "a"});
  table.ForgetLookups(node_id, 1);
  EXPECT_TRUE(table.GetPath(node_id).ok());
  table.ForgetLookups(node_id, 1);
  EXPECT_FALSE(table.GetPath(node_id).ok());
}

}  // namespace
}  // namespace rackfs
