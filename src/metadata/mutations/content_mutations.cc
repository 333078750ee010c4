// The operations of Mutation that change the extents or the properties of a file.
#include <algorithm>
#include <set>

#include "common/crc32c.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/mutation.h"
#include "metadata/mutations/request_checks.h"
#include "protocol/mutation_size.h"

namespace rackfs::metadata {
namespace {

absl::Status CheckFileRange(uint64_t offset, uint64_t length) {
  if (offset <= kMaxFileBytes && length <= kMaxFileBytes - offset) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("the file would exceed the size limit of %d bytes: offset=%d length=%d",
                      kMaxFileBytes, offset, length));
}

absl::Status CheckSegmentCount(size_t segment_count) {
  if (segment_count <= kMaxFileSegments) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrFormat("the file would have too many extents: the limit is %d segments of up to %d",
                      kMaxFileSegments, kMaxSegmentExtents));
}

Usage MakeFileUsage(uint64_t size) {
  return {.byte_count = static_cast<int64_t>(size), .file_count = 1};
}

StagingCharge GetGrowthCharge(const Inode& file, uint64_t new_size) {
  return GetStagingCharge(
      file.GetDetachment() ? file.GetDetachment()->staging_role : StagingRole::kFile,
      {.byte_count = static_cast<int64_t>(new_size) - file.GetUsage().byte_count});
}

// Returns nullopt if the CRC of an extent is unknown.
std::optional<uint32_t> ComposeCrc32c(std::span<const Extent> extents) {
  uint32_t crc32c = 0;
  for (const Extent& extent : extents) {
    const std::optional<uint32_t> part =
        extent.IsHole() ? ComputeZerosCrc32c(extent.GetLength()) : extent.GetCrc32c();
    if (!part) return std::nullopt;
    crc32c = CombineCrc32c(crc32c, *part, extent.GetLength());
  }
  return crc32c;
}

bool IsSameRange(const Extent& extent, const proto::Extent& expected) {
  return extent.GetChunkId() == expected.chunk_id() &&
         extent.GetChunkOffset() == expected.chunk_offset() &&
         extent.GetLength() == expected.length();
}

// Checks the extents of a compaction whose copy was sealed and encoded before its commit.
absl::Status ValidateSealedExtents(const ClusterState& cluster, const proto::Commit& commit) {
  RETURN_IF_ERROR(cluster.CheckNotFrozen());
  for (const proto::Extent& extent : commit.extents()) {
    const ChunkRecord* chunk = cluster.GetChunks().FindChunk(extent.chunk_id());
    if (chunk == nullptr || !chunk->is_sealed || chunk->referenced_bytes == 0 ||
        extent.length() == 0 || !extent.has_crc32c() || extent.length() > chunk->length ||
        extent.chunk_offset() > chunk->length - extent.length()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "extent is empty, has no CRC or lies outside the sealed, referenced chunks: "
          "chunk_id=%016x chunk_offset=%d length=%d",
          extent.chunk_id(), extent.chunk_offset(), extent.length()));
    }
  }
  return absl::OkStatus();
}

absl::Status MakeStalePathError(FileId file_id) {
  return MakeFileChangedError(
      absl::StrFormat("a source was moved after its lookup: file_id=%d", file_id));
}

absl::StatusOr<proto::FileReference> GetSourceReference(const Tables& tables,
                                                        const proto::Concatenate::Source& source) {
  if (!source.has_resolved_path()) return source.file();
  proto::FileReference reference;
  reference.set_file_id(source.resolved_path().file_id());
  if (!FindLiveInode(tables, reference.file_id())) return MakeStalePathError(reference.file_id());
  return reference;
}

absl::Status CheckResolvedPath(const Tables& tables, const ResolvedFile& file,
                               const proto::Concatenate::ResolvedPath& path) {
  if (file.state != InodeState::kLinked) return MakeStalePathError(path.file_id());
  PathComponents components;
  InodeSlot slot = file.slot;
  for (; slot != kRootSlot && tables.inodes.GetFileId(slot) != path.directory_id();
       slot = tables.inodes[slot].parent) {
    components.push_back(tables.inodes[slot].GetName());
  }
  std::ranges::reverse(components);
  const bool has_directory =
      path.directory_id() == 0 || tables.inodes.GetFileId(slot) == path.directory_id();
  if (has_directory && ComputePathDigest(components) == path.digest()) return absl::OkStatus();
  return MakeStalePathError(path.file_id());
}

absl::StatusOr<InodeSlot> ResolvePreparedFile(const Tables& tables, TeamId caller,
                                              SessionId session_id, FileId file_id) {
  const absl::StatusOr<ResolvedFile> file = ResolveStagingFile(tables, caller, file_id);
  // Another session could apply a step a second time.
  if (file.ok() && tables.inodes[file->slot].GetDetachment()->session_id == session_id)
    return file->slot;
  // NotFound would tell the application that a source is missing.
  if (!file.ok() && !absl::IsNotFound(file.status())) return file.status();
  return MakeFileChangedError(absl::StrFormat(
      "the previous step of the concatenation has expired or was discarded: prepared_file_id=%d",
      file_id));
}

}  // namespace

absl::Status Mutation::AllocateChunks(const proto::AllocateChunks& request) {
  ASSIGN_OR_RETURN(const int64_t max_count,
                   tables_.teams.CountAllocatableChunks(
                       caller_, tables_.cluster.GetChunks().GetOverhead(caller_), request));
  return tables_.cluster.AllocateChunks(session_id_, caller_, request, max_count, response_);
}

absl::Status Mutation::Commit(const proto::Commit& request) {
  RETURN_IF_ERROR(CheckItemCount("extents", request.extents_size()));
  RETURN_IF_ERROR(CheckItemCount("chunks", request.chunks_size()));
  RETURN_IF_ERROR(CheckItemCount("full_chunk_ids", request.full_chunk_ids_size()));
  const bool uses_sealed_chunks = is_server_ && request.has_compact() && request.chunks().empty() &&
                                  tables_.cluster.HasFeatureLevel(kFeatureLevel5);
  RETURN_IF_ERROR(uses_sealed_chunks ? ValidateSealedExtents(tables_.cluster, request)
                                     : tables_.cluster.ValidateCommit(session_id_, request));
  absl::InlinedVector<Extent, 4> extents;
  for (const proto::Extent& extent : request.extents()) extents.emplace_back(extent);

  if (request.has_create()) {
    RETURN_IF_ERROR(CommitToNewFile(request.create(), extents));
  } else if (extents.empty() || request.placement_case() == proto::Commit::PLACEMENT_NOT_SET) {
    return absl::InvalidArgumentError("a commit to an existing file needs extents and a placement");
  } else if (request.has_compact()) {
    RETURN_IF_ERROR(CompactFile(request, extents));
  } else {
    RETURN_IF_ERROR(CommitToFile(request, extents));
  }
  tables_.cluster.ApplyCommit(session_id_, request);
  return absl::OkStatus();
}

absl::Status Mutation::CommitToNewFile(const proto::PublishOptions& options,
                                       std::span<const Extent> extents) {
  ASSIGN_OR_RETURN(const Publication publication, PlanPublication(options));
  RETURN_IF_ERROR(CheckQuota(publication.destination, MakeFileUsage(GetTotalLength(extents))));
  ExtentList list;
  tables_.extents.SetOwner(publication.destination.path.team_id);
  tables_.extents.WriteExtents(list, 0, extents);
  PublishFile(tree_.CreateFile(std::move(list)), publication);
  return absl::OkStatus();
}

absl::Status Mutation::CommitToFile(const proto::Commit& request, std::span<const Extent> extents) {
  ASSIGN_OR_RETURN(const ResolvedFile file, ResolveUnlockedFile(request.file()));
  const FileContent& content = tables_.inodes[file.slot].GetFile();
  const uint64_t size = content.extents.GetSize();
  if (const proto::Commit::Append& append = request.append();
      request.has_append() &&
      (append.expected_size() != size || append.expected_version() != content.version)) {
    return MakeFileChangedError(absl::StrFormat(
        "%s has changed: expected_size=%d actual_size=%d expected_version=%d actual_version=%d",
        DescribeFile(request.file()), append.expected_size(), size, append.expected_version(),
        content.version));
  }
  const uint64_t offset = request.has_write_at() ? request.write_at().offset() : size;
  const uint64_t length = GetTotalLength(extents);
  RETURN_IF_ERROR(CheckFileRange(offset, length));
  if (request.write_at().expects_no_data()) {
    RETURN_IF_ERROR(CheckNoData(file.slot, offset, length));
  }
  RETURN_IF_ERROR(CheckGrowth(file, offset + length, extents.size()));

  tree_.ModifyContent(file.slot, /*is_rewrite=*/offset < size, [&](ExtentList& list) {
    tables_.extents.WriteExtents(list, offset, extents);
  });
  response_.set_offset(offset);
  SetContentResult(file);
  return absl::OkStatus();
}

absl::Status Mutation::CompactFile(const proto::Commit& request, std::span<const Extent> extents) {
  const proto::Commit::Compact& compact = request.compact();
  RETURN_IF_ERROR(CheckAdministrator(caller_, "compaction"));
  RETURN_IF_ERROR(CheckItemCount("expected_extents", compact.expected_extents_size()));
  ASSIGN_OR_RETURN(const ResolvedFile file,
                   ResolveFile(tables_, caller_, request.file(), proto::ACCESS_LEVEL_READ));
  // Equal CRCs do not prove that the administrator's bytes are a copy, but the leader made its own.
  if (IsLocked(file.slot) && !(is_server_ && tables_.cluster.HasFeatureLevel(kFeatureLevel3))) {
    return MakeLockedError(file.slot, DescribeFile(request.file()));
  }

  const uint64_t length = GetTotalLength(extents);
  std::vector<Extent> old_extents;
  tables_.extents.VisitExtents(tables_.inodes[file.slot].GetFile().extents, compact.offset(),
                               length, [&](uint64_t, const Extent& extent) {
                                 old_extents.push_back(extent);
                                 return std::ssize(old_extents) <= compact.expected_extents_size();
                               });
  if (GetTotalLength(old_extents) != length ||
      !std::ranges::equal(old_extents, compact.expected_extents(), IsSameRange)) {
    return MakeFileChangedError(
        absl::StrFormat("%s does not have the expected extents: offset=%d length=%d",
                        DescribeFile(request.file()), compact.offset(), length));
  }
  if (const auto crc32c = ComposeCrc32c(old_extents); crc32c && crc32c != ComposeCrc32c(extents)) {
    return absl::DataLossError(absl::StrFormat(
        "the compacted copy of %s has a different CRC32C: offset=%d length=%d expected_crc32c=%08x",
        DescribeFile(request.file()), compact.offset(), length, *crc32c));
  }
  if (extents.size() >= old_extents.size()) RETURN_IF_ERROR(CheckGrowth(file, 0, extents.size()));

  for (const Extent& extent : old_extents) {
    if (!extent.IsHole()) tables_.cluster.HoldChunkForBackup(extent.GetChunkId());
  }
  if (tables_.cluster.HasFeatureLevel(kFeatureLevel5)) {
    for (const Extent& extent : extents) {
      tables_.cluster.SetChunkOwner(extent.GetChunkId(), file.team_id);
    }
  }
  tree_.ChangeExtents(file.slot, [&](ExtentList& list) {
    tables_.extents.WriteExtents(list, compact.offset(), extents);
  });
  response_.set_offset(compact.offset());
  SetResultFile(file.slot);
  return absl::OkStatus();
}

absl::Status Mutation::CheckGrowth(const ResolvedFile& file, uint64_t end_offset,
                                   size_t extent_count) const {
  const ExtentList& list = tables_.inodes[file.slot].GetFile().extents;
  RETURN_IF_ERROR(
      CheckSegmentCount(list.segments.GetCount() + extent_count / kMaxSegmentExtents + 2));
  if (end_offset <= list.GetSize()) return absl::OkStatus();
  const StagingCharge growth = GetGrowthCharge(tables_.inodes[file.slot], end_offset);
  return tables_.teams.CheckQuota(file.team_id, growth.active, growth.trashed);
}

absl::Status Mutation::CheckNoData(InodeSlot slot, uint64_t offset, uint64_t length) const {
  const ExtentList& list = tables_.inodes[slot].GetFile().extents;
  bool is_expected = offset <= list.GetSize();
  int hole_count = 0;
  tables_.extents.VisitExtents(list, offset, length, [&](uint64_t, const Extent& extent) {
    is_expected = extent.IsHole() && ++hole_count <= kMaxRequestItems;
    return is_expected;
  });
  if (is_expected) return absl::OkStatus();
  return MakeFileChangedError(absl::StrFormat(
      "another writer has filled the range or truncated the file: offset=%d length=%d size=%d",
      offset, length, list.GetSize()));
}

void Mutation::SetContentResult(const ResolvedFile& file) {
  SetResultFile(file.slot);
  response_.set_is_content_change(file.state != InodeState::kStaged &&
                                  tables_.cluster.HasFeatureLevel(kFeatureLevel2));
}

absl::Status Mutation::Truncate(const proto::Truncate& request) {
  ASSIGN_OR_RETURN(const ResolvedFile file, ResolveUnlockedFile(request.file()));
  RETURN_IF_ERROR(CheckFileRange(0, request.size()));
  const uint64_t size = tables_.inodes[file.slot].GetFile().extents.GetSize();
  if (request.size() > size) RETURN_IF_ERROR(CheckGrowth(file, request.size(), 1));
  EncodedAttributes attributes;
  if (!request.set_attributes().empty()) {
    ASSIGN_OR_RETURN(attributes,
                     EncodeAttributes(tables_, request.set_attributes(),
                                      tables_.inodes[file.slot].extras.GetAttributes()));
  }

  if (request.size() != size) {
    tree_.ModifyContent(file.slot, /*is_rewrite=*/request.size() < size, [&](ExtentList& list) {
      tables_.extents.ResizeList(list, request.size());
    });
  }
  if (!attributes.empty()) tree_.SetAttributes(file.slot, attributes);
  if (request.has_modification_time_unix_ns()) {
    tree_.ModifyInode(file.slot).modification_time_unix_ns = request.modification_time_unix_ns();
  }
  SetContentResult(file);
  return absl::OkStatus();
}

absl::Status Mutation::AppendStagingFile(const proto::AppendStagingFile& request) {
  proto::FileReference reference;
  reference.set_file_id(request.file_id());
  ASSIGN_OR_RETURN(const ResolvedFile file, ResolveUnlockedFile(reference));
  if (file.state != InodeState::kLinked) {
    return absl::InvalidArgumentError("file_id must not be a staging file");
  }
  proto::Concatenate concatenation;
  for (const auto& [file_id, version] :
       {std::pair(request.file_id(), request.expected_version()),
        std::pair(request.staging_file_id(), request.expected_staging_version())}) {
    proto::Concatenate::Source& source = *concatenation.add_sources();
    source.mutable_file()->set_file_id(file_id);
    source.set_expected_version(version);
  }
  ASSIGN_OR_RETURN(const ResolvedFile staging_file,
                   ResolveStagingFile(tables_, caller_, request.staging_file_id()));
  ASSIGN_OR_RETURN(const ConcatenationPlan plan, PlanConcatenation(concatenation, ExtentList()));
  const StagingCharge staged = SumStagingCharges({staging_file.slot}, file.team_id);
  RETURN_IF_ERROR(tables_.teams.CheckQuota(
      file.team_id, GetGrowthCharge(tables_.inodes[file.slot], plan.size).active - staged.active,
      -staged.trashed));
  ASSIGN_OR_RETURN(EncodedAttributes attributes,
                   EncodeAttributes(tables_, request.set_attributes(),
                                    tables_.inodes[file.slot].extras.GetAttributes(),
                                    request.removed_attribute_keys()));

  ReplaceContent(file.slot, plan, /*is_rewrite=*/false);
  tree_.ReleaseInode(staging_file.slot);
  tree_.SetAttributes(file.slot, attributes);
  tree_.ModifyInode(file.slot).modification_time_unix_ns = request.modification_time_unix_ns();
  SetContentResult(file);
  return absl::OkStatus();
}

absl::Status Mutation::Concatenate(const proto::Concatenate& request) {
  std::optional<InodeSlot> prepared_slot;
  if (const FileId file_id = request.step().prepared_file_id(); file_id != 0) {
    ASSIGN_OR_RETURN(prepared_slot, ResolvePreparedFile(tables_, caller_, session_id_, file_id));
  }
  const ExtentList empty_list;
  ASSIGN_OR_RETURN(
      const ConcatenationPlan plan,
      PlanConcatenation(
          request, prepared_slot ? tables_.inodes[*prepared_slot].GetFile().extents : empty_list));
  ASSIGN_OR_RETURN(std::vector<InodeSlot> discarded_slots,
                   ResolveDiscardedFiles(request.discarded_file_ids()));
  if (request.has_step() && !request.step().is_final()) {
    return prepared_slot
               ? ExtendPreparedFile(request, plan, *prepared_slot, std::move(discarded_slots))
               : StageConcatenation(request, plan);
  }
  if (prepared_slot && !std::ranges::binary_search(discarded_slots, *prepared_slot)) {
    discarded_slots.insert(std::ranges::lower_bound(discarded_slots, *prepared_slot),
                           *prepared_slot);
  }
  // Discarded parts offset the new file, so completing an upload needs no quota beyond them.
  if (request.has_target()) {
    ASSIGN_OR_RETURN(const Publication publication, PlanPublication(request.target()));
    const Destination& destination = publication.destination;
    const StagingCharge discarded = SumStagingCharges(discarded_slots, destination.path.team_id);
    RETURN_IF_ERROR(
        CheckQuota(destination, MakeFileUsage(plan.size) - discarded.active, discarded.trashed));
    tables_.extents.SetOwner(destination.path.team_id);
    PublishFile(tree_.CreateFile(tables_.extents.BuildList(plan)), publication);
  } else {
    ASSIGN_OR_RETURN(const ResolvedFile file,
                     ResolveStagingFile(tables_, caller_, request.staging_file_id()));
    if (std::ranges::binary_search(discarded_slots, file.slot)) {
      return absl::InvalidArgumentError("discarded_file_ids contains the destination");
    }
    const StagingCharge discarded = SumStagingCharges(discarded_slots, file.team_id);
    const StagingCharge growth = GetGrowthCharge(tables_.inodes[file.slot], plan.size);
    RETURN_IF_ERROR(tables_.teams.CheckQuota(file.team_id, growth.active - discarded.active,
                                             growth.trashed - discarded.trashed));
    ReplaceContent(file.slot, plan);
  }
  for (const InodeSlot slot : discarded_slots) tree_.ReleaseInode(slot);
  return absl::OkStatus();
}

absl::Status Mutation::ExtendPreparedFile(const proto::Concatenate& request,
                                          const ConcatenationPlan& plan, InodeSlot slot,
                                          std::vector<InodeSlot> part_slots) {
  std::set<FileId> source_ids;
  for (const auto& source : request.sources()) source_ids.insert(source.file().file_id());
  std::erase_if(part_slots, [&](InodeSlot part_slot) {
    return part_slot == slot || !source_ids.contains(tables_.inodes.GetFileId(part_slot));
  });
  const Detachment& staging = *tables_.inodes[slot].GetDetachment();
  if (staging.staging_role != StagingRole::kDuplicatePart) {
    return absl::InvalidArgumentError("prepared_file_id is not the result of a step");
  }
  const StagingCharge parts = SumStagingCharges(part_slots, staging.team_id);
  const StagingCharge growth = GetGrowthCharge(tables_.inodes[slot], plan.size);
  RETURN_IF_ERROR(
      tables_.teams.CheckQuota(staging.team_id, -parts.active, growth.trashed - parts.trashed));
  // The parts offset the quota, but remain until the final step.
  if (tables_.cluster.HasFeatureLevel(kFeatureLevel5)) {
    RETURN_IF_ERROR(tables_.teams.CheckTotalBytes(staging.team_id, growth.trashed.byte_count));
  }
  ReplaceContent(slot, plan);
  return absl::OkStatus();
}

void Mutation::ReplaceContent(InodeSlot slot, const ConcatenationPlan& plan, bool is_rewrite) {
  tree_.ModifyContent(slot, is_rewrite, [&](ExtentList& list) {
    ExtentList old_list = std::exchange(list, tables_.extents.BuildList(plan));
    tables_.extents.ClearList(old_list);
  });
  SetResultFile(slot);
}

absl::StatusOr<ConcatenationPlan> Mutation::PlanConcatenation(const proto::Concatenate& request,
                                                              const ExtentList& prepared) const {
  RETURN_IF_ERROR(CheckItemCount("sources", request.sources_size()));
  ConcatenationPlan plan;
  tables_.extents.PlanRange(prepared, 0, prepared.GetSize(), plan);
  const proto::Concatenate::Step& step = request.step();
  uint64_t source_bytes = 0;
  for (const proto::Concatenate::Source& source : request.sources()) {
    ASSIGN_OR_RETURN(const proto::FileReference reference, GetSourceReference(tables_, source));
    ASSIGN_OR_RETURN(const ResolvedFile file,
                     ResolveFile(tables_, caller_, reference, proto::ACCESS_LEVEL_READ));
    if (source.has_resolved_path()) {
      RETURN_IF_ERROR(CheckResolvedPath(tables_, file, source.resolved_path()));
    }
    const FileContent& content = tables_.inodes[file.slot].GetFile();
    if (source.has_expected_version() && source.expected_version() != content.version) {
      return MakeFileChangedError(
          absl::StrFormat("%s has changed: expected_version=%d actual_version=%d",
                          DescribeFile(reference), source.expected_version(), content.version));
    }
    if (tables_.cluster.HasFeatureLevel(kFeatureLevel3)) {
      RETURN_IF_ERROR(CheckSourceNotSymlink(tables_, file.slot, reference));
    }
    const uint64_t size = content.extents.GetSize();
    if (!source.cuts_range() &&
        (source.offset() > size || source.length() > size - source.offset())) {
      return absl::OutOfRangeError(
          absl::StrFormat("the range exceeds %s: offset=%d length=%d size=%d",
                          DescribeFile(reference), source.offset(), source.length(), size));
    }
    const uint64_t offset = std::min(source.offset(), size);
    const uint64_t length = std::min(source.has_length() ? source.length() : size, size - offset);
    if (step.is_final()) {
      // Without a rewrite, a range changes only by growing.
      source_bytes += length;
      if (tables_.inodes[file.slot].GetRewriteVersion() <= step.start_version() &&
          source_bytes <= plan.size)
        continue;
      return MakeFileChangedError(absl::StrFormat(
          "a source has changed between the steps of the concatenation: start_version=%d",
          step.start_version()));
    }
    RETURN_IF_ERROR(CheckFileRange(plan.size, length));
    tables_.extents.PlanRange(content.extents, offset, length, plan);
    RETURN_IF_ERROR(CheckSegmentCount(plan.segment_count));
    if (plan.copied_extent_count > kMaxCopiedExtents) {
      absl::Status error = absl::InvalidArgumentError(absl::StrFormat(
          "the concatenation would copy more than %d extents; split it into several requests",
          kMaxCopiedExtents));
      if (!tables_.cluster.HasFeatureLevel(kFeatureLevel3)) return error;
      // The steps need quota, and only the final one would check the target.
      if (request.has_target()) RETURN_IF_ERROR(PlanPublication(request.target()).status());
      return WithDetail(error, ErrorDetail::kMaxSourceCount, kMaxStepSourceCount);
    }
  }
  return plan;
}

absl::Status Mutation::UpdateFile(const proto::UpdateFile& request) {
  ASSIGN_OR_RETURN(const ResolvedFile file,
                   ResolveInode(tables_, caller_, request.file(), proto::ACCESS_LEVEL_WRITE));
  RETURN_IF_ERROR(CheckNotReadOnly(file.slot, file.team_id));
  const Inode& inode = tables_.inodes[file.slot];
  if (request.has_retain_until_unix_ms()) {
    if (inode.IsDirectory()) return MakeIsDirectoryError(DescribeFile(request.file()));
    if (file.state == InodeState::kStaged) {
      return absl::FailedPreconditionError("a staging file cannot have a retention lock");
    }
    if (file.state == InodeState::kTrashed) {
      return absl::FailedPreconditionError("a deleted file cannot have a retention lock");
    }
  }
  const bool only_extends_lock = request.set_attributes().empty() &&
                                 request.removed_attribute_keys().empty() &&
                                 !request.has_modification_time_unix_ns() &&
                                 request.retain_until_unix_ms() >= inode.GetRetainUntilUnixMs();
  if (!inode.IsDirectory() && IsLocked(file.slot) && !only_extends_lock) {
    return MakeLockedError(file.slot, DescribeFile(request.file()));
  }
  ASSIGN_OR_RETURN(EncodedAttributes attributes,
                   EncodeAttributes(tables_, request.set_attributes(), inode.extras.GetAttributes(),
                                    request.removed_attribute_keys()));
  if (inode.IsDirectory() && file.state == InodeState::kLinked) {
    RETURN_IF_ERROR(AdmitDirectoryUpdate(file.slot, request));
  }

  tree_.SetAttributes(file.slot, attributes);
  Inode& modified = tree_.ModifyInode(file.slot);
  if (request.has_modification_time_unix_ns()) {
    modified.modification_time_unix_ns = request.modification_time_unix_ns();
  }
  if (request.retain_until_unix_ms() > modified.GetRetainUntilUnixMs()) {
    tree_.ExtendRetention(file.slot, request.retain_until_unix_ms());
  }
  if (file.state == InodeState::kStaged) tree_.TouchStagingFile(file.slot);
  SetResultFile(file.slot);
  return absl::OkStatus();
}

}  // namespace rackfs::metadata
