#include "metadata/changes/mirror_support.h"

#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class MirrorSupportTest : public StateFixture {
 protected:
  void SetUp() override {
    ApplyText("cluster {raise_feature_level {feature_level: 5}}");
    ASSERT_OK(PutFile("/tree/file", 100));
  }
};

TEST_F(MirrorSupportTest, OnlyQueriesHaveTheLinkSequence) {
  const uint64_t link_sequence = GetFileInfo("/tree/file")->link_sequence();
  ASSERT_OK(Mutate("remove {path: '/tree/file'}"));

  EXPECT_EQ(Mutate("undelete {path: '/tree/file'}")->file().link_sequence(), 0U);
  EXPECT_GT(GetFileInfo("/tree/file")->link_sequence(), link_sequence);
}

TEST_F(MirrorSupportTest, RefusesTheMutationOfASupersededRun) {
  ASSERT_OK(Mutate(
      "update_file {file {path: '/tree'} set_attributes {key: 'mirror.state' value: '2 7 1f'}}"));
  const auto remove_file = [&](uint64_t run_id) {
    return Mutate(StrFormat("remove {path: '/tree/file'} mirror_run {directory_id: %d run_id: %d}",
                            GetFileInfo("/tree")->file_id(), run_id))
        .status();
  };

  EXPECT_EQ(GetReason(remove_file(0xf)), ErrorReason::kFileChanged);
  EXPECT_OK(remove_file(0x1f));
}

}  // namespace
}  // namespace rackfs::metadata
