#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/repair/repair_sources.h"
#include "erasure/reed_solomon.h"
#include "proto/parity.pb.h"

namespace rackfs {

// Returns InvalidArgument unless `layout` has a valid code and valid lengths.
absl::Status ValidateStripeLayout(const proto::StripeLayout& layout);

// Fetches ranges of the members of a stripe, and computes other members from them. It stays within
// its rate, the background caps of the server and ServerContext::stripe_buffers.
//
// Calls may overlap. They return DataLoss if the stored members do not suffice, and another error
// if a repetition may succeed.
//
// Lifetime: `server` and `disk` must outlive the reader, and it must outlive its calls.
class StripeReader {
 public:
  // Returns a whole range of the member at an index of the layout.
  using MemberFetcher = std::function<Task<absl::StatusOr<Buffer>>(
      size_t index, uint64_t offset, uint64_t length, Alternative alternative)>;

  struct Slice {
    // For each member, the part of the range that is within its length.
    std::vector<Buffer> members;
    Semaphore::Permit buffer_permit;
  };

  // `layout` must be valid. `bytes_per_second` is the payload rate of all fetches together.
  StripeReader(ServerContext& server, ServedDisk& disk, const proto::StripeLayout& layout,
               uint64_t bytes_per_second, TimePoint deadline);

  // Makes DecodeRange() read one more member and compare it, so that each result is checked by
  // itself. `fetcher` then reads the members, outside the rate and the background caps, and the
  // CRCs of the layout are not used. The client has found `slow_disk_ids` slow.
  void DecodeForClient(MemberFetcher fetcher, std::vector<DiskId> slow_disk_ids) {
    client_fetcher_ = std::move(fetcher);
    slow_disk_ids_ = std::move(slow_disk_ids);
  }

  // True if the member at `index` has only slow sources.
  bool IsMemberSlow(size_t index) const;

  // For a chunk that cannot be decoded as a whole, so that its CRC verifies nothing. DecodeRange()
  // then reads only replicas whose stored checksums agree with their committed CRC, and checks each
  // result by computing a member from it.
  void CheckEachRange();

  // See RepairSources::SetSilenceTimeout().
  void SetSilenceTimeout(Duration timeout) { silence_timeout_ = timeout; }

  // Applies to a slow member of DecodeRange() that no other can replace.
  void SetAlternative(Alternative alternative) { alternative_ = alternative; }

  void SetRate(uint64_t bytes_per_second);
  // Returns the length of a range that keeps the pacing smooth.
  uint64_t ChooseSliceBytes() const;
  // The ranges that DecodeRange() holds at a time: the inputs, the output, and an extra member with
  // its computed value.
  size_t CountDecodingBuffers() const { return code_.GetDataCount() + 3; }
  // See RateLimiter::WaitUntilIdle().
  Task<> WaitUntilIdle() { return limiter_.WaitUntilIdle(deadline_); }

  // Reads every member that has sources, and computes the others. Fails if one cannot be read, or
  // if they contradict each other or the zeros after the end of a member.
  Task<absl::StatusOr<Slice>> ReadSlice(uint64_t offset, uint64_t length);

  // Computes a range of the member `chunk_id` from as few others as possible. Without
  // DecodeForClient() or CheckEachRange(), only the committed CRC of the whole member verifies the
  // result.
  Task<absl::StatusOr<Buffer>> DecodeRange(ChunkId chunk_id, uint64_t offset, uint64_t length);

 private:
  struct Member {
    proto::ChunkSummary chunk;
    std::vector<RemoteSource> sources;
    // The latest read has failed, so a decoding tries the member last.
    bool is_failing = false;
  };

  Task<absl::StatusOr<Semaphore::Permit>> AcquireBuffers(uint64_t byte_count);
  // Stores the members that can be read in `buffers`, which must outlive the call. Returns the
  // error of another one, preferring a transient error. Appends to `left_indexes` the members that
  // were left for `alternative`.
  Task<absl::Status> FetchMembers(std::vector<size_t> indexes, uint64_t offset, uint64_t length,
                                  MemberBuffers& buffers, Alternative alternative = {},
                                  std::vector<size_t>* left_indexes = nullptr);
  Task<absl::StatusOr<Buffer>> FetchMember(size_t index, uint64_t offset, uint64_t length,
                                           Alternative alternative);

  ServerContext& server_;
  ServedDisk& disk_;
  const ReedSolomonCode code_;
  const TimePoint deadline_;
  RateLimiter limiter_;
  std::vector<Member> members_;
  MemberFetcher client_fetcher_;
  std::vector<DiskId> slow_disk_ids_;
  bool checks_each_range_ = false;
  Duration silence_timeout_{};
  Alternative alternative_;
};

}  // namespace rackfs
