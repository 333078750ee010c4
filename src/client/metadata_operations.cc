// The operations of ClientCore that are requests to the masters and nothing else.

#include <algorithm>

#include "client/client_context.h"
#include "client/client_core.h"
#include "client/concatenation_request.h"
#include "client/masters/delegation_holder.h"
#include "client/proto_conversion.h"

namespace rackfs {
namespace {

constexpr size_t kMaxRefusedLockCount = 4096;
// Attempts that are closer together count as one wait, even if the conflicting lock changes.
constexpr Duration kMaxLockPollInterval = 1s;

Task<absl::Status> MutateForStatus(ClientContext& context, proto::MutationRequest request) {
  co_return (co_await context.session.ApplyMutation(std::move(request))).status();
}

// Applies a removal or rename with the condition that `path` has `expected_version`. Masters below
// feature level 5 cannot check that, so a lookup does.
Task<absl::Status> MutateIfUnchanged(ClientContext& context, proto::MutationRequest request,
                                     std::string path, uint64_t expected_version) {
  CO_ASSIGN_OR_RETURN(const FeatureLevel level, co_await context.session.GetFeatureLevel());
  if (level < kFeatureLevel5) {
    proto::QueryRequest query;
    query.mutable_get_file_info()->mutable_file()->set_path(path);
    CO_ASSIGN_OR_RETURN(const auto response, co_await context.masters.SendQuery(std::move(query)));
    if (const uint64_t version = response.file().version(); version != expected_version) {
      co_return WithReason(absl::AbortedError(absl::StrFormat(
                               "%s has changed: expected_version=%d actual_version=%d", path,
                               expected_version, version)),
                           ErrorReason::kFileChanged);
    }
  } else if (request.has_remove()) {
    request.mutable_remove()->set_expected_version(expected_version);
  } else {
    request.mutable_rename()->set_expected_destination_version(expected_version);
  }
  co_return co_await MutateForStatus(context, std::move(request));
}

Task<absl::StatusOr<FileInfo>> MutateForFile(ClientContext& context,
                                             proto::MutationRequest request) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context.session.ApplyMutation(std::move(request)));
  co_return DecodeFileInfo(response.file());
}

Task<absl::StatusOr<AccessKey>> MutateForKey(ClientContext& context,
                                             proto::MutationRequest request) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context.session.ApplyMutation(std::move(request)));
  co_return DecodeAccessKey(response.access_key());
}

template <typename Listing>
void EncodeListOptions(const ListOptions& options, Listing& listing) {
  listing.set_start_after(options.start_after);
  listing.set_prefix(options.prefix);
  listing.set_limit(options.limit);
}

Task<absl::StatusOr<ListPage>> QueryListPage(ClientContext& context, proto::QueryRequest request) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await context.masters.SendQuery(std::move(request)));
  ListPage page;
  if (response.has_file()) page.tree_root = DecodeFileInfo(response.file());
  page.entries.reserve(response.entries_size());
  for (const auto& entry : response.entries()) page.entries.push_back(DecodeFileInfo(entry));
  if (response.has_more() && !page.entries.empty()) {
    const FileInfo& last = page.entries.back();
    page.next_start_after = last.is_directory ? last.name + "/" : last.name;
  }
  co_return page;
}

proto::MutationRequest MakeConcatenation(const std::vector<ConcatenationSource>& sources,
                                         const std::vector<uint64_t>& discarded_file_ids) {
  proto::MutationRequest request;
  proto::Concatenate& operation = *request.mutable_concatenate();
  for (const ConcatenationSource& source : sources) {
    proto::Concatenate::Source& encoded = *operation.add_sources();
    *encoded.mutable_file() = EncodeFileReference(source.file);
    encoded.set_offset(source.range.offset);
    if (source.range.length != kToEndOfFile) encoded.set_length(source.range.length);
    encoded.set_cuts_range(source.range != FileRange());
    if (source.expected_version) encoded.set_expected_version(*source.expected_version);
  }
  operation.mutable_discarded_file_ids()->Add(discarded_file_ids.begin(), discarded_file_ids.end());
  return request;
}

}  // namespace

Task<absl::StatusOr<FileInfo>> ClientCore::GetFileInfo(FileReference file,
                                                       FileInfoOptions options) {
  proto::QueryRequest request;
  *request.mutable_get_file_info()->mutable_file() = EncodeFileReference(file);
  request.mutable_get_file_info()->set_include_verification_time(options.include_verification_time);
  request.mutable_get_file_info()->set_requires_write_access(options.requires_write_access);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  FileInfo info = DecodeFileInfo(response.file());
  info.verified_since_unix_ms = response.verified_since_unix_ms();
  co_return info;
}

Task<absl::StatusOr<ListPage>> ClientCore::ListDirectory(FileReference directory,
                                                         ListOptions options) {
  proto::QueryRequest request;
  request.mutable_list_directory()->set_path(directory.path);
  request.mutable_list_directory()->set_directory_id(directory.file_id);
  EncodeListOptions(options, *request.mutable_list_directory());
  if (options.tree) {
    proto::ListDirectory::Tree& tree = *request.mutable_list_directory()->mutable_tree();
    tree.set_delimiter(std::move(options.tree->delimiter));
    tree.set_marker_attribute(std::move(options.tree->marker_attribute));
  }
  CO_ASSIGN_OR_RETURN(ListPage page, co_await QueryListPage(*context_, std::move(request)));
  // A session that exists after the listing has existed during it.
  if (directory.lock_session_id != 0) {
    CO_RETURN_IF_ERROR((co_await GetFileInfo(std::move(directory))).status());
  }
  co_return page;
}

Task<absl::StatusOr<DirectoryChanges>> ClientCore::ListDirectoryChanges(uint64_t directory_id,
                                                                        uint64_t after_version) {
  proto::QueryRequest request;
  proto::ListDirectoryChanges& operation = *request.mutable_list_directory_changes();
  operation.set_directory_id(directory_id);
  operation.set_after_version(after_version);
  operation.set_ignored_session_id(delegation_holder_->GetExemptSessionId());
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  const proto::DirectoryChanges& changes = response.directory_changes();
  co_return DirectoryChanges{{changes.directory_ids().begin(), changes.directory_ids().end()},
                             changes.is_incomplete(),
                             changes.current_version()};
}

Task<absl::StatusOr<ListPage>> ClientCore::ListPathEntries(uint64_t file_id) {
  proto::QueryRequest request;
  request.mutable_list_path_entries()->set_file_id(file_id);
  return QueryListPage(*context_, std::move(request));
}

Task<absl::StatusOr<proto::QueryResponse>> ClientCore::SendQuery(proto::QueryRequest request) {
  co_return co_await context_->masters.SendQuery(std::move(request));
}

Task<absl::Status> ClientCore::SetMirrorRun(proto::MirrorRun run) {
  context_->session.SetMirrorRun(std::move(run));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::MutationResponse>> ClientCore::ApplyMutation(
    proto::MutationRequest request) {
  co_return co_await context_->session.ApplyMutation(std::move(request));
}

Task<absl::StatusOr<proto::MovedFiles>> ClientCore::ListMovedFiles(proto::ListMovedFiles listing) {
  proto::QueryRequest request;
  *request.mutable_list_moved_files() = std::move(listing);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  co_return response.moved_files();
}

Task<absl::StatusOr<FileInfo>> ClientCore::CreateDirectory(std::string path,
                                                           CreateDirectoryOptions options) {
  proto::MutationRequest request;
  proto::CreateDirectory& operation = *request.mutable_create_directory();
  operation.set_path(std::move(path));
  operation.set_create_parents(options.create_parents);
  EncodeAttributes(options.attributes, *operation.mutable_attributes());
  operation.set_replaced_attribute_prefix(std::move(options.replaced_attribute_prefix));
  if (const auto version = options.unchanged_since_version) {
    operation.set_unchanged_since_version(*version);
  }
  return MutateForFile(*context_, std::move(request));
}

Task<absl::StatusOr<FileInfo>> ClientCore::OpenOrCreateFile(std::string path) {
  proto::MutationRequest request;
  request.mutable_open_or_create_file()->set_path(std::move(path));
  return MutateForFile(*context_, std::move(request));
}

Task<absl::Status> ClientCore::Rename(std::string source, std::string destination,
                                      RenameOptions options) {
  proto::MutationRequest request;
  proto::Rename& operation = *request.mutable_rename();
  operation.set_source(std::move(source));
  operation.set_destination(destination);
  operation.set_overwrite(options.overwrite);
  if (options.expected_destination_id)
    operation.set_expected_destination_id(*options.expected_destination_id);
  if (const auto version = options.expected_destination_version) {
    return MutateIfUnchanged(*context_, std::move(request), std::move(destination), *version);
  }
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::Status> ClientCore::Remove(std::string path, RemoveOptions options) {
  proto::MutationRequest request;
  proto::Remove& operation = *request.mutable_remove();
  operation.set_path(path);
  operation.set_recursive(options.recursive);
  operation.set_purge(options.purge);
  operation.set_expects_no_attributes(options.expects_no_attributes);
  if (options.expected_file_id) operation.set_expected_file_id(*options.expected_file_id);
  operation.set_removes_empty_parents(options.removes_empty_parents);
  if (const auto version = options.unchanged_since_version) {
    operation.set_unchanged_since_version(*version);
  }
  operation.set_expected_kind(static_cast<proto::Remove::Kind>(options.expected_kind));
  if (const auto version = options.expected_version) {
    return MutateIfUnchanged(*context_, std::move(request), std::move(path), *version);
  }
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::StatusOr<FileInfo>> ClientCore::UpdateFile(FileReference file, FileUpdate update) {
  proto::MutationRequest request;
  proto::UpdateFile& operation = *request.mutable_update_file();
  *operation.mutable_file() = EncodeFileReference(file);
  EncodeAttributes(update.set_attributes, *operation.mutable_set_attributes());
  for (std::string& key : update.removed_attribute_keys) {
    operation.add_removed_attribute_keys(std::move(key));
  }
  if (update.modification_time_unix_ns) {
    operation.set_modification_time_unix_ns(*update.modification_time_unix_ns);
  }
  if (update.retain_until_unix_ms) operation.set_retain_until_unix_ms(*update.retain_until_unix_ms);
  if (const auto version = update.unchanged_since_version) {
    operation.set_unchanged_since_version(*version);
  }
  return MutateForFile(*context_, std::move(request));
}

Task<absl::StatusOr<FileInfo>> ClientCore::Truncate(FileReference file, uint64_t size,
                                                    TruncateOptions options) {
  proto::MutationRequest request;
  proto::Truncate& operation = *request.mutable_truncate();
  *operation.mutable_file() = EncodeFileReference(file);
  operation.set_size(size);
  EncodeAttributes(options.set_attributes, *operation.mutable_set_attributes());
  if (options.modification_time_unix_ns) {
    operation.set_modification_time_unix_ns(*options.modification_time_unix_ns);
  }
  return MutateForFile(*context_, std::move(request));
}

uint64_t ClientCore::GetRollbackCount() const { return delegation_holder_->GetRollbackCount(); }

Duration ClientCore::GetTimeout() const { return context_->config.timeout; }

ClientCore::LockKey ClientCore::MakeLockKey(const FileReference& file, const FileLock& lock) {
  return {file.path, file.file_id, lock.first_byte, lock.is_flock, lock.mode};
}

bool ClientCore::RefusedLock::IsRetriedBy(const FileLock& request) const {
  return request.last_byte >=
         (request.owner == lock.owner ? conflicting_first_byte : lock.last_byte);
}

bool ClientCore::RecordRefusal(const FileReference& file, const FileLock& lock,
                               const proto::MutationResponse& refusal) {
  // An empty blocker means that the conflicting locks were released before the reply.
  const proto::LockBlocker& blocker = refusal.lock_blocker();
  if (blocker.session_id() == 0) return false;
  if (refused_locks_.size() > kMaxRefusedLockCount) refused_locks_.clear();
  const TimePoint now = context_->runtime.GetTime();
  RefusedLock refused = {
      .lock = lock,
      .revocation_time = context_->GetDeadline(),
      .refusal_time = now,
      .conflicting_owner = refusal.conflicting_lock().owner(),
      .conflicting_first_byte = refusal.conflicting_lock().first_byte(),
      .writer_session_id = blocker.has_write_access() ? blocker.session_id() : 0};
  const LockKey key = MakeLockKey(file, lock);
  for (auto [entry, end] = refused_locks_.equal_range(key); entry != end;) {
    const auto current = entry++;
    const RefusedLock& previous = current->second;
    if (!previous.IsRetriedBy(lock)) continue;
    const bool was_reader = previous.writer_session_id == 0;
    const Duration interval = now - previous.refusal_time;
    const bool is_recent =
        interval <= kMaxLockPollInterval ||
        (previous.conflicting_owner == refused.conflicting_owner && interval <= 2 * GetTimeout());
    // The wait for a writer's lock counts only if that same session then loses its write access.
    if (is_recent && (was_reader || previous.writer_session_id == blocker.session_id())) {
      refused.revocation_time = std::min(refused.revocation_time, previous.revocation_time);
    }
    // Another owner still needs the entry of its shorter range, unless the readers have left.
    if (previous.lock.owner == lock.owner || previous.lock.last_byte == lock.last_byte ||
        (was_reader && blocker.has_write_access())) {
      refused_locks_.erase(current);
    }
  }
  refused_locks_.emplace(key, refused);
  return !blocker.has_write_access() && now >= refused.revocation_time;
}

Task<absl::StatusOr<LockResult>> ClientCore::SetLock(FileReference file, FileLock lock,
                                                     LockOptions options) {
  proto::MutationRequest request;
  proto::SetLock& operation = *request.mutable_set_lock();
  *operation.mutable_file() = EncodeFileReference(file);
  operation.set_is_test(options.is_test);
  // A holder that names its session in a release still relies on the fence for other ranges.
  operation.set_keeps_revocation(lock.mode == LockMode::kUnlocked && file.lock_session_id != 0);
  proto::FileLock& encoded = *operation.mutable_lock();
  encoded.set_mode(static_cast<proto::FileLock::Mode>(lock.mode));
  encoded.set_owner(lock.owner);
  encoded.set_is_flock(lock.is_flock);
  encoded.set_first_byte(lock.first_byte);
  encoded.set_last_byte(lock.last_byte);
  CO_ASSIGN_OR_RETURN(auto response, co_await context_->session.ApplyMutation(request));
  if (!options.is_test && response.has_conflicting_lock() && RecordRefusal(file, lock, response)) {
    operation.set_revokes_readers(true);
    CO_ASSIGN_OR_RETURN(response, co_await context_->session.ApplyMutation(std::move(request)));
  }
  if (!options.is_test && !response.has_conflicting_lock()) {
    for (auto [entry, end] = refused_locks_.equal_range(MakeLockKey(file, lock)); entry != end;) {
      entry = entry->second.IsRetriedBy(lock) ? refused_locks_.erase(entry) : std::next(entry);
    }
  }
  LockResult result = {.session_id = response.session_id(),
                       .had_locks = response.had_locks(),
                       .has_locks = response.has_locks()};
  if (const proto::FileLock& conflict = response.conflicting_lock();
      response.has_conflicting_lock()) {
    result.conflicting_lock = {static_cast<LockMode>(conflict.mode()), conflict.owner(),
                               conflict.is_flock(), conflict.first_byte(), conflict.last_byte()};
  }
  co_return result;
}

Task<absl::StatusOr<FileInfo>> ClientCore::CreateSnapshot(std::string source,
                                                          std::string destination,
                                                          SnapshotOptions options) {
  proto::MutationRequest request;
  request.mutable_create_snapshot()->set_source(std::move(source));
  request.mutable_create_snapshot()->set_destination(std::move(destination));
  if (options.read_only_duration <= 0ms)
    co_return co_await MutateForFile(*context_, std::move(request));
  request.mutable_create_snapshot()->set_read_only_duration_ms(options.read_only_duration.count());
  CO_ASSIGN_OR_RETURN(FileInfo snapshot, co_await MutateForFile(*context_, std::move(request)));
  if (snapshot.retain_until_unix_ms != 0) co_return snapshot;
  co_return absl::FailedPreconditionError(
      "the snapshot was created, but is not read-only; that needs feature level 4");
}

Task<absl::StatusOr<uint64_t>> ClientCore::CheckDataIsPresent(
    std::vector<uint64_t> staging_ids, std::vector<ConcatenationSource> sources) {
  while (true) {
    const uint64_t rollback_count = context_->masters.GetRollbackCount();
    CO_RETURN_IF_ERROR(co_await CheckNoStagedRangeIsLost(*context_, staging_ids));
    CO_RETURN_IF_ERROR(co_await CheckSourcesAreReadable(sources));
    if (rollback_count == context_->masters.GetRollbackCount()) co_return rollback_count;
  }
}

Task<absl::StatusOr<FileInfo>> ClientCore::Concatenate(std::vector<ConcatenationSource> sources,
                                                       PublishOptions target,
                                                       std::vector<uint64_t> discarded_file_ids,
                                                       std::stop_token stop_token) {
  proto::MutationRequest request = MakeConcatenation(sources, discarded_file_ids);
  *request.mutable_concatenate()->mutable_target() = EncodePublishOptions(target);
  std::ranges::sort(discarded_file_ids);
  std::vector<FileId> part_ids;
  std::erase_if(sources, [&](const ConcatenationSource& source) {
    const bool is_part = std::ranges::binary_search(discarded_file_ids, source.file.file_id);
    if (is_part) part_ids.push_back(source.file.file_id);
    return is_part;
  });
  CO_ASSIGN_OR_RETURN(const uint64_t rollback_count,
                      co_await CheckDataIsPresent(std::move(part_ids), std::move(sources)));
  if (stop_token.stop_requested()) co_return absl::CancelledError("the concatenation was stopped");
  co_return co_await ApplyConcatenation(*context_, std::move(request), rollback_count);
}

Task<absl::StatusOr<Capacity>> ClientCore::GetCapacity(std::optional<FileReference> file) {
  proto::QueryRequest request;
  proto::GetCapacity& query = *request.mutable_get_capacity();
  if (file) *query.mutable_file() = EncodeFileReference(*file);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  const proto::QuotaBalance& quota = response.quota();
  Capacity capacity{response.capacity_bytes(), response.available_bytes(), quota.max_files(),
                    quota.available_files()};
  if (quota.max_bytes() != 0) {
    capacity.capacity_bytes = std::min(capacity.capacity_bytes, quota.max_bytes());
    capacity.available_bytes = std::min(capacity.available_bytes, quota.available_bytes());
  }
  co_return capacity;
}

Task<absl::StatusOr<TrashPage>> ClientCore::ListTrash(std::string path, std::string page_token) {
  proto::QueryRequest request;
  request.mutable_list_trash()->set_path(std::move(path));
  request.mutable_list_trash()->set_page_token(std::move(page_token));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  TrashPage page;
  for (const proto::TrashEntry& entry : response.trash_entries()) {
    page.entries.push_back({entry.trash_id(), entry.path(), entry.deletion_time_unix_ms(),
                            DecodeFileInfo(entry.file())});
  }
  if (response.has_more()) page.next_page_token = response.next_page_token();
  co_return page;
}

Task<absl::StatusOr<FileInfo>> ClientCore::Undelete(std::string path, UndeleteOptions options) {
  // The masters ignore the path if there is an id.
  for (std::string page_token; options.trash_id != 0 && !path.empty();) {
    CO_ASSIGN_OR_RETURN(const TrashPage page, co_await ListTrash(path, page_token));
    if (std::ranges::count(page.entries, options.trash_id, &TrashEntry::trash_id) > 0) break;
    if (!page.next_page_token) {
      co_return absl::NotFoundError(absl::StrFormat(
          "the trash has no entry with id %d at or below %s", options.trash_id, path));
    }
    page_token = *page.next_page_token;
  }
  proto::MutationRequest request;
  proto::Undelete& operation = *request.mutable_undelete();
  operation.set_path(std::move(path));
  operation.set_trash_id(options.trash_id);
  operation.set_destination(std::move(options.destination));
  co_return co_await MutateForFile(*context_, std::move(request));
}

Task<absl::StatusOr<uint64_t>> ClientCore::PurgeTrash(std::string path) {
  proto::MutationRequest request;
  request.mutable_purge_trash()->set_path(std::move(path));
  uint64_t purged_count = 0;
  while (true) {
    const auto response = co_await context_->session.ApplyMutation(request);
    if (purged_count > 0 && IsRetryable(response.status())) {
      co_return absl::AbortedError(
          absl::StrFormat("the purge stopped part-way: purged_count=%d: %s", purged_count,
                          response.status().message()));
    }
    CO_RETURN_IF_ERROR(response.status());
    purged_count += response->purged_count();
    if (!response->has_more()) co_return purged_count;
  }
}

Task<absl::StatusOr<FileInfo>> ClientCore::CreateStagingFile(StagingOptions options) {
  proto::MutationRequest request;
  proto::CreateStagingFile& operation = *request.mutable_create_staging_file();
  *operation.mutable_target() = EncodePublishOptions(options.target);
  operation.set_key(std::move(options.key));
  operation.set_is_part(options.is_part);
  operation.set_is_duplicate(options.is_duplicate);
  operation.mutable_replaced_file_ids()->Add(options.replaced_file_ids.begin(),
                                             options.replaced_file_ids.end());
  EncodeAttributes(options.attributes, *operation.mutable_attributes());
  return MutateForFile(*context_, std::move(request));
}

Task<absl::StatusOr<ListPage>> ClientCore::ListStagingFiles(ListOptions options) {
  proto::QueryRequest request;
  EncodeListOptions(options, *request.mutable_list_staging_files());
  return QueryListPage(*context_, std::move(request));
}

Task<absl::StatusOr<UploadPage>> ClientCore::ListUploads(uint64_t start_after) {
  proto::QueryRequest request;
  request.mutable_list_uploads()->set_start_after_file_id(start_after);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  UploadPage page;
  for (const proto::UploadEntry& entry : response.uploads()) {
    page.entries.push_back({entry.target_path(), DecodeFileInfo(entry.file())});
    if (response.has_more()) page.next_start_after = entry.file().file_id();
  }
  co_return page;
}

Task<absl::StatusOr<FileInfo>> ClientCore::ConcatenateIntoStagingFile(
    std::vector<ConcatenationSource> sources, uint64_t file_id,
    std::vector<uint64_t> discarded_file_ids) {
  proto::MutationRequest request = MakeConcatenation(sources, discarded_file_ids);
  request.mutable_concatenate()->set_staging_file_id(file_id);
  CO_ASSIGN_OR_RETURN(const uint64_t rollback_count,
                      co_await CheckDataIsPresent({}, std::move(sources)));
  co_return co_await ApplyConcatenation(*context_, std::move(request), rollback_count);
}

Task<absl::StatusOr<FileInfo>> ClientCore::PublishStagingFile(uint64_t file_id,
                                                              uint64_t expected_size,
                                                              PublishOptions target) {
  proto::MutationRequest request;
  proto::PublishStagingFile& operation = *request.mutable_publish_staging_file();
  operation.set_file_id(file_id);
  operation.set_expected_size(expected_size);
  *operation.mutable_target() = EncodePublishOptions(target);
  CO_ASSIGN_OR_RETURN(const uint64_t rollback_count, co_await CheckDataIsPresent({file_id}, {}));
  const MasterCallOptions options = {.has_effect = true, .rollback_count = rollback_count};
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->session.ApplyMutation(std::move(request), options));
  co_return DecodeFileInfo(response.file());
}

Task<absl::Status> ClientCore::DiscardStagingFiles(std::vector<uint64_t> file_ids,
                                                   uint64_t required_file_id) {
  proto::MutationRequest request;
  proto::DiscardStagingFiles& operation = *request.mutable_discard_staging_files();
  operation.mutable_file_ids()->Add(file_ids.begin(), file_ids.end());
  operation.set_required_file_id(required_file_id);
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::StatusOr<AccessKey>> ClientCore::CreateTeam(std::string name) {
  proto::MutationRequest request;
  request.mutable_create_team()->set_name(std::move(name));
  return MutateForKey(*context_, std::move(request));
}

Task<absl::Status> ClientCore::RemoveTeam(std::string name) {
  proto::MutationRequest request;
  request.mutable_remove_team()->set_name(std::move(name));
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::StatusOr<std::vector<TeamInfo>>> ClientCore::ListTeams(std::string team) {
  proto::QueryRequest request;
  request.mutable_list_teams()->set_team(std::move(team));
  std::vector<TeamInfo> teams;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await context_->masters.SendQuery(request));
    for (const proto::TeamInfo& entry : response.teams()) teams.push_back(DecodeTeamInfo(entry));
    if (!response.has_more() || response.teams().empty()) co_return teams;
    request.mutable_list_teams()->set_start_after(teams.back().name);
  }
}

Task<absl::Status> ClientCore::SetQuota(std::string team, QuotaUpdate quota) {
  proto::MutationRequest request;
  proto::SetQuota& operation = *request.mutable_set_quota();
  operation.set_team(std::move(team));
  if (quota.max_bytes) operation.set_max_bytes(*quota.max_bytes);
  if (quota.max_files) operation.set_max_files(*quota.max_files);
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::Status> ClientCore::SetGrant(std::string team, std::string grantee, AccessLevel level) {
  proto::MutationRequest request;
  proto::SetGrant& operation = *request.mutable_set_grant();
  operation.set_team(std::move(team));
  operation.set_grantee(std::move(grantee));
  operation.set_level(static_cast<proto::AccessLevel>(level));
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::StatusOr<AccessKey>> ClientCore::CreateAccessKey(std::string team) {
  proto::MutationRequest request;
  request.mutable_create_access_key()->set_team(std::move(team));
  return MutateForKey(*context_, std::move(request));
}

Task<absl::StatusOr<AccessKey>> ClientCore::CreateKeyWithOptions(std::string team,
                                                                 KeyOptions options) {
  if (options.lifetime < 0ms) co_return absl::InvalidArgumentError("lifetime must not be negative");
  proto::MutationRequest request;
  proto::CreateKeyWithOptions& operation = *request.mutable_create_key_with_options();
  operation.set_team(std::move(team));
  operation.set_is_read_only(options.is_read_only);
  operation.set_lifetime_ms(options.lifetime.count());
  operation.mutable_options()->set_forbids_purge(options.forbids_purge);
  operation.mutable_options()->set_path(std::move(options.path));
  operation.mutable_options()->set_label(std::move(options.label));
  co_return co_await MutateForKey(*context_, std::move(request));
}

Task<absl::StatusOr<AccessKey>> ClientCore::CreateReadOnlyKey(std::string team) {
  proto::MutationRequest request;
  request.mutable_create_read_only_key()->set_team(std::move(team));
  return MutateForKey(*context_, std::move(request));
}

Task<absl::Status> ClientCore::RevokeAccessKey(std::string team, uint64_t key_id) {
  proto::MutationRequest request;
  request.mutable_revoke_access_key()->set_team(std::move(team));
  request.mutable_revoke_access_key()->set_key_id(key_id);
  return MutateForStatus(*context_, std::move(request));
}

Task<absl::StatusOr<AccessKey>> ClientCore::GetAccessKey(std::string access_key) {
  proto::QueryRequest request;
  request.mutable_get_access_key()->set_access_key(std::move(access_key));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_->masters.SendQuery(std::move(request)));
  co_return DecodeAccessKey(response.access_key());
}

std::vector<std::string> ClientCore::GetMasterAddresses() const {
  return context_->masters.GetMemberAddresses();
}

Task<absl::StatusOr<proto::ClusterStatus>> ClientCore::GetClusterStatus(
    proto::GetClusterStatusRequest request) {
  if (request.include_servers()) request.set_first_server_index(0);
  CO_ASSIGN_OR_RETURN(proto::ClusterStatus status,
                      co_await context_->masters.CallLeader(kGetClusterStatusMethod, request));
  // That release reports no level, and its counts of chunks do not show whether all are readable.
  if (status.feature_level() == 0) {
    co_return absl::FailedPreconditionError(
        "this client cannot report on masters of release 0.1.0; upgrade them, or use their client");
  }
  while (status.next_server_index() > request.first_server_index()) {
    request.set_first_server_index(status.next_server_index());
    CO_ASSIGN_OR_RETURN(const proto::ClusterStatus page,
                        co_await context_->masters.CallLeader(kGetClusterStatusMethod, request));
    status.mutable_servers()->MergeFrom(page.servers());
    status.set_next_server_index(page.next_server_index());
  }
  std::sort(status.mutable_servers()->pointer_begin(), status.mutable_servers()->pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  co_return status;
}

Task<absl::StatusOr<proto::DrainResponse>> ClientCore::DrainTarget(proto::DrainRequest request) {
  return context_->masters.CallLeader(kDrainMethod, std::move(request), {.has_effect = true});
}

Task<absl::StatusOr<proto::AdministrationResponse>> ClientCore::AdministerCluster(
    proto::AdministrationRequest request) {
  return context_->masters.CallLeader(kAdministerMethod, std::move(request), {.has_effect = true});
}

}  // namespace rackfs
