#include "master/service/commit_verifier.h"

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/crc32c.h"
#include "common/status.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/write_receipt.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentCheckCount = 16;
// A replica answers from memory.
constexpr Duration kCheckTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;

// The answers of the replicas of one chunk. The first confirmation suffices.
struct Inquiry {
  Inquiry(Runtime& runtime, int replica_count) : progress(runtime), pending_count(replica_count) {}

  ConditionVariable progress;
  int pending_count;
  bool is_confirmed = false;
  bool is_contradicted = false;
};

// `rpc` must outlive the task.
Task<> AskReplica(RpcClient& rpc, std::string address, proto::CheckRangeRequest request,
                  uint32_t expected_crc32c, TimePoint deadline, std::shared_ptr<Inquiry> inquiry) {
  const auto reply =
      co_await rpc.Call(kCheckRangeMethod, address, std::move(request), {.deadline = deadline});
  if (reply.ok() && reply->header.damaged_ranges().empty() &&
      reply->header.crc32c() == expected_crc32c) {
    inquiry->is_confirmed = true;
  } else if (!IsRetryable(reply.status())) {
    inquiry->is_contradicted = true;
  }
  --inquiry->pending_count;
  inquiry->progress.NotifyAll();
}

}  // namespace

Task<absl::Status> CommitVerifier::VerifyCommits(TeamId caller,
                                                 std::span<proto::MutationRequest> mutations,
                                                 FairQueue::Permit& permit, TimePoint deadline) {
  // The commits of small files share their chunk summaries.
  std::map<std::tuple<ChunkId, uint64_t, uint32_t>, proto::ChunkSummary> unproven_chunks;
  for (proto::MutationRequest& mutation : mutations) {
    if (!mutation.has_commit()) continue;
    proto::Commit& commit = *mutation.mutable_commit();
    for (int index = 0; index < commit.chunks_size(); ++index) {
      const proto::ChunkSummary& chunk = commit.chunks(index);
      if (!ExtendsOpenChunk(caller, mutation.session_id(), chunk) ||
          (index < commit.receipts_size() &&
           HasValidReceipt(keys_, commit.receipts(index), chunk))) {
        continue;
      }
      unproven_chunks[{chunk.chunk_id(), chunk.length(), chunk.crc32c()}] = chunk;
    }
    commit.clear_receipts();
  }
  while (!unproven_chunks.empty()) {
    permit.reset();
    std::vector<Task<absl::Status>> checks;
    while (!unproven_chunks.empty() && checks.size() < kMaxConcurrentCheckCount) {
      checks.push_back(
          ConfirmOrSeal(unproven_chunks.extract(unproven_chunks.begin()).mapped(), deadline));
    }
    for (const absl::Status& status : co_await WaitForAll(runtime_, std::move(checks))) {
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return absl::OkStatus();
}

bool CommitVerifier::ExtendsOpenChunk(TeamId caller, SessionId session_id,
                                      const proto::ChunkSummary& chunk) const {
  const ClusterState& state = log_.GetClusterState();
  const auto entry = state.GetOpenChunks().find(chunk.chunk_id());
  return entry != state.GetOpenChunks().end() && entry->second == session_id &&
         log_.GetState().FindSessionTeam(session_id) == caller &&
         chunk.length() > state.GetChunks().FindChunk(chunk.chunk_id())->length &&
         chunk.length() <= kMaxChunkBytes;
}

Task<absl::Status> CommitVerifier::ConfirmOrSeal(proto::ChunkSummary chunk, TimePoint deadline) {
  CO_RETURN_IF_ERROR(locator_.CheckCanSignTokens());
  if (!log_.GetClusterState().GetOpenChunks().contains(chunk.chunk_id()))
    co_return absl::OkStatus();
  // Only the new bytes are checked, because the work of a replica grows with their records.
  const ChunkRecord committed = *log_.GetClusterState().GetChunks().FindChunk(chunk.chunk_id());
  if (chunk.length() <= committed.length) co_return absl::OkStatus();
  const uint64_t added_length = chunk.length() - committed.length;
  const uint32_t added_crc32c = chunk.crc32c() ^ CombineCrc32c(committed.crc32c, 0, added_length);
  proto::LocatedExtent extent;
  extent.mutable_extent()->set_chunk_id(chunk.chunk_id());
  extent.mutable_extent()->set_length(chunk.length());
  locator_.LocateExtent(extent, /*include_details=*/false);
  const auto inquiry = std::make_shared<Inquiry>(runtime_, extent.replicas_size());
  for (const proto::ReplicaLocation& replica : extent.replicas()) {
    proto::CheckRangeRequest request;
    request.set_read_token(extent.read_token());
    request.set_disk_id(replica.disk_id());
    request.set_offset(committed.length);
    request.set_length(added_length);
    runtime_.Spawn(AskReplica(rpc_, replica.address(), std::move(request), added_crc32c,
                              std::min(deadline, runtime_.GetTime() + kCheckTimeout), inquiry));
  }
  co_await inquiry->progress.WaitUntil(
      [&] { return inquiry->is_confirmed || inquiry->pending_count == 0; });
  if (inquiry->is_confirmed) co_return absl::OkStatus();
  if (!inquiry->is_contradicted) {
    co_return MakeOverloadedError(
        absl::StrFormat("no replica has confirmed the commit yet: chunk_id=%016x",
                        chunk.chunk_id()),
        kRetryDelay);
  }
  spdlog::warn(
      "sealing a chunk whose replica contradicts a commit: chunk_id={:016x} length={} "
      "crc32c={:08x}",
      chunk.chunk_id(), chunk.length(), chunk.crc32c());
  proto::ClusterCommand command;
  command.mutable_seal_chunks()->add_chunk_ids(chunk.chunk_id());
  const absl::Status status = (co_await log_.ProposeCommand(std::move(command))).status();
  // The outcome of the seal may be unknown, but the commit has not been proposed.
  co_return status.ok() ? status : MakeOverloadedError(std::string(status.message()), kRetryDelay);
}

}  // namespace rackfs
