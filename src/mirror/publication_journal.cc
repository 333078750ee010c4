#include "mirror/publication_journal.h"

#include <set>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "common/status.h"
#include "proto/mirror_journal.pb.h"
#include "protocol/mirror_attribute_keys.h"

namespace rackfs::mirror {
namespace {

// The limit of Client::ReadFile(), which suffices for about five million changes.
constexpr size_t kMaxJournalBytes = size_t{1} << 30;

}  // namespace

std::string PublicationJournal::GetStagingName(uint64_t publishing_version) {
  return absl::StrCat("journal/", publishing_version);
}

PartialTree PublicationJournal::SelectChangedEntries(const PartialTree& source,
                                                     const MirrorPlan& plan) {
  std::set<std::string, DepthFirstOrder> paths;
  for (const auto* list : {&plan.blocking_paths, &plan.created_directories, &plan.deleted_paths,
                           &plan.updated_directories}) {
    paths.insert(list->begin(), list->end());
  }
  for (const PlannedFile& file : plan.files) {
    paths.insert(file.path);
    if (file.changes_base) paths.insert(file.base_path);
  }
  // A rename is inferred from the whole subtree.
  std::set<std::string> listed_paths;
  for (const auto* list : {&plan.directory_renames, &plan.directory_successors}) {
    for (const auto& [old_path, path] : *list) {
      paths.insert(old_path);
      for (auto entry = source.GetEntries().find(path);
           entry != source.GetEntries().end() &&
           (entry->first == path || IsBelow(entry->first, path));
           ++entry) {
        paths.insert(entry->first);
        if (entry->second.is_listed) listed_paths.insert(entry->first);
      }
    }
  }
  PartialTree tree;
  for (const std::string& path : paths) {
    const PartialTree::Entry* entry = source.FindEntry(path);
    if (entry == nullptr) continue;
    tree.SetEntry(path, {entry->file, entry->is_directory, listed_paths.contains(path)},
                  /*is_replaced=*/true);
  }
  return tree;
}

absl::StatusOr<std::optional<PublicationJournal>> PublicationJournal::LoadJournal(
    const TreeRoot& destination, uint64_t publishing_version) {
  ASSIGN_OR_RETURN(const std::optional<FileInfo> file,
                   StagingArea(destination).FindFile(GetStagingName(publishing_version)));
  if (!file) return std::nullopt;
  ASSIGN_OR_RETURN(const Buffer bytes,
                   destination.client.ReadFile(FileReference::FromId(file->file_id)).Get());
  absl::Status malformed_error = absl::DataLossError(
      absl::StrFormat("the journal of the synchronization of %s is malformed", destination.path));
  proto::MirrorJournal stored;
  if (!stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return malformed_error;
  const std::optional<MirrorState> state =
      MirrorState::FindInDirectory({.attributes = {{kMirrorStateAttribute, stored.final_state()}}});
  if (!state) return malformed_error;

  PublicationJournal journal = {
      *state,
      stored.max_change_time_unix_ns(),
      {stored.excluded_patterns().begin(), stored.excluded_patterns().end()}};
  proto::FileInfo info;
  for (const proto::MirrorJournal::Entry& entry : stored.entries()) {
    if (!info.ParseFromString(entry.file())) return malformed_error;
    journal.source_tree.SetEntry(entry.path(),
                                 {entry.file(), info.is_directory(), entry.is_listed()},
                                 /*is_replaced=*/true);
  }
  for (const proto::MirrorJournal::Content& content : stored.contents()) {
    journal.contents[content.source_file_id()] = {
        .base = {content.base_file_id(), content.base_version(), content.base_length()},
        .staged = {.hole_bytes = content.staged_hole_bytes()}};
  }
  return journal;
}

absl::Status PublicationJournal::StoreIfSpaceAllows(const TreeRoot& destination) const {
  proto::MirrorJournal stored;
  stored.set_final_state(final_state.EncodeAttribute().at(kMirrorStateAttribute));
  stored.set_max_change_time_unix_ns(max_change_time_unix_ns);
  for (const std::string& pattern : excluded_patterns) stored.add_excluded_patterns(pattern);
  for (const auto& [path, entry] : source_tree.GetEntries()) {
    proto::MirrorJournal::Entry& stored_entry = *stored.add_entries();
    stored_entry.set_path(path);
    stored_entry.set_file(entry.file);
    stored_entry.set_is_listed(entry.is_listed);
  }
  for (const auto& [source_file_id, content] : contents) {
    if (content.base.file_id == 0 && content.staged.hole_bytes == 0) continue;
    proto::MirrorJournal::Content& stored_content = *stored.add_contents();
    stored_content.set_source_file_id(source_file_id);
    stored_content.set_base_file_id(content.base.file_id);
    stored_content.set_base_version(content.base.version);
    stored_content.set_base_length(content.base.length);
    stored_content.set_staged_hole_bytes(content.staged.hole_bytes);
  }
  if (stored.ByteSizeLong() > kMaxJournalBytes) return absl::OkStatus();
  const StagingArea staging_area(destination);
  const absl::StatusOr<FileInfo> file = staging_area.OpenFile(
      GetStagingName(final_state.source_version), /*path=*/"", /*replaces_data=*/true);
  absl::Status status = file.status();
  if (file.ok()) {
    const FileWriter writer =
        destination.client.OpenWriterAt(FileReference::FromId(file->file_id), 0);
    status = writer.Write(Buffer::CopyFrom(stored.SerializeAsString())).Get();
    if (status.ok()) status = writer.Close().Get().status();
  }
  if (!absl::IsResourceExhausted(status) && GetReason(status) != ErrorReason::kTooFewRacks) {
    return status;
  }
  return file.ok() ? staging_area.DiscardFiles({file->file_id}) : absl::OkStatus();
}

}  // namespace rackfs::mirror
