#include "master/delegation/pending_changes.h"

#include <algorithm>
#include <vector>

#include <absl/strings/str_split.h>

namespace rackfs {
namespace {

std::string GetLastComponent(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return std::string(path.substr(path.rfind('/') + 1));
}

template <typename Key, typename Compare>
PendingChanges::Record AddCount(std::map<Key, size_t, Compare>& counts, const Key& key) {
  const auto entry = counts.try_emplace(key).first;
  ++entry->second;
  return {&counts, [&counts, entry](void* /*unused*/) {
            if (--entry->second == 0) counts.erase(entry);
          }};
}

}  // namespace

PendingChanges::Record PendingChanges::AddFile(FileId file_id) {
  return AddCount(counts_by_file_, file_id);
}

PendingChanges::Record PendingChanges::AddPath(std::string_view path) {
  return AddCount(counts_by_name_, GetLastComponent(path));
}

bool PendingChanges::HasChange(const proto::FileInfo& file) const {
  return counts_by_file_.contains(file.file_id()) ||
         (!file.name().empty() && counts_by_name_.contains(file.name()));
}

PendingChanges::Record PendingChanges::AddRebinding(const Principal& principal,
                                                    const proto::MutationRequest& mutation) {
  if (!mutation.has_rename() && !mutation.has_undelete() && !mutation.has_set_grant()) {
    return nullptr;
  }
  const auto entry = rebindings_.insert(
      rebindings_.end(), {principal, GetLastComponent(mutation.rename().destination())});
  return {this, [this, entry](void* /*unused*/) { rebindings_.erase(entry); }};
}

bool PendingChanges::HasRebinding(std::string_view path,
                                  absl::FunctionRef<bool(const Principal&)> is_selected) const {
  if (rebindings_.empty()) return false;
  const std::vector<std::string> components = absl::StrSplit(std::string(path), '/');
  return std::ranges::any_of(rebindings_, [&](const Rebinding& rebinding) {
    return (rebinding.name.empty() || std::ranges::count(components, rebinding.name) > 0) &&
           is_selected(rebinding.principal);
  });
}

PendingChanges::Record PendingChanges::AddScope(const std::string& name) {
  return AddCount(counts_by_scope_, name);
}

std::vector<std::string> PendingChanges::ListScopes(
    const std::vector<std::string>& right_names) const {
  std::vector<std::string> scopes;
  for (const std::string_view name : right_names) {
    for (size_t size = 1; size <= name.size(); ++size) {
      if (name[size - 1] == '/' && counts_by_scope_.contains(name.substr(0, size))) {
        scopes.emplace_back(name.substr(0, size));
      }
    }
  }
  return scopes;
}

PendingChanges::Record PendingChanges::AddEndingTeam(TeamId team_id) {
  return AddCount(counts_by_ending_team_, team_id);
}

bool PendingChanges::HasEndingTeam(absl::FunctionRef<bool(TeamId)> is_selected) const {
  return std::ranges::any_of(counts_by_ending_team_,
                             [&](const auto& entry) { return is_selected(entry.first); });
}

PendingChanges::Record PendingChanges::AddMove() {
  return AddCount(counts_by_move_, ++last_move_number_);
}

}  // namespace rackfs
