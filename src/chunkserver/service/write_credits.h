#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "runtime/synchronization.h"

namespace rackfs {

struct WriteCreditOptions {
  // The lower of the link's and the disks' rates, in bytes per second.
  uint64_t bandwidth = 0;
  uint64_t memory_bytes = 0;
  bool has_several_disks = false;

  // The granted bytes take at most this long, which bounds the queues of a slow link.
  Duration max_granted_time = 2s;
  // A credit covers about this much transfer time, and at most kWriteBurstBytes.
  Duration burst_time = 60ms;
  // A new stream is refused if one burst of each stream that waits here, or further down its chain,
  // takes longer.
  Duration max_queue_time = 20s;
  // A team may have half of the waiting requests that the others leave.
  size_t max_waiting_count = 4096;
};

// Grants the buffer space of a server to write streams, one burst at a time and in fair order of
// the teams. Streams that shared the space evenly would get writes too short to amortize a seek, so
// the others wait with their data in the client. See journal/write-credits.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive the results of ChargeFrame().
class WriteCredits {
 public:
  struct Burst {
    uint64_t GetEnd() const { return offset + length; }

    TeamId team_id = 0;
    DiskId disk_id = 0;
    ChunkId chunk_id = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  struct Credit : std::enable_shared_from_this<Credit> {
    Credit(const Burst& requested_burst, Runtime& runtime)
        : burst(requested_burst), grant(runtime) {}

    // The part whose frames have not arrived. It is no longer reserved after `expiry`.
    Burst burst;
    // Notified when `is_waiting` becomes false.
    ConditionVariable grant;
    bool is_waiting = true;
    bool is_renewal = false;
    TimePoint expiry;
    uint64_t frame_bytes = 0;
    // The granted length, which bounds how far the last frame can exceed the credit.
    uint64_t max_frame_bytes = 0;
  };

  WriteCredits(Runtime& runtime, const WriteCreditOptions& options);

  // Queues a request for a prefix of `burst`, or refuses it with ErrorReason::kOverloaded.
  absl::StatusOr<std::shared_ptr<Credit>> RequestCredit(Burst burst, bool is_continuation);

  // Returns DeadlineExceeded if `credit`, which must outlive the call, still waits at `deadline`.
  Task<absl::Status> WaitForGrant(Credit& credit, TimePoint deadline);

  // Call while the holder of a granted credit waits for another server. The credit then expires
  // after one burst time, so that chains neither deadlock nor keep this server idle.
  void MarkProvisional(Credit& credit);

  // Ends that wait, and shortens the credit to `length`. If it has expired, it precedes the new
  // requests in the queue.
  void RenewCredit(const std::shared_ptr<Credit>& credit, uint64_t length);

  void CancelCredit(const std::shared_ptr<Credit>& credit);

  // Keeps a frame charged until the result is destroyed. Returns null if it has no credit.
  std::shared_ptr<void> ChargeFrame(ChunkId chunk_id, uint64_t offset, uint64_t length);

  // Returns true if chunks other than `chunk_id` hold or request half of the space, or up to
  // three times that on a fast server with several disks.
  bool IsCongested(ChunkId chunk_id) const;

 private:
  Duration GetTransferTime(uint64_t byte_count) const;
  void StartLifetime(Credit& credit) const;
  // Returns true if that has freed space.
  bool ExpireCredits();
  // Returns null if no waiting request fits.
  std::shared_ptr<Credit> ChooseRequest() const;
  void GrantCredits();

  Runtime& runtime_;
  const WriteCreditOptions options_;
  const uint64_t capacity_bytes_;
  const uint64_t burst_bytes_;
  std::list<std::shared_ptr<Credit>> granted_;
  // In round-robin order of the teams.
  std::list<std::shared_ptr<Credit>> waiting_;
  // The credits whose holders wait for another server, expired or not.
  std::list<std::shared_ptr<const Credit>> provisional_;
};

}  // namespace rackfs
