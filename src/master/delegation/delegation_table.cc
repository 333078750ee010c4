#include "master/delegation/delegation_table.h"

#include <algorithm>

#include "common/status.h"
#include "protocol/delegation_limits.h"

namespace rackfs {

absl::StatusOr<uint64_t> DelegationTable::RenewHolder(HolderKey key, SessionId session_id,
                                                      uint64_t new_epoch, TimePoint now) {
  if (!holders_.contains(key)) {
    RETURN_IF_ERROR(CheckTeamLimit(key.team_id));
    ++team_counts_[key.team_id];
  }
  Holder& holder = holders_[key];
  // RemoveExpired() may have removed some delegations, so the holder must confirm all again.
  if (holder.epoch == 0 || holder.expiry_time <= now) holder.epoch = new_epoch;
  // Session ids increase, and requests can be reordered.
  holder.session_id = std::max(holder.session_id, session_id);
  holder.expiry_time = now + kDelegationLifetime;
  return holder.epoch;
}

uint64_t DelegationTable::GetEpoch(HolderKey key) const {
  const auto holder = holders_.find(key);
  return holder == holders_.end() ? 0 : holder->second.epoch;
}

absl::Status DelegationTable::ConfirmVersion(HolderKey key, uint64_t delegation_id, FileId file_id,
                                             uint64_t version, bool grants_read_right,
                                             bool has_write_access) {
  Holder& holder = holders_.at(key);
  if (!holder.delegations.contains(delegation_id)) {
    RETURN_IF_ERROR(CheckTeamLimit(key.team_id));
    auto& file_delegations = delegations_by_file_[file_id];
    const size_t file_limit = limits_.max_file_count / (has_write_access ? 1 : 2);
    if (file_delegations.size() >= file_limit) {
      return absl::ResourceExhaustedError(absl::StrFormat(
          "the file has too many delegations: file_id=%d limit=%d", file_id, file_limit));
    }
    file_delegations.emplace(key, delegation_id);
    holder.delegations[delegation_id].file_id = file_id;
    ++team_counts_[key.team_id];
    ++group_counts_[GetDelegationGroup(file_id)];
  }
  Delegation& delegation = holder.delegations[delegation_id];
  delegation.confirmed_version = std::max(delegation.confirmed_version, version);
  delegation.is_expired = false;
  if (grants_read_right) delegation.read_right = ReadRight::kGranted;
  return absl::OkStatus();
}

void DelegationTable::ReleaseDelegation(HolderKey key, uint64_t delegation_id) {
  Holder& holder = holders_.at(key);
  const auto entry = holder.delegations.extract(delegation_id);
  if (entry.empty()) return;
  const FileId file_id = entry.mapped().file_id;
  holder.recalls.erase(entry.mapped().recall_sequence);
  auto& file_delegations = delegations_by_file_.at(file_id);
  file_delegations.erase({key, delegation_id});
  if (file_delegations.empty()) delegations_by_file_.erase(file_id);
  --team_counts_[key.team_id];
  const uint32_t group = GetDelegationGroup(file_id);
  if (--group_counts_[group] == 0) group_counts_.erase(group);
}

std::vector<DelegationTable::Recall> DelegationTable::ListRecalls(HolderKey key,
                                                                  uint64_t received_sequence,
                                                                  size_t max_count) {
  Holder& holder = holders_.at(key);
  while (!holder.recalls.empty() && holder.recalls.begin()->first <= received_sequence) {
    ReadRight& right = holder.delegations.at(holder.recalls.begin()->second).read_right;
    if (right == ReadRight::kRecalled) right = ReadRight::kNone;
    holder.recalls.erase(holder.recalls.begin());
  }
  std::vector<Recall> recalls;
  for (const auto& [sequence, delegation_id] : holder.recalls) {
    if (recalls.size() == max_count) break;
    recalls.push_back({sequence, delegation_id, holder.delegations.at(delegation_id).file_id});
  }
  return recalls;
}

bool DelegationTable::HasDelegation(HolderKey key, uint64_t delegation_id) const {
  const auto holder = holders_.find(key);
  return holder != holders_.end() && holder->second.delegations.contains(delegation_id);
}

std::vector<DelegationTable::Conflict> DelegationTable::RecallFile(FileId file_id, uint64_t version,
                                                                   SessionId session_id) {
  std::vector<Conflict> conflicts;
  const auto file = delegations_by_file_.find(file_id);
  if (file == delegations_by_file_.end()) return conflicts;
  for (const auto& [key, delegation_id] : file->second) {
    if (session_id != 0 && holders_.at(key).session_id == session_id) continue;
    const Conflict conflict = {key, delegation_id, version};
    if (RecallDelegation(conflict)) conflicts.push_back(conflict);
  }
  return conflicts;
}

std::optional<DelegationTable::Entry> DelegationTable::FindNextDelegation(
    const Entry& entry) const {
  const std::pair position(entry.holder, entry.delegation_id);
  for (auto file = delegations_by_file_.lower_bound(entry.file_id);
       file != delegations_by_file_.end(); ++file) {
    const auto next =
        file->first == entry.file_id ? file->second.upper_bound(position) : file->second.begin();
    if (next != file->second.end()) return Entry{next->first, next->second, file->first};
  }
  return std::nullopt;
}

std::optional<DelegationTable::Entry> DelegationTable::FindNextTeamDelegation(
    TeamId team_id, const std::optional<Entry>& previous) const {
  for (auto holder = holders_.lower_bound(previous ? previous->holder : HolderKey{team_id});
       holder != holders_.end() && holder->first.team_id == team_id; ++holder) {
    const auto& delegations = holder->second.delegations;
    const auto next = previous && holder->first == previous->holder
                          ? delegations.upper_bound(previous->delegation_id)
                          : delegations.begin();
    if (next != delegations.end()) return Entry{holder->first, next->first, next->second.file_id};
  }
  return std::nullopt;
}

std::vector<TeamId> DelegationTable::ListTeams() const {
  std::vector<TeamId> team_ids;
  team_ids.reserve(team_counts_.size());
  for (const auto& [team_id, count] : team_counts_) team_ids.push_back(team_id);
  return team_ids;
}

bool DelegationTable::RecallDelegation(const Conflict& conflict) {
  Holder& holder = holders_.at(conflict.holder);
  Delegation& delegation = holder.delegations.at(conflict.delegation_id);
  if (!delegation.HasConflict(conflict.version)) return false;
  if (conflict.version == 0 && delegation.read_right == ReadRight::kRecalled) return true;
  if (delegation.read_right == ReadRight::kGranted) delegation.read_right = ReadRight::kRecalled;
  holder.recalls.erase(delegation.recall_sequence);
  delegation.recall_sequence = ++holder.last_recall_sequence;
  holder.recalls[delegation.recall_sequence] = conflict.delegation_id;
  return true;
}

TimePoint DelegationTable::GetConflictEnd(const Conflict& conflict) const {
  if (!HasDelegation(conflict.holder, conflict.delegation_id)) return TimePoint::min();
  const Holder& holder = holders_.at(conflict.holder);
  const Delegation& delegation = holder.delegations.at(conflict.delegation_id);
  const bool has_ended = delegation.is_expired || !delegation.HasConflict(conflict.version);
  return has_ended ? TimePoint::min() : holder.expiry_time;
}

void DelegationTable::MarkExpired(const Conflict& conflict) {
  holders_.at(conflict.holder).delegations.at(conflict.delegation_id).is_expired = true;
}

bool DelegationTable::RemoveExpired(TimePoint now, size_t max_count) {
  for (auto entry = holders_.begin(); entry != holders_.end();) {
    auto& [key, holder] = *entry;
    if (holder.expiry_time > now) {
      ++entry;
    } else if (max_count-- == 0) {
      return true;
    } else if (holder.delegations.empty()) {
      --team_counts_[key.team_id];
      entry = holders_.erase(entry);
    } else {
      ReleaseDelegation(key, holder.delegations.begin()->first);
    }
  }
  return false;
}

absl::Status DelegationTable::CheckTeamLimit(TeamId team_id) {
  if (team_counts_[team_id] < limits_.max_team_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrFormat("the team has too many delegations: limit=%d", limits_.max_team_count));
}

}  // namespace rackfs
