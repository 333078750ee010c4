#include "master/control/inventory/finding_collector.h"

#include <algorithm>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentServers = 64;

}  // namespace

FindingCollector::FindingCollector(LeaderContext& context, ReplicaChecker& checker)
    : context_(context),
      checker_(checker),
      queue_(context, kMaxConcurrentServers,
             [this](ServerIndex server) { return CollectFindings(server); }) {}

Task<absl::Status> FindingCollector::CollectFindings(ServerIndex server) {
  const ServerRecord record = context_.GetServers().GetServer(server);
  const auto reachable_disk = std::ranges::find_if(
      record.disks, [&](DiskIndex disk) { return context_.CheckCallable(disk).ok(); });
  if (reachable_disk == record.disks.end()) co_return absl::OkStatus();

  proto::CollectFindingsRequest request;
  request.set_boot_id(record.boot_id);
  // The second call acknowledges the findings of the first. Any that it returns are collected in
  // the next run.
  CO_ASSIGN_OR_RETURN(
      const proto::CollectFindingsResponse reply,
      co_await context_.CallServerOfDisk(kCollectFindingsMethod, *reachable_disk, request));
  if (reply.boot_id() != record.boot_id || reply.findings().empty()) co_return absl::OkStatus();

  absl::btree_map<DiskIndex, OutcomesByChunk> outcomes_by_disk;
  for (const proto::CollectFindingsResponse::Finding& finding : reply.findings()) {
    request.set_acknowledged_sequence(
        std::max(request.acknowledged_sequence(), finding.sequence()));
    if (const std::optional<DiskIndex> disk = context_.GetServers().FindDisk(finding.disk_id())) {
      outcomes_by_disk[*disk][finding.chunk_id()] = finding.outcome();
    }
  }
  for (auto& [disk, outcomes] : outcomes_by_disk) {
    CO_RETURN_IF_ERROR(co_await checker_.MarkReplicas(disk, std::move(outcomes)));
  }
  co_return (co_await context_.CallServerOfDisk(kCollectFindingsMethod, *reachable_disk, request))
      .status();
}

}  // namespace rackfs
