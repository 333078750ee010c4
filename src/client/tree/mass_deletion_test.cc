#include "client/tree/mass_deletion.h"

#include "common/testing.h"

namespace rackfs {
namespace {

bool IsRefused(SourceRecord record, bool has_source_files, uint64_t displaced_file_count) {
  return absl::IsFailedPrecondition(CheckMassDeletion(
      {"/source", "/destination", record, has_source_files, 10, displaced_file_count}));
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

}  // namespace
}  // namespace rackfs
