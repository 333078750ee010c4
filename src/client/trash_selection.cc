#include "client/trash_selection.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/status.h"

namespace rackfs {

Task<absl::StatusOr<TrashSelection>> SelectTrashEntries(ClientCore& core, std::string path,
                                                        int64_t deleted_after_unix_ms) {
  TrashSelection selection;
  std::vector<proto::TrashEntry>& entries = selection.entries;
  proto::QueryRequest request;
  request.mutable_list_trash()->set_path(std::move(path));
  uint64_t last_earlier_sequence = 0;
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(proto::QueryResponse page, co_await core.SendQuery(request));
    for (proto::TrashEntry& entry : *page.mutable_trash_entries()) {
      entry.mutable_file()->clear_attributes();
      if (entry.deletion_time_unix_ms() < deleted_after_unix_ms) {
        if (IsRenameRecord(entry)) selection.earlier_renames.push_back(entry);
        last_earlier_sequence = std::max(last_earlier_sequence, entry.sequence());
        continue;
      }
      entries.push_back(entry);
    }
    selection.feature_level = page.feature_level();
    request.mutable_list_trash()->set_page_token(page.next_page_token());
    has_more = page.has_more();
  }
  const bool lacks_sequences = std::ranges::count(entries, 0, &proto::TrashEntry::sequence) > 0;
  // The entries of one path are listed in the order of their deletion, which equal keys keep.
  std::multimap<uint64_t, proto::TrashEntry> ordered_entries;
  for (proto::TrashEntry& entry : entries) {
    if (lacks_sequences) entry.set_sequence(entry.deletion_time_unix_ms());
    const uint64_t sequence = entry.sequence();
    // A deletion time is an upper bound, which a fast clock raises.
    if (lacks_sequences || sequence > last_earlier_sequence) {
      ordered_entries.emplace(sequence, std::move(entry));
    }
  }
  entries.clear();
  for (auto& [sequence, entry] : ordered_entries) entries.push_back(std::move(entry));
  co_return selection;
}

absl::Status MakeNoTrashEntryError(const std::string& path, const UndeleteTreeOptions& options) {
  return absl::NotFoundError(
      absl::StrFormat("the trash has no entry that was deleted at or below %s%s", path,
                      options.deleted_after_unix_ms == 0 ? "" : " since the given time"));
}

bool IsBlockedByEntry(const absl::Status& status) {
  return absl::IsAlreadyExists(status) || GetReason(status) == ErrorReason::kNotDirectory;
}

absl::StatusOr<UndeleteTreeResult> FinishUndeletion(UndeleteTreeResult result,
                                                    const absl::Status& failure) {
  if (failure.ok()) {
    std::ranges::sort(result.conflicts, {}, &UndeleteConflict::path);
    std::ranges::sort(result.superseded_files, {}, &UndeleteConflict::path);
    return result;
  }
  if (result.restored_count == 0 && result.superseded_files.empty()) return failure;
  // A retryable error would mean that the call had no effect.
  return AddContext(
      IsRetryable(failure) ? absl::AbortedError(failure.message()) : failure,
      absl::StrFormat("the undeletion stopped with restored_count=%d", result.restored_count));
}

}  // namespace rackfs
