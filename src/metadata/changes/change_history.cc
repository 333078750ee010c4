#include "metadata/changes/change_history.h"

#include <algorithm>
#include <utility>

namespace rackfs::metadata {
namespace {

constexpr size_t kCachedModificationCount = 65'521;
// Amortizes the search for the largest team.
constexpr size_t kEvictedChangeCount = 1024;

size_t GetMemoryBytes(const ChangeHistory::Change& change) {
  constexpr size_t kChangeBytes = 40;
  return kChangeBytes + (change.name ? sizeof(std::string) + change.name->size() : 0);
}

}  // namespace

void ChangeHistory::TrackTeam(TeamId team_id, uint64_t start_version) {
  teams_.try_emplace(team_id, TeamChanges{.start_version = start_version});
  modification_versions_.resize(kCachedModificationCount);
}

void ChangeHistory::AddChange(TeamId team_id, uint64_t version, Change change) {
  TeamChanges& team = teams_.at(team_id);
  if (change.kind == Kind::kModified) {
    uint64_t& cached_version = modification_versions_[change.file_id % kCachedModificationCount];
    const auto earlier = team.changes.find(std::exchange(cached_version, version));
    if (earlier != team.changes.end() && earlier->second.file_id == change.file_id) {
      EraseChange(team, earlier);
    }
  }
  team.byte_count += GetMemoryBytes(change);
  byte_count_ += GetMemoryBytes(change);
  team.changes.emplace_hint(team.changes.end(), version, std::move(change));
  if (byte_count_ > max_bytes_) EvictChanges();
}

void ChangeHistory::EraseChange(TeamChanges& team,
                                absl::btree_map<uint64_t, Change>::iterator entry) {
  team.byte_count -= GetMemoryBytes(entry->second);
  byte_count_ -= GetMemoryBytes(entry->second);
  team.changes.erase(entry);
}

void ChangeHistory::EvictChanges() {
  TeamChanges& team = std::max_element(teams_.begin(), teams_.end(), [](auto& left, auto& right) {
                        return left.second.byte_count < right.second.byte_count;
                      })->second;
  for (size_t count = 0; count < kEvictedChangeCount && !team.changes.empty(); ++count) {
    team.start_version = team.changes.begin()->first;
    EraseChange(team, team.changes.begin());
  }
}

}  // namespace rackfs::metadata
