#include "common/crc32c.h"
#include "metadata/state_fixture.h"

namespace rackfs::metadata {
namespace {

class ContentTest : public StateFixture {
 protected:
  // Returns each extent as "file_offset+length", with " hole" or " crc" where that applies.
  std::vector<std::string> DescribeExtents(const std::string& path) {
    std::vector<std::string> descriptions;
    GetState().VisitExtents(
        GetFileInfo(path).value().file_id(), 0, [&](uint64_t offset, const proto::Extent& extent) {
          descriptions.push_back(StrFormat("%d+%d%s%s", offset, extent.length(),
                                           extent.chunk_id() == 0 ? " hole" : "",
                                           extent.has_crc32c() ? " crc" : ""));
          return true;
        });
    return descriptions;
  }

  absl::StatusOr<proto::MutationResponse> CommitBytes(const std::string& text, ChunkId chunk_id,
                                                      uint64_t offset, std::string_view bytes) {
    auto request = ParseText<proto::MutationRequest>(StrFormat("commit {%s}", text));
    AddExtent(*request.mutable_commit(), chunk_id, offset, bytes.size(), ComputeCrc32c(bytes));
    return Mutate(std::move(request));
  }
};

TEST_F(ContentTest, ContiguousAppendsMergeAndComposeTheirCrc) {
  const ChunkId chunk_id = AllocateChunk();
  ASSERT_OK(CommitBytes("create {path: '/f'}", chunk_id, 0, "hello "));
  ASSERT_OK_AND_ASSIGN(const auto appended,
                       CommitBytes("file {path: '/f'} record_append {}", chunk_id, 6, "world"));
  EXPECT_EQ(appended.offset(), 6U);
  ASSERT_OK_AND_ASSIGN(const auto lookup, LookUpFileId(appended.file().file_id()));
  ASSERT_EQ(lookup.extents_size(), 1);
  EXPECT_EQ(lookup.extents(0).extent().crc32c(), ComputeCrc32c("hello world"));
}

TEST_F(ContentTest, AppendRequiresExpectedSizeAndVersion) {
  ASSERT_OK_AND_ASSIGN(const proto::FileInfo file, PutFile("/f", 10));
  const std::string append = StrFormat(
      "file {path: '/f'} append {expected_size: 10 expected_version: %d}", file.version());
  ASSERT_OK_AND_ASSIGN(const auto appended, CommitData(append, 5));
  EXPECT_EQ(appended.file().rewrite_version(), file.rewrite_version());
  EXPECT_THAT(CommitData(append, 5), HasReason(ErrorReason::kFileChanged));
  ASSERT_OK(PutFile("/f", 10));
  EXPECT_THAT(CommitData(append, 5), HasReason(ErrorReason::kFileChanged));
}

TEST_F(ContentTest, TruncationChangesSizeAndAttributesAtomically) {
  ApplyText("cluster {raise_feature_level {feature_level: 4}}");
  ASSERT_OK(PutFile("/f", 10));
  const auto truncate_file = [&](uint64_t size, const std::string& value) {
    return Mutate(
        StrFormat("truncate {file {path: '/f'} size: %d set_attributes {key: 'mode' value: '%s'} "
                  "modification_time_unix_ns: 7}",
                  size, value));
  };
  EXPECT_FALSE(truncate_file(kMaxFileBytes + 1, "755").ok());
  EXPECT_FALSE(truncate_file(3, std::string(kMaxAttributeBytes + 1, 'x')).ok());
  ASSERT_OK_AND_ASSIGN(const proto::FileInfo unchanged, GetFileInfo("/f"));
  EXPECT_EQ(unchanged.size(), 10U);
  EXPECT_THAT(unchanged.attributes(), IsEmpty());

  ASSERT_OK_AND_ASSIGN(const auto response, truncate_file(3, "755"));
  EXPECT_EQ(response.file().size(), 3U);
  EXPECT_EQ(response.file().modification_time_unix_ns(), 7);
  ASSERT_EQ(response.file().attributes_size(), 1);
  EXPECT_EQ(response.file().attributes(0).value(), "755");
}

TEST_F(ContentTest, RefusedCommitDoesNotAdvanceItsChunk) {
  const ChunkId chunk_id = AllocateChunk();
  EXPECT_THAT(CommitBytes("create {path: '/missing/f'}", chunk_id, 0, "data"),
              HasCode(StatusCode::kNotFound));
  EXPECT_EQ(GetState().GetClusterState().GetChunks().FindChunk(chunk_id)->length, 0U);
}

TEST_F(ContentTest, WriteAtOffsetSplitsExtentsAndLeavesHoles) {
  ASSERT_OK_AND_ASSIGN(const proto::FileInfo file, PutFile("/f", 10));
  ASSERT_OK_AND_ASSIGN(const auto written, CommitData("file {path: '/f'} write_at {offset: 3}", 2));
  EXPECT_NE(written.file().rewrite_version(), file.rewrite_version());
  ASSERT_OK(CommitData("file {path: '/f'} write_at {offset: 20}", 4));
  EXPECT_THAT(DescribeExtents("/f"),
              ElementsAre("0+3", "3+2 crc", "5+5", "10+10 hole", "20+4 crc"));

  ASSERT_OK(Mutate("truncate {file {path: '/f'} size: 12}"));
  ASSERT_OK(Mutate("truncate {file {path: '/f'} size: 10000000000}"));
  EXPECT_THAT(DescribeExtents("/f"), ElementsAre("0+3", "3+2 crc", "5+5", "10+9999999990 hole"));
  EXPECT_EQ(GetChunkCount(), 2U);
}

TEST_F(ContentTest, RefusesSizesBeyondTheLimit) {
  ASSERT_OK(PutFile("/f", 10));
  for (const uint64_t offset : {kMaxFileBytes, ~uint64_t{0}}) {
    EXPECT_THAT(CommitData(StrFormat("file {path: '/f'} write_at {offset: %d}", offset), 1),
                HasCode(StatusCode::kInvalidArgument));
  }
  ASSERT_OK(Mutate(StrFormat("truncate {file {path: '/f'} size: %d}", kMaxFileBytes)));
  EXPECT_THAT(Mutate("concatenate {sources {file {path: '/f'}} sources {file {path: '/f'}} "
                     "target {path: '/g'}}"),
              HasCode(StatusCode::kInvalidArgument));

  absl::Status status;
  for (int index = 0; status.ok(); ++index) {
    status = Mutate(StrFormat("create_snapshot {source: '/f' destination: '/%d'}", index)).status();
  }
  EXPECT_THAT(status, HasReason(ErrorReason::kQuotaExceeded));
  EXPECT_EQ(GetFileInfo("/").value().size(), uint64_t{kMaxTeamBytes});
}

class TeamLimitTest : public ContentTest {
 protected:
  // Fills the team to its limit, and then adds a part to a prepared file.
  absl::Status ApplyStepAtTheLimit(FeatureLevel level) {
    ApplyText(StrFormat("cluster {raise_feature_level {feature_level: %d}}", level));
    EXPECT_OK(PutFile("/f", 1));
    const FileId part_id = StageFile("/g", 1);
    EXPECT_OK(Mutate(StrFormat("truncate {file {path: '/f'} size: %d}", kMaxFileBytes)));
    EXPECT_OK(
        Mutate(StrFormat("truncate {file {file_id: %d} size: %d}", part_id, kMaxFileBytes - 1)));
    const proto::FileInfo prepared =
        Mutate("concatenate {sources {file {path: '/f'} length: 1} target {path: '/g'} step {}}")
            .value()
            .file();
    int index = 0;
    while (Mutate(StrFormat("create_snapshot {source: '/f' destination: '/%d'}", index)).ok()) {
      ++index;
    }
    return Mutate(StrFormat("concatenate {sources {file {file_id: %d}} discarded_file_ids: %d "
                            "target {path: '/g'} step {prepared_file_id: %d start_version: %d}}",
                            part_id, part_id, prepared.file_id(), prepared.version()))
        .status();
  }
};

TEST_F(TeamLimitTest, ConcatenationStepBeyondTheLimitIsRefused) {
  EXPECT_THAT(ApplyStepAtTheLimit(kFeatureLevel5), HasReason(ErrorReason::kQuotaExceeded));
}

TEST_F(TeamLimitTest, StateBeyondTheLimitLoadsAtLevel4) {
  ASSERT_OK(ApplyStepAtTheLimit(kFeatureLevel4));
  EXPECT_OK(LoadRecords(GetRecords(), GetState()));
}

TEST_F(ContentTest, LookupIsCutToRangeAndPaged) {
  ASSERT_OK(CommitData("create {path: '/f'}", 10, 3000));
  ASSERT_OK_AND_ASSIGN(const auto lookup,
                       Query("lookup_extents {file {path: '/f'} offset: 12345 length: 20000}"));
  EXPECT_EQ(lookup.extents_size(), kMaxLookupExtents);
  EXPECT_TRUE(lookup.has_more());
  EXPECT_EQ(lookup.extents(0).file_offset(), 12345U);
  EXPECT_EQ(lookup.extents(0).extent().chunk_offset(), 1234U * 11 + 5);
  EXPECT_THAT(Query("lookup_extents {file {path: '/f'} offset: 30000 length: 1}").value().extents(),
              IsEmpty());
}

TEST_F(ContentTest, ConcatenationRejoinsRangesAndOutlivesItsSource) {
  ASSERT_OK(PutFile("/f", 10));
  EXPECT_THAT(Mutate("concatenate {sources {file {path: '/f'} length: 11} target {path: '/g'}}"),
              HasCode(StatusCode::kOutOfRange));
  ASSERT_OK(
      Mutate("concatenate {sources {file {path: '/f'} length: 4} sources {file {path: '/f'} "
             "offset: 4} sources {file {path: '/f'}} target {path: '/g'}}"));
  ASSERT_OK(Mutate("remove {path: '/f' purge: true}"));
  EXPECT_THAT(DescribeExtents("/g"), ElementsAre("0+10", "10+10 crc"));
  EXPECT_EQ(GetChunkCount(), 1U);
}

TEST_F(ContentTest, FinalConcatenationStepRequiresUnchangedRanges) {
  ApplyText("cluster {raise_feature_level {feature_level: 3}}");
  for (const char* path : {"/grown", "/rewritten"}) ASSERT_OK(PutFile(path, 10));
  ASSERT_OK_AND_ASSIGN(
      const proto::MutationResponse first_step,
      Mutate("concatenate {sources {file {path: '/grown'}} target {path: '/g'} step {}}"));
  const auto apply_final_step = [&](std::string_view source) {
    return Mutate(
        StrFormat("concatenate {sources {%s} target {path: '/g' overwrite: true} "
                  "step {prepared_file_id: %d start_version: %d is_final: true}}",
                  source, first_step.file().file_id(), first_step.file().version()));
  };
  ASSERT_OK(CommitData("file {path: '/grown'} record_append {}", 1));
  ASSERT_OK(CommitData("file {path: '/rewritten'} write_at {}", 1));
  ASSERT_OK(LoadRecords(GetRecords(), GetState()));

  EXPECT_THAT(apply_final_step("file {path: '/rewritten'}"), HasReason(ErrorReason::kFileChanged));
  EXPECT_THAT(apply_final_step("file {path: '/grown'}"), HasReason(ErrorReason::kFileChanged));
  EXPECT_THAT(GetFileInfo("/g"), HasCode(StatusCode::kNotFound));
  ASSERT_OK(apply_final_step("file {path: '/grown'} length: 10"));
  EXPECT_THAT(DescribeExtents("/g"), ElementsAre("0+10 crc"));
  EXPECT_THAT(apply_final_step("file {path: '/grown'} length: 10"),
              HasReason(ErrorReason::kFileChanged));
}

TEST_F(ContentTest, CompactionKeepsVersionsAndRequiresSameExtentsAndCrc) {
  const ChunkId old_chunk_id = AllocateChunk();
  ASSERT_OK(CommitBytes("create {path: '/f'}", old_chunk_id, 0, "ab"));
  ASSERT_OK(CommitBytes("file {path: '/f'} record_append {}", old_chunk_id, 5, "cd"));
  ASSERT_OK(Mutate(StrFormat("release_chunks {chunk_ids: %d}", old_chunk_id)));
  ASSERT_OK_AND_ASSIGN(proto::FileInfo expected, GetFileInfo("/f"));
  AdvanceTime(5);

  const std::string compact = StrFormat(
      "file {path: '/f'} compact {expected_extents {chunk_id: %d length: 2} "
      "expected_extents {chunk_id: %d chunk_offset: 5 length: 2}}",
      old_chunk_id, old_chunk_id);
  const ChunkId chunk_id = AllocateChunk();
  EXPECT_THAT(CommitBytes(compact, chunk_id, 0, "abcX"), HasCode(StatusCode::kDataLoss));
  EXPECT_THAT(CommitBytes(compact, chunk_id, 0, "abcde"), HasReason(ErrorReason::kFileChanged));
  ASSERT_OK(CommitBytes(compact, chunk_id, 0, "abcd"));
  EXPECT_THAT(CommitBytes(compact, chunk_id, 4, "abcd"), HasReason(ErrorReason::kFileChanged));
  expected.set_extent_count(1);
  EXPECT_EQ(GetFileInfo("/f").value().DebugString(), expected.DebugString());
  EXPECT_EQ(GetChunkCount(), 1U);
}

TEST_F(ContentTest, ScanVisitsEveryFileOnceInBoundedSteps) {
  PutFiles("/d", 10);
  ASSERT_OK(Mutate("remove {path: '/d/f00003'}"));
  ASSERT_OK(Mutate("remove {path: '/d/f00004' purge: true}"));
  std::set<FileId> file_ids;
  int step_count = 0;
  for (uint64_t cursor = 0; step_count == 0 || cursor != 0; ++step_count) {
    cursor = GetState().ScanFiles(cursor, 3, [&](const proto::FileInfo& file) {
      EXPECT_TRUE(file_ids.insert(file.file_id()).second);
    });
  }
  EXPECT_EQ(file_ids.size(), 9U);
  EXPECT_EQ(step_count, 4);
}

TEST_F(ContentTest, AttributesAreSortedAndLimited) {
  ASSERT_OK(
      CommitData("create {path: '/f' attributes {key: 'z'} attributes {key: 'm'} "
                 "modification_time_unix_ns: 7}",
                 1));
  ASSERT_OK_AND_ASSIGN(const auto updated,
                       Mutate("update_file {file {path: '/f'} set_attributes {key: 'a' value: 'v'} "
                              "removed_attribute_keys: 'm'}"));
  ASSERT_EQ(updated.file().attributes_size(), 2);
  EXPECT_EQ(updated.file().attributes(0).value(), "v");
  EXPECT_EQ(updated.file().attributes(1).key(), "z");
  EXPECT_EQ(updated.file().modification_time_unix_ns(), 7);
  EXPECT_THAT(Mutate(StrFormat("update_file {file {path: '/f'} set_attributes {key: '%s'}}",
                               std::string(kMaxAttributeBytes, 'k'))),
              HasCode(StatusCode::kInvalidArgument));
}

TEST_F(ContentTest, RetentionLockBindsTheAdministratorUntilItsDate) {
  ASSERT_OK(PutFile("/d/e/f", 10));
  ASSERT_OK(PutFile("/other", 10));
  ASSERT_OK(Mutate("update_file {file {path: '/d/e/f'} retain_until_unix_ms: 4000}"));
  ASSERT_OK(Mutate("update_file {file {path: '/d/e/f'} retain_until_unix_ms: 5000}"));
  AdvanceTime(4999 - GetTimeUnixMs());
  for (const char* request :
       {"remove {path: '/d/e/f'}", "remove {path: '/d' recursive: true purge: true}",
        "rename {source: '/d/e/f' destination: '/x'}", "rename {source: '/d' destination: '/x'}",
        "rename {source: '/other' destination: '/d/e/f' overwrite: true}",
        "truncate {file {path: '/d/e/f'}}", "commit {create {path: '/d/e/f' overwrite: true}}",
        "concatenate {target {path: '/d/e/f' overwrite: true}}",
        "update_file {file {path: '/d/e/f'} retain_until_unix_ms: 4500}",
        "update_file {file {path: '/d/e/f'} modification_time_unix_ns: 1}"}) {
    EXPECT_THAT(Mutate(request), HasReason(ErrorReason::kRetentionLocked)) << request;
  }
  for (const char* placement : {"record_append {}", "write_at {}", "compact {}"}) {
    EXPECT_THAT(CommitData(StrFormat("file {path: '/d/e/f'} %s", placement), 10),
                HasReason(ErrorReason::kRetentionLocked));
  }

  ASSERT_OK(Mutate("create_snapshot {source: '/d' destination: '/copy'}"));
  EXPECT_OK(Mutate("remove {path: '/copy/e/f'}"));
  AdvanceTime(1);
  EXPECT_OK(Mutate("remove {path: '/d' recursive: true}"));
}

}  // namespace
}  // namespace rackfs::metadata
