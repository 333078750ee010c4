#include "metadata/teams/session_table.h"

#include <algorithm>
#include <bit>

namespace rackfs::metadata {

void SessionTable::AddResult(Session& session, uint64_t sequence, std::string result) {
  session.result_bytes += result.size();
  memory_.AddBytes(session.team_id, kSessionResultBytes + std::ssize(result));
  session.results.emplace_hint(session.results.end(), sequence, std::move(result));
}

void SessionTable::AdvanceFirstPending(Session& session, uint64_t sequence) {
  session.first_pending_sequence = std::max(session.first_pending_sequence, sequence);
  auto& results = session.results;
  while (!results.empty() && results.begin()->first < session.first_pending_sequence) {
    const std::string& result = results.begin()->second;
    session.result_bytes -= result.size();
    memory_.AddBytes(session.team_id, -kSessionResultBytes - std::ssize(result));
    results.erase(results.begin());
  }
}

void SessionTable::RecordChangedFile(Session& session, FileId file_id, int64_t change_time_unix_ns,
                                     int64_t expired_unix_ns) {
  auto& files = session.changed_files;
  const int64_t previous_count = std::ssize(files);
  // Examining only powers of two keeps the amortized cost constant.
  if (std::has_single_bit(files.size()) && !files.contains(file_id)) {
    std::vector<int64_t> times;
    for (const auto& file : files) times.push_back(file.second);
    const auto median = times.begin() + std::ssize(times) / 2;
    std::ranges::nth_element(times, median);
    if (*median <= expired_unix_ns || files.size() >= kMaxChangedFileCount) {
      absl::erase_if(files, [&](const auto& file) { return file.second <= *median; });
    }
  }
  files[file_id] = change_time_unix_ns;
  memory_.AddBytes(session.team_id, (std::ssize(files) - previous_count) * kChangedFileBytes);
}

const Session* SessionTable::FindSession(SessionId session_id) const {
  const auto& shard = shards_.GetPage(session_id % kShardCount);
  const auto entry = shard.find(session_id);
  return entry == shard.end() ? nullptr : &entry->second;
}

Session& SessionTable::GetMutable(SessionId session_id) {
  return shards_.GetMutablePage(session_id % kShardCount).at(session_id);
}

size_t SessionTable::GetSessionCount(TeamId team_id) const {
  const auto entry = session_counts_.find(team_id);
  return entry == session_counts_.end() ? 0 : entry->second;
}

std::vector<SessionId> SessionTable::ListSessionIds() const {
  std::vector<SessionId> session_ids;
  for (size_t index = 0; index < kShardCount; ++index) {
    for (const auto& [session_id, session] : shards_.GetPage(index)) {
      session_ids.push_back(session_id);
    }
  }
  std::ranges::sort(session_ids);
  return session_ids;
}

Session& SessionTable::AddSession(SessionId session_id, TeamId team_id) {
  ++session_counts_[team_id];
  memory_.AddBytes(team_id, kSessionBytes);
  return shards_.GetMutablePage(session_id % kShardCount)[session_id] = {.team_id = team_id};
}

void SessionTable::RemoveSession(SessionId session_id) {
  const Session& session = GetMutable(session_id);
  --session_counts_[session.team_id];
  memory_.AddBytes(session.team_id, -kSessionBytes -
                                        kChangedFileBytes * std::ssize(session.changed_files) -
                                        kSessionResultBytes * std::ssize(session.results) -
                                        static_cast<int64_t>(session.result_bytes));
  shards_.GetMutablePage(session_id % kShardCount).erase(session_id);
}

}  // namespace rackfs::metadata
