#include "metadata/queries/storage_scan.h"

#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class StorageScanTest : public StateFixture {
 protected:
  StorageScanTest() {
    ApplyText("cluster {raise_feature_level {feature_level: 4}}");
    EXPECT_OK(Mutate("create_directory {path: '/cold'}"));
    EXPECT_OK(
        Mutate("set_storage_class {path: '/cold' "
               "rule {storage_class: STORAGE_CLASS_COLD min_age_seconds: 60}}"));
  }

  // Has a letter for each extent: standard, young or cold.
  std::string ScanUses() {
    std::string uses;
    for (StorageScanner scanner; !scanner.IsFinished();) {
      scanner.ScanStep(GetState().GetTables(), GetTimeUnixMs(), [&](ChunkId, const auto& use) {
        uses += use.is_due ? 'c' : (use.is_cold ? 'y' : 's');
      });
    }
    return uses;
  }
};

TEST_F(StorageScanTest, FileIsDueAfterTheAgeOfItsRule) {
  ASSERT_OK(PutFile("/cold/a/old", 1));
  ASSERT_OK(PutFile("/standard", 1));
  AdvanceTime(61'000);
  ASSERT_OK(PutFile("/cold/new", 1));
  EXPECT_EQ(ScanUses(), "csy");
  ASSERT_OK(Mutate("create_snapshot {source: '/cold/a/old' destination: '/copy'}"));
  EXPECT_EQ(ScanUses(), "csys");
}

TEST_F(StorageScanTest, OmitsTrashAndUploads) {
  ASSERT_OK(PutFile("/cold/a/b/file", 1));
  StageFile("/upload", 1);
  ASSERT_OK(Mutate("remove {path: '/cold/a' recursive: true}"));
  EXPECT_EQ(ScanUses(), "");
}

TEST_F(StorageScanTest, VisitsEachExtentOnceAcrossSteps) {
  ASSERT_OK(Mutate("open_or_create_file {path: '/file'}"));
  for (int index = 0; index < 12; ++index) {
    ASSERT_OK(CommitData("file {path: '/file'} record_append {}", 7, 200));
  }
  PutFiles("/cold", 1500);
  EXPECT_EQ(ScanUses(), std::string(2400, 's') + std::string(1500, 'y'));
}

}  // namespace
}  // namespace rackfs::metadata
