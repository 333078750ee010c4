// The operations of ClientCore that examine a file without transferring its data.

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "client/client_core.h"
#include "client/posix_attributes.h"
#include "client/proto_conversion.h"
#include "client/read/extent_reader.h"
#include "client/stripe_checks.h"
#include "common/crc32c.h"
#include "metadata/cluster/redundancy_policy.h"
#include "protocol/block_checksums.h"

namespace rackfs {
namespace {

// The extents, or parts of extents, that are examined concurrently.
constexpr size_t kBatchSize = 16;

// Bounds the disk time of one CheckRange request.
constexpr uint64_t kMaxVerifiedBytes = 32 * kMiB;
constexpr int kMaxVerificationAttemptCount = 3;
constexpr Duration kStripeCheckPollInterval = 10ms;

// A range of a file that lies within `extent`.
struct ExtentPart {
  ExtentPointer extent;
  FileRange range;
};

// What the replicas of a part, or one of them, have shown.
struct PartCheck {
  std::vector<ReplicaProblem> problems;
  // Set if a problem is only that a replica without a known fault has not answered. The cause can
  // then be the client, its link or the load.
  absl::Status missing_answer;
  // The disks that have answered with an error, as they do after their replica has moved.
  std::vector<DiskId> refusing_disk_ids;
  // A verification has found no intact replica of a parity or vacant member of the part's stripe.
  bool has_degraded_stripe = false;
};

// Returns the next parts, of at most `max_length` bytes each, and advances `offset` past them.
Task<absl::StatusOr<std::vector<ExtentPart>>> TakeParts(ExtentCache& extents, uint64_t& offset,
                                                        uint64_t end, uint64_t max_length) {
  std::vector<ExtentPart> parts;
  while (offset < end && parts.size() < kBatchSize) {
    CO_ASSIGN_OR_RETURN(ExtentPointer extent,
                        co_await extents.ResolveExtent(offset, end, {.is_continuation = true}));
    uint64_t length = std::min(GetExtentEnd(*extent), end) - offset;
    if (extent->extent().chunk_id() != 0) length = std::min(length, max_length);
    parts.push_back({std::move(extent), {offset, length}});
    offset += length;
  }
  co_return parts;
}

// As TakeParts(), but if the file has been rewritten, it replaces `extents` with the current
// version. Returns no part at the end of that.
Task<absl::StatusOr<std::vector<ExtentPart>>> TakeCurrentParts(
    ClientContext& context, std::shared_ptr<ExtentCache>& extents, uint64_t& offset, uint64_t end,
    uint64_t max_length) {
  const uint64_t start = offset;
  auto parts =
      co_await TakeParts(*extents, offset, std::min(end, extents->GetFileInfo().size), max_length);
  if (GetReason(parts.status()) != ErrorReason::kFileChanged) co_return parts;
  offset = start;
  CO_ASSIGN_OR_RETURN(
      extents, co_await ExtentCache::Open(context, extents->GetReference(), {start, end - start},
                                          /*include_replica_details=*/true));
  // Another lookup could find yet another version.
  uint64_t cached_end = start;
  while (const ExtentPointer extent = extents->FindExtent(cached_end)) {
    cached_end = GetExtentEnd(*extent);
  }
  co_return co_await TakeParts(*extents, offset, cached_end, max_length);
}

uint64_t GetChunkOffset(const ExtentPart& part) {
  return part.extent->extent().chunk_offset() + part.range.offset - part.extent->file_offset();
}

// The committed checksum outlives the data, so a range without a good replica must be read. Damaged
// replicas may still supply all of its blocks together.
Task<absl::StatusOr<uint32_t>> ComputePartChecksum(ExtentReader& replicas, ExtentPart part) {
  const auto [start, length] = part.range;
  if (!IsExtentLost(*part.extent)) co_return co_await replicas.FetchChecksum(start, length);
  uint32_t crc32c = 0;
  for (uint64_t offset = 0; offset < length; offset += kFrameBytes) {
    const auto result =
        co_await replicas.ReadRange(start + offset, std::min(kFrameBytes, length - offset));
    CO_RETURN_IF_ERROR(result.status);
    crc32c = CombineCrc32c(crc32c, result.crc32c, result.data.size());
  }
  co_return crc32c;
}

ReplicaProblem MakeProblem(const ExtentPart& part, FileRange range, const ReplicaInfo& replica,
                           std::string description) {
  return {range, part.extent->extent().chunk_id(), replica, std::move(description),
          /*is_unreachable=*/replica.state == "dead"};
}

// Asks one replica for `part`, which with `verify_data` it reads from its disk. Returns the file
// ranges that it cannot supply.
Task<PartCheck> VerifyReplica(ClientContext& context, ExtentPart part, size_t replica_index,
                              bool verify_data) {
  const ReplicaInfo replica = DecodeReplicaInfo(part.extent->replicas(replica_index));
  const auto make_problem = [&](FileRange range, std::string description) {
    return MakeProblem(part, range, replica, std::move(description));
  };
  // A damaged replica, or one on an unhealthy disk, may still be intact in part.
  const bool is_unreliable = replica.state == "unhealthy" || replica.state == "suspect";
  if (replica.state != "good" && replica.state != "damaged" && !is_unreliable) {
    co_return PartCheck{{make_problem(part.range, replica.state)}};
  }
  const uint64_t chunk_offset = GetChunkOffset(part);
  const TimePoint start_time = context.runtime.GetTime();
  // The other verifications of this client can be the load that is refused.
  const auto get_deadline = [&] {
    return std::max(start_time, context.verification_time) + context.config.timeout;
  };
  absl::StatusOr<proto::CheckRangeResponse> response;
  Backoff backoff;
  int failure_count = 0;
  do {
    response = co_await CheckReplicaRange(context, part.extent, replica_index,
                                          {chunk_offset, part.range.length}, verify_data);
    if (!IsOverloaded(response.status())) ++failure_count;
  } while (IsRetryable(response.status()) && failure_count < kMaxVerificationAttemptCount &&
           co_await backoff.WaitForRetry(context.runtime, response.status(), get_deadline()));
  if (const absl::Status& error = response.status(); !error.ok()) {
    const bool is_transient = IsRetryable(error) || GetReason(error) == ErrorReason::kTokenExpired;
    const bool has_known_fault =
        replica.state == "unhealthy" || part.extent->replicas(replica_index).is_suspect();
    ReplicaProblem problem = make_problem(part.range, std::string(error.message()));
    problem.is_unreachable = is_transient;
    PartCheck check = {{std::move(problem)}};
    if (is_transient && !has_known_fault) check.missing_answer = error;
    if (!is_transient) check.refusing_disk_ids.push_back(replica.disk_id);
    co_return check;
  }
  context.verification_time = context.runtime.GetTime();
  std::vector<ReplicaProblem> problems;
  for (const proto::ByteRange& damage : response->damaged_ranges()) {
    const uint64_t start = std::max(damage.offset(), chunk_offset);
    const uint64_t end =
        std::min(damage.offset() + damage.length(), chunk_offset + part.range.length);
    if (start >= end) continue;
    problems.push_back(
        make_problem({part.range.offset + start - chunk_offset, end - start}, "damaged"));
  }
  // These ranges are empty, because all bytes may still be readable.
  if (is_unreliable) problems.push_back(make_problem({part.range.offset, 0}, replica.state));
  if (response->has_damaged_metadata()) {
    problems.push_back(make_problem({part.range.offset, 0}, "damaged record header or index"));
  }
  co_return PartCheck{std::move(problems)};
}

void MergePartCheck(const PartCheck& found, PartCheck& check) {
  check.problems.insert(check.problems.end(), found.problems.begin(), found.problems.end());
  std::ranges::copy(found.refusing_disk_ids, std::back_inserter(check.refusing_disk_ids));
  if (!found.missing_answer.ok() && !IsOverloaded(check.missing_answer)) {
    check.missing_answer = found.missing_answer;
  }
}

Task<PartCheck> CheckReplicas(ClientContext& context, ExtentPart part, bool verify_data,
                              bool asks_suspect_replicas) {
  PartCheck check;
  std::vector<Task<PartCheck>> verifications;
  for (int index = 0; index < part.extent->replicas_size(); ++index) {
    const proto::ReplicaLocation& replica = part.extent->replicas(index);
    const ReplicaInfo info = DecodeReplicaInfo(replica);
    // Masters that have lost history cannot vouch for a replica that they record as good.
    const bool is_unconfirmed = info.state == "good" && replica.is_suspect();
    if (info.state == "suspect" ? asks_suspect_replicas : verify_data || is_unconfirmed) {
      verifications.push_back(VerifyReplica(context, part, index, verify_data));
    } else if (info.state != "good") {
      check.problems.push_back(MakeProblem(part, part.range, info, info.state));
    }
  }
  for (const auto& found : co_await WaitForAll(context.runtime, std::move(verifications))) {
    MergePartCheck(found, check);
  }
  co_return check;
}

// Adds the ranges of `part` whose intact replicas are in too few racks to `check`.
void ClassifyRanges(const ExtentPart& part, const PartCheck& result, FileCheck& check) {
  if (part.extent->extent().chunk_id() == 0) return;
  const std::vector<ReplicaProblem>& problems = result.problems;
  std::set<uint64_t> boundaries = {part.range.offset + part.range.length};
  for (const ReplicaProblem& problem : problems) {
    boundaries.insert({problem.range.offset, problem.range.offset + problem.range.length});
  }
  boundaries.erase(part.range.offset);
  // A cold chunk lists fewer than three replicas until its conversion to standard is complete.
  const RedundancyPolicy policy(
      part.extent->is_single_copy()
          ? 1
          : std::clamp<size_t>(part.extent->replicas_size(), 1, kReplicaCount));
  // The masters examine the cold stripe of a good replica only if another member is absent.
  const bool is_stripe_degraded =
      (part.extent->is_single_copy() || part.extent->replicas_size() < int{kReplicaCount}) &&
      (result.has_degraded_stripe ||
       (part.extent->parity_state() != proto::LocatedExtent::PARITY_STATE_NONE &&
        part.extent->parity_state() != proto::LocatedExtent::PARITY_STATE_UNEXAMINED));
  uint64_t start = part.range.offset;
  for (const uint64_t end : boundaries) {
    std::set<std::string> racks;
    bool is_readable = false;
    bool has_unreachable_replica = false;
    for (const proto::ReplicaLocation& replica : part.extent->replicas()) {
      const auto covers_range = [&](const ReplicaProblem& problem) {
        return problem.replica.disk_id == replica.disk_id() && problem.range.offset <= start &&
               start < problem.range.offset + problem.range.length;
      };
      if (const auto problem = std::ranges::find_if(problems, covers_range);
          problem != problems.end()) {
        has_unreachable_replica |= problem->is_unreachable;
        continue;
      }
      is_readable = true;
      if (!replica.is_disk_unhealthy() && replica.state() != "suspect")
        racks.insert(replica.rack());
    }
    if (is_stripe_degraded || !policy.HasEnoughRacks(racks.size())) {
      std::vector<FileRange>& unreadable_ranges =
          has_unreachable_replica ? check.unavailable_ranges : check.lost_ranges;
      AppendRange({start, end - start},
                  is_readable ? check.under_replicated_ranges : unreadable_ranges);
    }
    start = end;
  }
}

bool HasUnreadableRange(const ExtentPart& part, const PartCheck& result) {
  FileCheck check;
  ClassifyRanges(part, result, check);
  return !check.lost_ranges.empty() || !check.unavailable_ranges.empty();
}

bool HasReplicaInState(const ExtentPart& part, std::string_view state) {
  return std::ranges::count(part.extent->replicas(), state, &proto::ReplicaLocation::state) > 0;
}

bool CanParitySupply(const proto::LocatedExtent& extent) {
  return extent.parity_state() == proto::LocatedExtent::PARITY_STATE_DECODABLE ||
         extent.parity_state() == proto::LocatedExtent::PARITY_STATE_REBUILDABLE;
}

// Only a range that would count as unreadable causes further requests: to suspect replicas, whose
// servers may be silent, and to damaged ones, of which the masters do not know the intact blocks.
Task<PartCheck> FindProblems(ClientContext& context, ExtentPart part, bool verify_data) {
  PartCheck result =
      co_await CheckReplicas(context, part, verify_data, /*asks_suspect_replicas=*/false);
  if (HasReplicaInState(part, "suspect") && HasUnreadableRange(part, result)) {
    result = co_await CheckReplicas(context, part, verify_data, /*asks_suspect_replicas=*/true);
  }
  if (verify_data || !HasReplicaInState(part, "damaged") || CanParitySupply(*part.extent) ||
      !HasUnreadableRange(part, result)) {
    co_return result;
  }
  result = {};
  for (uint64_t offset = 0; offset < part.range.length; offset += kMaxVerifiedBytes) {
    const ExtentPart slice = {
        part.extent,
        {part.range.offset + offset, std::min(kMaxVerifiedBytes, part.range.length - offset)}};
    MergePartCheck(co_await CheckReplicas(context, slice, /*verify_data=*/true,
                                          /*asks_suspect_replicas=*/true),
                   result);
  }
  co_return result;
}

// Returns the missing answer of a part if it is a refusal, or if a range would count as unreadable.
absl::Status CheckIsReportable(const std::vector<ExtentPart>& parts,
                               const std::vector<PartCheck>& results) {
  for (size_t index = 0; index < parts.size(); ++index) {
    const absl::Status& error = results[index].missing_answer;
    if (error.ok()) continue;
    if (IsOverloaded(error) || HasUnreadableRange(parts[index], results[index])) return error;
  }
  return absl::OkStatus();
}

// True if `extent`, which was looked up after `result`, no longer lists a disk that has refused.
bool HasMovedReplica(const PartCheck& result, const proto::LocatedExtent& extent) {
  return std::ranges::any_of(result.refusing_disk_ids, [&](DiskId disk_id) {
    return std::ranges::count(extent.replicas(), disk_id, &proto::ReplicaLocation::disk_id) == 0;
  });
}

// True if a refusal in `results` may be due to a move, a compaction or a rewrite since the lookup
// of `parts`. The arguments must outlive the task.
Task<absl::StatusOr<bool>> HasStaleLocation(ExtentCache& extents,
                                            const std::vector<ExtentPart>& parts,
                                            const std::vector<PartCheck>& results) {
  const uint64_t end = parts.back().range.offset + parts.back().range.length;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (results[index].refusing_disk_ids.empty()) continue;
    const ExtentPart& part = parts[index];
    extents.InvalidateExtent(part.extent);
    const absl::StatusOr<ExtentPointer> extent =
        co_await extents.ResolveExtent(part.range.offset, end, {.is_continuation = true});
    if (GetReason(extent.status()) == ErrorReason::kFileChanged) co_return true;
    CO_RETURN_IF_ERROR(extent.status());
    if ((*extent)->extent().chunk_id() != part.extent->extent().chunk_id() ||
        HasMovedReplica(results[index], **extent)) {
      co_return true;
    }
  }
  co_return false;
}

// Extends a recent problem if `problem` continues it.
void AppendProblem(const ReplicaProblem& problem, std::vector<ReplicaProblem>& problems) {
  for (auto other = problems.rbegin();
       other != problems.rend() && other->chunk_id == problem.chunk_id; ++other) {
    if (other->replica.disk_id == problem.replica.disk_id &&
        other->description == problem.description &&
        other->range.offset + other->range.length == problem.range.offset) {
      other->range.length += problem.range.length;
      return;
    }
  }
  problems.push_back(problem);
}

// Returns the parts, from `offset` on, of the members of a stripe that no file uses. Their ranges
// are offsets in their chunks.
Task<absl::StatusOr<std::vector<ExtentPart>>> LocateStripeParts(ClientContext& context,
                                                                uint64_t stripe_id,
                                                                uint64_t offset) {
  proto::QueryRequest request;
  request.mutable_locate_stripe()->set_stripe_id(stripe_id);
  CO_ASSIGN_OR_RETURN(proto::QueryResponse response,
                      co_await context.masters.SendQuery(request, {.is_continuation = true}));
  std::vector<ExtentPart> parts;
  for (proto::LocatedExtent& member : *response.mutable_extents()) {
    const uint64_t length = member.extent().length();
    if (offset >= length) continue;
    parts.push_back({std::make_shared<const proto::LocatedExtent>(std::move(member)),
                     {offset, std::min(kMaxVerifiedBytes, length - offset)}});
  }
  co_return parts;
}

// Reads the parity and vacant members of a stripe. The ranges of the problems are chunk offsets.
Task<absl::StatusOr<PartCheck>> VerifyStripe(ClientContext& context, uint64_t stripe_id) {
  PartCheck check;
  for (uint64_t offset = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto parts, co_await LocateStripeParts(context, stripe_id, offset));
    if (parts.empty()) co_return check;
    std::vector<Task<PartCheck>> tasks;
    tasks.reserve(parts.size());
    for (const ExtentPart& part : parts) {
      tasks.push_back(
          CheckReplicas(context, part, /*verify_data=*/true, /*asks_suspect_replicas=*/false));
    }
    const auto results = co_await WaitForAll(context.runtime, std::move(tasks));
    PartCheck findings;
    for (const PartCheck& result : results) MergePartCheck(result, findings);
    if (IsOverloaded(findings.missing_answer)) co_return findings.missing_answer;
    if (!findings.refusing_disk_ids.empty()) {
      CO_ASSIGN_OR_RETURN(const auto current_parts,
                          co_await LocateStripeParts(context, stripe_id, offset));
      bool is_stale = current_parts.size() != parts.size();
      for (size_t index = 0; !is_stale && index < parts.size(); ++index) {
        is_stale = HasMovedReplica(results[index], *current_parts[index].extent);
      }
      if (is_stale) continue;
    }
    for (size_t index = 0; index < parts.size(); ++index) {
      check.has_degraded_stripe |= HasUnreadableRange(parts[index], results[index]);
    }
    for (const ReplicaProblem& problem : findings.problems) AppendProblem(problem, check.problems);
    offset += kMaxVerifiedBytes;
  }
}

// Returns true if the stripe of `part` lacks a parity or vacant member. The first check of a stripe
// adds its problems to `check`. The arguments must outlive the task.
Task<absl::StatusOr<bool>> CheckStripeOfPart(ClientContext& context, const ExtentPart& part,
                                             StripeChecks& stripe_checks, FileCheck& check) {
  using State = StripeChecks::State;
  if (part.extent->parity_state() == proto::LocatedExtent::PARITY_STATE_NONE) co_return false;
  const uint64_t stripe_id = part.extent->stripe_id();
  stripe_checks.has_unverified_stripe |= stripe_id == 0;
  auto& states = stripe_checks.states_by_stripe_id;
  while (states.contains(stripe_id) && states[stripe_id] == State::kRunning) {
    co_await context.runtime.Sleep(kStripeCheckPollInterval);
  }
  if (states.contains(stripe_id)) co_return states[stripe_id] == State::kDegraded;
  if (stripe_checks.has_unverified_stripe) co_return false;
  states[stripe_id] = State::kRunning;
  absl::StatusOr<PartCheck> result = co_await VerifyStripe(context, stripe_id);
  if (!result.ok()) {
    states.erase(stripe_id);
    if (!absl::IsPermissionDenied(result.status()) && !absl::IsUnimplemented(result.status())) {
      co_return result.status();
    }
    stripe_checks.has_unverified_stripe = true;
    co_return false;
  }
  states[stripe_id] = result->has_degraded_stripe ? State::kDegraded : State::kIntact;
  for (ReplicaProblem& problem : result->problems) {
    problem.range = part.range;
    problem.description = "member of its stripe: " + problem.description;
    check.problems.push_back(std::move(problem));
  }
  co_return result->has_degraded_stripe;
}

// Adds `range`, which has no good replica, to a list of `check`: `fallback` unless parity helps.
// With `reader`, only bytes that have been decoded count as recoverable.
Task<> ClassifyByParity(const proto::LocatedExtent& extent, FileRange range, ExtentReader* reader,
                        std::vector<FileRange>& fallback, FileCheck& check) {
  if (reader == nullptr) {
    if (CanParitySupply(extent)) {
      AppendRange(range, check.recoverable_ranges);
    } else {
      const bool may_return =
          extent.parity_state() == proto::LocatedExtent::PARITY_STATE_UNAVAILABLE;
      AppendRange(range, may_return ? check.unavailable_ranges : fallback);
    }
    co_return;
  }
  for (uint64_t offset = range.offset, end = offset + range.length; offset < end;) {
    const auto result = co_await reader->ReadRange(offset, std::min(kFrameBytes, end - offset));
    if (!result.data.empty()) AppendRange({offset, result.data.size()}, check.recoverable_ranges);
    offset += result.data.size();
    if (result.status.ok()) continue;
    const bool is_lost = absl::IsDataLoss(result.status);
    const uint64_t chunk_offset = extent.extent().chunk_offset() + offset - extent.file_offset();
    const uint64_t length = is_lost ? GetBlockLength(chunk_offset, end - offset) : end - offset;
    AppendRange({offset, length}, is_lost ? fallback : check.unavailable_ranges);
    offset += length;
  }
}

// The arguments must outlive the task.
Task<> AddPartCheck(ClientContext& context, const ExtentCache& extents, const ExtentPart& part,
                    const PartCheck& result, bool verify_data, FileCheck& check) {
  for (const ReplicaProblem& problem : result.problems) AppendProblem(problem, check.problems);
  const proto::LocatedExtent::ParityState state = part.extent->parity_state();
  if (state == proto::LocatedExtent::PARITY_STATE_NONE) {
    if (part.extent->extent().chunk_id() != 0) check.bytes_without_parity += part.range.length;
    ClassifyRanges(part, result, check);
    co_return;
  }
  const bool is_insufficient = state == proto::LocatedExtent::PARITY_STATE_INSUFFICIENT;
  if (is_insufficient || state == proto::LocatedExtent::PARITY_STATE_UNAVAILABLE)
    check.bytes_without_parity += part.range.length;
  FileCheck replica_check;
  ClassifyRanges(part, result, replica_check);
  for (const FileRange& range : replica_check.under_replicated_ranges)
    AppendRange(range, check.under_replicated_ranges);
  std::map<uint64_t, std::pair<FileRange, std::vector<FileRange>*>> unreadable_ranges;
  for (const auto list : {&FileCheck::unavailable_ranges, &FileCheck::lost_ranges}) {
    for (const FileRange& range : replica_check.*list)
      unreadable_ranges[range.offset] = {range, &(check.*list)};
  }
  if (unreadable_ranges.empty()) co_return;
  // Its own cache keeps decoders out of the replica lists of `extents`.
  ExtentReader reader(
      context,
      std::make_shared<ExtentCache>(context, extents.GetReference(), extents.GetFileInfo(),
                                    /*include_replica_details=*/false),
      part.range.offset + part.range.length);
  const bool decodes =
      state == proto::LocatedExtent::PARITY_STATE_UNEXAMINED ||
      part.extent->has_damaged_members() ||
      (verify_data && (state == proto::LocatedExtent::PARITY_STATE_DECODABLE || is_insufficient));
  for (const auto& [offset, entry] : unreadable_ranges) {
    co_await ClassifyByParity(*part.extent, entry.first, decodes ? &reader : nullptr, *entry.second,
                              check);
  }
}

}  // namespace

Task<absl::StatusOr<FileChecksum>> ClientCore::ComputeChecksum(FileReference file,
                                                               FileRange range) {
  CO_ASSIGN_OR_RETURN(
      const auto extents,
      co_await ExtentCache::Open(*context_, file, range, /*include_replica_details=*/true));
  FileChecksum checksum{.file = extents->GetFileInfo()};
  CO_RETURN_IF_ERROR(CheckNotSymlink(checksum.file));
  const uint64_t end = GetRangeEnd(range, checksum.file.size);
  ExtentReader replicas(*context_, extents, end);
  for (uint64_t offset = range.offset; offset < end;) {
    CO_ASSIGN_OR_RETURN(const auto parts, co_await TakeParts(*extents, offset, end, kToEndOfFile));
    std::vector<Task<absl::StatusOr<uint32_t>>> tasks;
    tasks.reserve(parts.size());
    for (const ExtentPart& part : parts) {
      tasks.push_back(ComputePartChecksum(replicas, part));
    }
    const auto results = co_await WaitForAll(context_->runtime, std::move(tasks));
    for (size_t index = 0; index < parts.size(); ++index) {
      CO_ASSIGN_OR_RETURN(const uint32_t crc32c, results[index]);
      checksum.crc32c = CombineCrc32c(checksum.crc32c, crc32c, parts[index].range.length);
    }
  }
  co_return checksum;
}

Task<absl::Status> ClientCore::CheckSourcesAreReadable(std::vector<ConcatenationSource> sources) {
  const auto get_key = [](const ConcatenationSource& source) {
    return std::tie(source.file, source.range.offset, source.range.length);
  };
  std::ranges::sort(sources, {}, get_key);
  sources.erase(std::ranges::unique(sources, {}, get_key).begin(), sources.end());
  CO_ASSIGN_OR_RETURN(const std::vector<FileGaps> files,
                      co_await FindDamagedSources(*context_, std::move(sources)));
  for (const FileGaps& gaps : files) {
    for (const FileRange& range : gaps.lost_ranges) {
      const auto checksum =
          co_await ComputeChecksum(FileReference::FromId(gaps.file.file_id), range);
      CO_RETURN_IF_ERROR(AddContext(checksum.status(), "cannot read the source " + gaps.file.name));
    }
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<FileGaps>> ClientCore::FindFileGaps(uint64_t file_id) {
  return rackfs::FindFileGaps(*context_, file_id);
}

Task<absl::StatusOr<FileLayout>> ClientCore::LocateFile(FileReference file, FileRange range) {
  CO_ASSIGN_OR_RETURN(
      const auto extents,
      co_await ExtentCache::Open(*context_, file, range, /*include_replica_details=*/true));
  FileLayout layout{.file = extents->GetFileInfo()};
  const uint64_t end = GetRangeEnd(range, layout.file.size);
  for (uint64_t offset = range.offset; offset < end;) {
    CO_ASSIGN_OR_RETURN(const auto parts, co_await TakeParts(*extents, offset, end, kToEndOfFile));
    for (const ExtentPart& part : parts) {
      const ChunkId chunk_id = part.extent->extent().chunk_id();
      ExtentInfo extent{.file_offset = part.range.offset,
                        .length = part.range.length,
                        .chunk_id = chunk_id,
                        .chunk_offset = chunk_id == 0 ? 0 : GetChunkOffset(part)};
      for (const proto::ReplicaLocation& replica : part.extent->replicas()) {
        extent.replicas.push_back(DecodeReplicaInfo(replica));
      }
      layout.extents.push_back(std::move(extent));
    }
  }
  co_return layout;
}

Task<absl::StatusOr<FileCheck>> ClientCore::CheckFile(FileReference file, CheckOptions options) {
  FileCheck check;
  CO_RETURN_IF_ERROR(co_await FillFileCheck(std::move(file), options, check));
  co_return check;
}

Task<absl::Status> ClientCore::FillFileCheck(FileReference file, CheckOptions options,
                                             FileCheck& check, StripeChecks* stripe_checks) {
  CO_ASSIGN_OR_RETURN(auto extents, co_await ExtentCache::Open(*context_, file, {},
                                                               /*include_replica_details=*/true));
  check = {.file = extents->GetFileInfo()};
  const uint64_t max_length = options.verify_data ? kMaxVerifiedBytes : kToEndOfFile;
  // A batch with missing answers is repeated with the masters' current knowledge. They are reported
  // as problems only if two reportable attempts in a row have some.
  bool had_reportable_attempt = false;
  std::optional<TimePoint> deadline;
  Backoff backoff;
  for (uint64_t offset = 0; offset < check.file.size;) {
    CO_ASSIGN_OR_RETURN(const auto parts, co_await TakeCurrentParts(*context_, extents, offset,
                                                                    check.file.size, max_length));
    if (parts.empty()) break;
    std::vector<Task<PartCheck>> tasks;
    tasks.reserve(parts.size());
    for (const ExtentPart& part : parts) {
      tasks.push_back(FindProblems(*context_, part, options.verify_data));
    }
    auto results = co_await WaitForAll(context_->runtime, std::move(tasks));
    CO_ASSIGN_OR_RETURN(const bool is_stale, co_await HasStaleLocation(*extents, parts, results));
    if (is_stale) {
      offset = parts.front().range.offset;
      continue;
    }
    const absl::Status error = CheckIsReportable(parts, results);
    const bool is_answered = std::ranges::all_of(
        results, [](const PartCheck& result) { return result.missing_answer.ok(); });
    if (!is_answered && !(error.ok() && had_reportable_attempt)) {
      had_reportable_attempt = error.ok();
      if (!deadline) deadline = context_->GetDeadline();
      if (!error.ok() && !co_await backoff.WaitForRetry(context_->runtime, error, *deadline)) {
        for (size_t index = 0; index < parts.size(); ++index) {
          if (!results[index].missing_answer.ok()) continue;
          co_await AddPartCheck(*context_, *extents, parts[index], results[index],
                                options.verify_data, check);
        }
        co_return MakeTimeoutError(context_->config.timeout,
                                   AddContext(error, "a replica could not be verified"));
      }
      for (const ExtentPart& part : parts) extents->InvalidateExtent(part.extent);
      offset = parts.front().range.offset;
      continue;
    }
    had_reportable_attempt = false;
    deadline.reset();
    for (size_t index = 0; index < parts.size(); ++index) {
      if (options.verify_data && stripe_checks != nullptr) {
        CO_ASSIGN_OR_RETURN(
            results[index].has_degraded_stripe,
            co_await CheckStripeOfPart(*context_, parts[index], *stripe_checks, check));
      }
      co_await AddPartCheck(*context_, *extents, parts[index], results[index], options.verify_data,
                            check);
    }
    // Verification is slow enough for tokens and locations to become stale.
    if (options.verify_data) extents->InvalidateExtent(parts.back().extent);
  }
  co_return absl::OkStatus();
}

}  // namespace rackfs
