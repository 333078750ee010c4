// The operations of Mutation that create, publish and discard staging files.
#include <algorithm>

#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/mutation.h"

namespace rackfs::metadata {
namespace {

// Checks no access.
std::optional<InodeSlot> FindStagingFile(const Tables& tables, FileId file_id) {
  const std::optional<InodeSlot> slot = tables.inodes.FindInode(file_id);
  return slot && tables.inodes[*slot].state == InodeState::kStaged ? slot : std::nullopt;
}

// The replacement of a file adds no file. Its publication checks the quota if that has changed.
StagingRole GetStagingRole(const Tables& tables, const proto::CreateStagingFile& request,
                           const ResolvedPath& target) {
  if (request.is_part()) {
    return request.is_duplicate() ? StagingRole::kDuplicatePart : StagingRole::kPart;
  }
  return target.IsPresent() && tables.cluster.HasFeatureLevel(kFeatureLevel3) ? StagingRole::kPart
                                                                              : StagingRole::kFile;
}

}  // namespace

absl::Status Mutation::CreateStagingFile(const proto::CreateStagingFile& request) {
  if (request.key().size() > kMaxStagingKeyBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the staging key has %d bytes, the limit is %d", request.key().size(),
                        kMaxStagingKeyBytes));
  }
  ASSIGN_OR_RETURN(const Publication publication, PlanPublication(request.target()));
  const InodeIndexes& indexes = tables_.inodes.GetIndexes();
  const bool has_level_2 = tables_.cluster.HasFeatureLevel(kFeatureLevel2);
  if (const auto entry = indexes.keyed_staging.find({caller_, request.key()});
      entry != indexes.keyed_staging.end()) {
    // The writer of a finished part still needs its id, to pass the quota check or to discard it.
    if (request.is_part() && tables_.inodes[entry->second].extras.HasAttributes()) {
      SetResultFile(entry->second);
      return absl::OkStatus();
    }
    const InodeSlot slot = has_level_2 ? tree_.ReissueStagingFile(entry->second) : entry->second;
    Detachment staging = *tables_.inodes[slot].GetDetachment();
    staging.creator_key_id = key_id_;
    tree_.StageFile(slot, request.key(), std::move(staging));
    SetResultFile(slot);
    return absl::OkStatus();
  }

  if (request.key().empty()) RETURN_IF_ERROR(CheckSessionStagingCount());
  ASSIGN_OR_RETURN(EncodedAttributes attributes, EncodeAttributes(tables_, request.attributes()));
  const TeamId team_id = publication.destination.path.team_id;
  const StagingRole role = GetStagingRole(tables_, request, publication.destination.path);
  RETURN_IF_ERROR(role == StagingRole::kFile ? tables_.teams.CheckQuota(team_id, {.file_count = 1})
                                             : tables_.teams.CheckEntryCount(1));
  ASSIGN_OR_RETURN(const std::vector<InodeSlot> replaced_slots,
                   ResolveDiscardedFiles(request.replaced_file_ids()));

  for (const InodeSlot replaced_slot : replaced_slots) {
    tree_.SetStagingRole(replaced_slot, StagingRole::kDuplicatePart);
  }
  const InodeSlot slot = tree_.CreateFile();
  tree_.SetAttributes(slot, attributes);
  tree_.StageFile(slot, request.key(),
                  {.team_id = team_id,
                   .path = has_level_2 ? publication.destination.path.GetCanonicalPath() : "",
                   .creator_team_id = caller_,
                   .session_id = request.key().empty() ? session_id_ : 0,
                   .staging_role = role,
                   .creator_key_id = key_id_});
  SetResultFile(slot);
  return absl::OkStatus();
}

absl::Status Mutation::CheckSessionStagingCount() const {
  const auto& staging = tables_.inodes.GetIndexes().session_staging;
  const auto session = staging.find(session_id_);
  if (session == staging.end() || session->second.size() < kMaxSessionStagingFiles) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the session has reached its limit of %d staging files", kMaxSessionStagingFiles));
}

absl::Status Mutation::StageConcatenation(const proto::Concatenate& request,
                                          const ConcatenationPlan& plan) {
  Detachment staging{.creator_team_id = caller_,
                     .session_id = session_id_,
                     .staging_role = StagingRole::kDuplicatePart,
                     .creator_key_id = key_id_};
  if (request.has_target()) {
    ASSIGN_OR_RETURN(const ResolvedPath path, ResolvePath(tables_, caller_, request.target().path(),
                                                          proto::ACCESS_LEVEL_WRITE));
    staging.team_id = path.team_id;
    staging.path = path.GetCanonicalPath();
  } else {
    ASSIGN_OR_RETURN(const ResolvedFile file,
                     ResolveStagingFile(tables_, caller_, request.staging_file_id()));
    staging.team_id = file.team_id;
    staging.path = tables_.inodes[file.slot].GetDetachment()->path;
  }
  RETURN_IF_ERROR(CheckSessionStagingCount());
  const StagingCharge charge =
      GetStagingCharge(staging.staging_role, {.byte_count = static_cast<int64_t>(plan.size)});
  RETURN_IF_ERROR(tables_.teams.CheckEntryCount(1));
  RETURN_IF_ERROR(tables_.teams.CheckQuota(staging.team_id, charge.active, charge.trashed));
  tables_.extents.SetOwner(staging.team_id);
  const InodeSlot slot = tree_.CreateFile(tables_.extents.BuildList(plan));
  tree_.StageFile(slot, /*key=*/"", std::move(staging));
  SetResultFile(slot);
  return absl::OkStatus();
}

absl::Status Mutation::PublishStagingFile(const proto::PublishStagingFile& request) {
  ASSIGN_OR_RETURN(const ResolvedFile file,
                   ResolveStagingFile(tables_, caller_, request.file_id()));
  const Inode& inode = tables_.inodes[file.slot];
  const ExtentList& list = inode.GetFile().extents;
  if (list.GetSize() != request.expected_size()) {
    return MakeFileChangedError(
        absl::StrFormat("staging file %d has changed: expected_size=%d actual_size=%d",
                        request.file_id(), request.expected_size(), list.GetSize()));
  }
  if (tables_.extents.ContainsHole(list)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("staging file %d has a range that was never written", request.file_id()));
  }
  ASSIGN_OR_RETURN(const Publication publication, PlanPublication(request.target()));
  const StagingCharge charge = SumStagingCharges({file.slot}, publication.destination.path.team_id);
  RETURN_IF_ERROR(
      CheckQuota(publication.destination, inode.GetUsage() - charge.active, charge.trashed));
  // Writers in other sessions may still hold the id of a file with a key.
  // Readers rely on `rewrite_version`, which the publication resets.
  const bool needs_new_id =
      inode.GetName().empty()
          ? inode.GetRewriteVersion() != 0 && tables_.cluster.HasFeatureLevel(kFeatureLevel3)
          : tables_.cluster.HasFeatureLevel(kFeatureLevel2);
  PublishFile(needs_new_id ? tree_.ReissueStagingFile(file.slot) : file.slot, publication);
  return absl::OkStatus();
}

absl::Status Mutation::DiscardStagingFiles(const proto::DiscardStagingFiles& request) {
  ASSIGN_OR_RETURN(const std::vector<InodeSlot> slots, ResolveDiscardedFiles(request.file_ids()));
  const std::optional<InodeSlot> required_slot =
      FindStagingFile(tables_, request.required_file_id());
  if (request.required_file_id() != 0 && !required_slot) {
    return absl::NotFoundError(absl::StrFormat(
        "the staging file has been published or discarded, or has expired: required_file_id=%d",
        request.required_file_id()));
  }
  if (required_slot) {
    const Inode& inode = tables_.inodes[*required_slot];
    const Detachment& staging = *inode.GetDetachment();
    const int64_t byte_count = inode.GetUsage().byte_count;
    const int64_t freed_bytes = SumStagingCharges(slots, staging.team_id).active.byte_count;
    // Without freed bytes or an empty part, a concurrent repetition has taken over the quota.
    const bool discards_part = std::ranges::any_of(slots, [&](InodeSlot slot) {
      return tables_.inodes[slot].GetDetachment()->staging_role == StagingRole::kPart;
    });
    if (staging.staging_role == StagingRole::kDuplicatePart && staging.creator_team_id == caller_ &&
        (freed_bytes > 0 || discards_part || byte_count == 0)) {
      if (byte_count > freed_bytes) {
        RETURN_IF_ERROR(tables_.teams.CheckQuota(staging.team_id,
                                                 {.byte_count = byte_count - freed_bytes},
                                                 {.byte_count = -byte_count}));
      }
      tree_.SetStagingRole(*required_slot, StagingRole::kPart);
    }
  }
  for (const InodeSlot slot : slots) tree_.ReleaseInode(slot);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<InodeSlot>> Mutation::ResolveDiscardedFiles(
    const google::protobuf::RepeatedField<uint64_t>& file_ids) const {
  RETURN_IF_ERROR(CheckItemCount("file ids", file_ids.size()));
  std::vector<InodeSlot> slots;
  for (const FileId file_id : file_ids) {
    const std::optional<InodeSlot> slot = FindStagingFile(tables_, file_id);
    if (!slot) continue;
    // The creator can discard the file even after its grant has been withdrawn.
    if (tables_.inodes[*slot].GetDetachment()->creator_team_id != caller_) {
      RETURN_IF_ERROR(ResolveStagingFile(tables_, caller_, file_id).status());
    }
    slots.push_back(*slot);
  }
  std::ranges::sort(slots);
  slots.erase(std::ranges::unique(slots).begin(), slots.end());
  return slots;
}

StagingCharge Mutation::SumStagingCharges(const std::vector<InodeSlot>& slots,
                                          TeamId team_id) const {
  StagingCharge total;
  for (const InodeSlot slot : slots) {
    const Inode& inode = tables_.inodes[slot];
    if (inode.GetDetachment()->team_id != team_id) continue;
    const StagingCharge charge =
        GetStagingCharge(inode.GetDetachment()->staging_role, inode.GetUsage());
    total.active += charge.active;
    total.trashed += charge.trashed;
  }
  return total;
}

}  // namespace rackfs::metadata
