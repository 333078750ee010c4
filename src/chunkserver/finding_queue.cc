#include "chunkserver/finding_queue.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace rackfs {
namespace {

constexpr size_t kMaxFindingCount = 4096;

using Finding = proto::CollectFindingsResponse::Finding;

}  // namespace

void FindingQueue::AddFinding(DiskId disk_id, ChunkId chunk_id, proto::ReplicaOutcome outcome) {
  if (findings_.size() == kMaxFindingCount || findings_.contains({disk_id, chunk_id})) return;
  Finding& finding = findings_[{disk_id, chunk_id}];
  finding.set_sequence(++last_sequence_);
  finding.set_disk_id(disk_id);
  finding.set_chunk_id(chunk_id);
  finding.set_outcome(outcome);
  spdlog::warn("replica of chunk {:016x} on disk {:016x} is {}", chunk_id, disk_id,
               outcome == proto::REPLICA_OUTCOME_MISSING ? "missing" : "damaged");
  GetCounter("rackfs_chunkserver_findings_total", "Damaged or missing replicas that reads found.")
      .Increment();
}

proto::CollectFindingsResponse FindingQueue::CollectFindings(uint64_t acknowledged_sequence) {
  std::erase_if(findings_, [&](const auto& entry) {
    return entry.second.sequence() <= acknowledged_sequence;
  });
  proto::CollectFindingsResponse response;
  for (const auto& [replica, finding] : findings_) *response.add_findings() = finding;
  std::sort(
      response.mutable_findings()->begin(), response.mutable_findings()->end(),
      [](const Finding& left, const Finding& right) { return left.sequence() < right.sequence(); });
  return response;
}

}  // namespace rackfs
