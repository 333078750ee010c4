#include "master/survivor_suffix.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/status.h"
#include "master/restore/server_quorum.h"
#include "metadata/metadata_state.h"
#include "paxos/protocol.h"
#include "protocol/chunkserver_methods.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr size_t kMaxConcurrentCalls = 256;

enum class StampEvidence : uint8_t { kUnknown, kNoLaterBallot, kLaterBallot };

StampEvidence ClassifyStamp(const proto::LeaderStamp& stamp, uint64_t history_id,
                            Ballot last_ballot) {
  // A formatted server has no stamp, and that of a later restore has overwritten the relevant one.
  const Ballot ballot = {stamp.ballot_round(), stamp.ballot_boot_id()};
  if (stamp.history_id() != history_id ||
      paxos::GetRestoreEpoch(ballot) > paxos::GetRestoreEpoch(last_ballot)) {
    return StampEvidence::kUnknown;
  }
  return ballot > last_ballot ? StampEvidence::kLaterBallot : StampEvidence::kNoLaterBallot;
}

// Returns the index up to which the survivor's log equals that of the later leader of `stamp`. A
// process appends two different entries at one index only with another proposer between them, so
// the first difference of the logs is one of their proposers.
LogIndex FindLastChosenIndex(const MasterDirectoryInfo& info, const proto::LeaderStamp& stamp) {
  const auto& first_indexes = stamp.proposer_first_log_indexes();
  LogIndex index = info.commit_log_index;
  for (const uint64_t boot_id : info.uncommitted_boot_ids) {
    const auto count = std::ranges::upper_bound(first_indexes, index + 1) - first_indexes.begin();
    if (index + 1 >= stamp.first_log_index() || count == 0 ||
        count > stamp.proposer_boot_ids_size() ||
        stamp.proposer_boot_ids(static_cast<int>(count - 1)) != boot_id) {
      break;
    }
    ++index;
  }
  return index;
}

// True if `stamp` does not name the proposer at the survivor's first uncommitted index: too many
// leaders have followed, the last is of release 0.4.0, or it did not list the survivor as lagging.
bool LacksFirstProposer(const MasterDirectoryInfo& info, const proto::LeaderStamp& stamp) {
  const auto& first_indexes = stamp.proposer_first_log_indexes();
  const LogIndex first_known_index =
      first_indexes.empty() ? stamp.first_log_index() : first_indexes[0];
  return first_known_index > info.commit_log_index + 1;
}

// Leaves `stamp` empty unless `server` answers. Reference parameters must outlive the call.
Task<> FetchStamp(Runtime& runtime, RpcClient& rpc_client, const ServerRecord& server,
                  proto::LeaderStamp& stamp) {
  const auto reply = co_await rpc_client.Call(kGetRegistrationMethod, server.address, {},
                                              {.deadline = runtime.GetTime() + kCallTimeout});
  if (reply.ok() && reply->header.name() == server.name) stamp = reply->header.highest_stamp();
}

// Returns one stamp for each index of `servers`, which must outlive the call.
Task<std::vector<proto::LeaderStamp>> FetchStamps(Runtime& runtime, RpcClient& rpc_client,
                                                  const ServerTable& servers) {
  std::vector<proto::LeaderStamp> stamps(servers.GetServerCount());
  TaskGroup calls(runtime);
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    if (servers.GetServer(index).is_removed) continue;
    co_await calls.WaitForCapacity(kMaxConcurrentCalls);
    calls.Spawn(FetchStamp(runtime, rpc_client, servers.GetServer(index), stamps[index]));
  }
  co_await calls.Join();
  co_return stamps;
}

}  // namespace

Task<absl::StatusOr<LogIndex>> FindLastKeptIndex(Runtime& runtime, RpcClient& rpc_client,
                                                 Disk& disk, PaxosOptions options) {
  MetadataState state;
  CO_ASSIGN_OR_RETURN(const MasterDirectoryInfo info,
                      co_await LoadCommittedState(runtime, disk, std::move(options), state));
  const uint64_t entry_count = info.last_log_index - info.commit_log_index;
  const ClusterState& cluster = state.GetClusterState();
  const auto stamps = co_await FetchStamps(runtime, rpc_client, cluster.GetServers());
  const auto get_evidence = [&](const proto::LeaderStamp& stamp) {
    return ClassifyStamp(stamp, cluster.GetHistoryId(), info.last_ballot);
  };
  std::optional<LogIndex> chosen_index;
  bool has_later_ballot = false;
  for (const proto::LeaderStamp& stamp : stamps) {
    if (get_evidence(stamp) != StampEvidence::kLaterBallot) continue;
    has_later_ballot = true;
    if (LacksFirstProposer(info, stamp)) continue;
    chosen_index = std::max(chosen_index.value_or(0), FindLastChosenIndex(info, stamp));
  }
  if (chosen_index) {
    spdlog::warn(
        "the cluster continued without this master, so only the uncommitted log entries that its "
        "successors had are kept: entry_count={} discarded_count={}",
        entry_count, info.last_log_index - *chosen_index);
    co_return *chosen_index;
  }
  if (has_later_ballot) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "the log ends with uncommitted entries, and no chunkserver shows whether the later "
        "leaders have replaced them: entry_count=%d; use a later survivor or backup, or pass "
        "--uncommitted=discard",
        entry_count));
  }
  if (IsServerQuorum(cluster.GetServers(), cluster.GetChunks(), [&](ServerIndex index) {
        return get_evidence(stamps[index]) == StampEvidence::kNoLaterBallot;
      })) {
    co_return info.last_log_index;
  }
  co_return absl::FailedPreconditionError(absl::StrFormat(
      "the log ends with uncommitted entries, and too few chunkservers show whether a later leader "
      "replaced them: entry_count=%d confirming_server_count=%d; start the chunkservers, or pass "
      "--uncommitted=keep if this master ran as long as the others, else --uncommitted=discard",
      entry_count, std::ranges::count(stamps, StampEvidence::kNoLaterBallot, get_evidence)));
}

}  // namespace rackfs
