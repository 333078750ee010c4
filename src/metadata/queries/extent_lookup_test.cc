#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

using ExtentLookupTest = StateFixture;

TEST_F(ExtentLookupTest, SearchForLostDataSkipsAvailableExtents) {
  constexpr int kExtentCount = 20 * kMaxSegmentExtents;
  ASSERT_OK(CommitData("create {path: '/file'}", 1, kExtentCount));
  const std::string query =
      "lookup_extents {file {path: '/file'} length: 1000000 skips_available_extents: true}";
  EXPECT_THAT(Query(query).value().extents(), IsEmpty());

  ASSERT_OK(CommitData("file {path: '/file'} record_append {}", 1));
  const ChunkId chunk_id =
      Query(StrFormat("lookup_extents {file {path: '/file'} offset: %d length: 1}", kExtentCount))
          .value()
          .extents(0)
          .extent()
          .chunk_id();
  for (int disk_id = 1; disk_id <= 3; ++disk_id) {
    EXPECT_THAT(Query(query).value().extents(), IsEmpty());
    ApplyText(StrFormat("cluster {mark_replicas {disk_id: %d missing_chunk_ids: %d}}", disk_id,
                        chunk_id));
  }

  ASSERT_OK_AND_ASSIGN(const proto::QueryResponse response, Query(query));
  ASSERT_FALSE(response.extents().empty());
  EXPECT_FALSE(response.has_more());
  EXPECT_EQ(response.extents().rbegin()->extent().chunk_id(), chunk_id);
}

}  // namespace
}  // namespace rackfs::metadata
