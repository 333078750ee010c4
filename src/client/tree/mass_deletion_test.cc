#include "client/tree/mass_deletion.h"

#include "common/testing.h"

namespace rackfs {
namespace {

bool IsRefused(SourceRecord record, bool has_source_files, uint64_t displaced_file_count) {
  return absl::IsFailedPrecondition(CheckMassDeletion(
      {"/source", "/destination", record, has_source_files ? 1U : 0U, 10, displaced_file_count,
       /*common_file_count=*/has_source_files ? 1U : 0U}));
}

TEST(MassDeletionTest, OtherSourceMayDisplaceHalfOfTheFiles) {
  EXPECT_FALSE(IsRefused(SourceRecord::kOtherSource, /*has_source_files=*/true, 5));
  EXPECT_TRUE(IsRefused(SourceRecord::kOtherSource, /*has_source_files=*/true, 6));
}

TEST(MassDeletionTest, SourceWithoutFilesNeedsARecord) {
  EXPECT_TRUE(IsRefused(SourceRecord::kNone, /*has_source_files=*/false, 10));
  EXPECT_FALSE(IsRefused(SourceRecord::kNone, /*has_source_files=*/true, 10));
  EXPECT_FALSE(IsRefused(SourceRecord::kSameSource, /*has_source_files=*/false, 10));
}

TEST(MassDeletionTest, SourceWithoutARecordNeedsATenthOfItsPathsInTheDestination) {
  const auto is_refused = [](uint64_t displaced_file_count, uint64_t common_file_count) {
    return !CheckMassDeletion({.source_file_count = 20,
                               .destination_file_count = displaced_file_count + common_file_count,
                               .displaced_file_count = displaced_file_count,
                               .common_file_count = common_file_count})
                .ok();
  };
  EXPECT_TRUE(is_refused(10, 1));
  EXPECT_FALSE(is_refused(10, 2));
  EXPECT_FALSE(is_refused(9, 0));
}

}  // namespace
}  // namespace rackfs
