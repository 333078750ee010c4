#include "chunkserver/parity/stripe_reader.h"

#include <algorithm>
#include <tuple>

#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

// Below this, the overhead of a fetch exceeds what the leader's budget leaves for it.
constexpr uint64_t kMinSliceBytes = 16 * kKiB;
// Each source gets one fetch per slice, and discards its read-ahead after an idle second.
constexpr Duration kMaxSliceTime = 250ms;

absl::StatusOr<ReedSolomonCode> CreateCode(const proto::StripeLayout& layout) {
  return ReedSolomonCode::Create({.data_position_count = layout.data_position_count(),
                                  .data_count = CountDataMembers(layout),
                                  .parity_count = layout.parity_count()});
}

}  // namespace

absl::Status ValidateStripeLayout(const proto::StripeLayout& layout) {
  for (const proto::StripeLayout::Member& member : layout.members()) {
    if (member.chunk().length() > 0 && member.chunk().length() <= kMaxChunkBytes) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("invalid length of a stripe member: chunk_id=%016x length=%d",
                        member.chunk().chunk_id(), member.chunk().length()));
  }
  return CreateCode(layout).status();
}

StripeReader::StripeReader(ServerContext& server, ServedDisk& disk,
                           const proto::StripeLayout& layout, uint64_t bytes_per_second,
                           TimePoint deadline)
    : server_(server),
      disk_(disk),
      code_(CreateCode(layout).value()),
      deadline_(deadline),
      limiter_(server.runtime, GetRepairRateLimit(server.options.settings, bytes_per_second)) {
  for (const proto::StripeLayout::Member& member : layout.members()) {
    std::vector<RemoteSource>& sources = members_.emplace_back(member.chunk()).sources;
    for (const proto::ReplicaLocation& location : member.sources()) sources.push_back({location});
  }
}

void StripeReader::CheckEachRange() {
  checks_each_range_ = true;
  for (Member& member : members_) {
    for (RemoteSource& source : member.sources) source.location.set_is_suspect(true);
  }
}

void StripeReader::SetRate(uint64_t bytes_per_second) {
  limiter_.SetLimit(GetRepairRateLimit(server_.options.settings, bytes_per_second));
}

uint64_t StripeReader::ChooseSliceBytes() const {
  return limiter_.GetTransferBytes(kMinSliceBytes, kBlockBytes,
                                   kMaxSliceTime / std::ssize(members_));
}

Task<absl::StatusOr<StripeReader::Slice>> StripeReader::ReadSlice(uint64_t offset,
                                                                  uint64_t length) {
  Slice slice;
  CO_ASSIGN_OR_RETURN(slice.buffer_permit, co_await AcquireBuffers(length * members_.size()));
  std::vector<size_t> input_indexes;
  std::vector<size_t> output_indexes;
  for (size_t index = 0; index < members_.size(); ++index) {
    (members_[index].sources.empty() ? output_indexes : input_indexes).push_back(index);
  }
  MemberBuffers buffers(members_.size());
  CO_RETURN_IF_ERROR(co_await FetchMembers(std::move(input_indexes), offset, length, buffers));
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> outputs,
                      code_.ComputeMembers(buffers, output_indexes, length));
  auto output = outputs.begin();
  for (size_t index = 0; index < members_.size(); ++index) {
    const std::optional<Buffer>& input = buffers[index];
    const Buffer& data = input ? *input : *output++;
    const uint64_t member_length = ClipToMember(members_[index].chunk, offset, length);
    if (!IsZeroFilled(data.Slice(member_length))) {
      co_return absl::DataLossError(
          absl::StrFormat("decoded member has data after its end: chunk_id=%016x offset=%d",
                          members_[index].chunk.chunk_id(), offset));
    }
    slice.members.push_back(data.Slice(0, member_length));
  }
  co_return slice;
}

Task<absl::StatusOr<Buffer>> StripeReader::DecodeRange(ChunkId chunk_id, uint64_t offset,
                                                       uint64_t length) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit buffer_permit,
                      co_await AcquireBuffers(length * CountDecodingBuffers()));
  MemberBuffers buffers(members_.size());
  std::vector<size_t> output_indexes;
  std::vector<size_t> candidates;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].chunk.chunk_id() == chunk_id) {
      output_indexes.push_back(index);
    } else if (ClipToMember(members_[index].chunk, offset, length) == 0) {
      buffers[index] = Buffer();
    } else if (!members_[index].sources.empty()) {
      candidates.push_back(index);
    }
  }
  if (output_indexes.size() != 1) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("chunk is not one member of the stripe: chunk_id=%016x", chunk_id));
  }
  std::ranges::sort(candidates, {}, [&](size_t index) {
    return std::tuple(members_[index].is_failing, IsMemberSlow(index), index);
  });
  // A member that is left becomes a candidate again, after these.
  const ptrdiff_t fast_count = std::ranges::count_if(candidates, [&](size_t index) {
    return !members_[index].is_failing && !IsMemberSlow(index);
  });
  const auto required_count =
      static_cast<ptrdiff_t>(code_.GetDataCount() + (client_fetcher_ ? 1 : 0));
  absl::Status error = absl::DataLossError("too few members have sources");
  for (ptrdiff_t tried_count = 0;;) {
    const ptrdiff_t missing_count =
        required_count - std::ranges::count_if(buffers, &std::optional<Buffer>::has_value);
    if (missing_count <= 0) break;
    if (const ptrdiff_t deficit = missing_count - (std::ssize(candidates) - tried_count);
        deficit > 0) {
      if (client_fetcher_ && deficit == 1 && absl::IsDataLoss(error)) {
        error =
            absl::UnavailableError("no member is left for a check until the stripe is repaired");
      }
      co_return AddContext(
          error, absl::StrFormat("cannot decode: chunk_id=%016x offset=%d", chunk_id, offset));
    }
    const auto first = candidates.begin() + tried_count;
    std::vector<size_t> indexes(first, first + missing_count);
    tried_count += missing_count;
    const bool has_spare_member = tried_count < fast_count;
    const absl::Status status = co_await FetchMembers(
        std::move(indexes), offset, length, buffers,
        has_spare_member ? Alternative{Alternative::Kind::kOtherSource} : alternative_,
        has_spare_member ? &candidates : nullptr);
    if (IsSlowSourceError(status)) co_return status;
    if (!status.ok() && absl::IsDataLoss(error)) error = status;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> outputs,
                      code_.ComputeMembers(buffers, output_indexes, length));
  if (checks_each_range_) {
    buffers[output_indexes.front()] = outputs.front();
    CO_RETURN_IF_ERROR(code_.ComputeMembers(buffers, {}, length).status());
  }
  co_return outputs.front();
}

Task<absl::StatusOr<Semaphore::Permit>> StripeReader::AcquireBuffers(uint64_t byte_count) {
  Semaphore& buffers = client_fetcher_ ? server_.degraded_read_buffers : server_.stripe_buffers;
  Semaphore::Permit permit = co_await buffers.Acquire(byte_count, deadline_);
  if (!permit) co_return absl::DeadlineExceededError("deadline passed before the stripe was read");
  co_return permit;
}

Task<absl::Status> StripeReader::FetchMembers(std::vector<size_t> indexes, uint64_t offset,
                                              uint64_t length, MemberBuffers& buffers,
                                              Alternative alternative,
                                              std::vector<size_t>* left_indexes) {
  std::vector<Task<absl::StatusOr<Buffer>>> fetches;
  fetches.reserve(indexes.size());
  for (const size_t index : indexes) {
    fetches.push_back(FetchMember(
        index, offset, ClipToMember(members_[index].chunk, offset, length), alternative));
  }
  const auto results = co_await WaitForAll(server_.runtime, std::move(fetches));
  absl::Status status;
  for (size_t position = 0; position < indexes.size(); ++position) {
    if (results[position].ok()) {
      buffers[indexes[position]] = *results[position];
    } else if (left_indexes != nullptr && IsSlowSourceError(results[position].status())) {
      left_indexes->push_back(indexes[position]);
    } else if (status.ok() || absl::IsDataLoss(status)) {
      status = results[position].status();
    }
  }
  co_return status;
}

Task<absl::StatusOr<Buffer>> StripeReader::FetchMember(size_t index, uint64_t offset,
                                                       uint64_t length, Alternative alternative) {
  if (length == 0) co_return Buffer();
  Member& member = members_[index];
  if (client_fetcher_) {
    absl::StatusOr<Buffer> data = co_await client_fetcher_(index, offset, length, alternative);
    member.is_failing = !data.ok() && !IsSlowSourceError(data.status());
    co_return data;
  }
  CO_ASSIGN_OR_RETURN(const RateLimiter::Permit permit,
                      co_await limiter_.Acquire(EstimateWireBytes(length), deadline_));
  RepairSources sources(server_, disk_, member.chunk.chunk_id(), member.sources, limiter_,
                        deadline_);
  sources.SetSilenceTimeout(silence_timeout_);
  sources.SetAlternative(alternative);
  sources.RequireCommittedChecksums(member.chunk);
  absl::StatusOr<Buffer> data = co_await sources.ReadRange(offset, length);
  member.is_failing = !data.ok() && !IsSlowSourceError(data.status());
  if (!data.ok()) co_return sources.ClassifyError(data.status());
  co_return data;
}

bool StripeReader::IsMemberSlow(size_t index) const {
  return std::ranges::all_of(members_[index].sources, [this](const RemoteSource& source) {
    return server_.source_monitor.IsSlow(source.location) ||
           std::ranges::count(slow_disk_ids_, source.location.disk_id()) > 0;
  });
}

}  // namespace rackfs
