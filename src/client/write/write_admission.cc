#include "client/write/write_admission.h"

#include <algorithm>

namespace rackfs {
namespace {

// A refusal waits at most this long for another chunk, and not at all if it has already taken
// longer.
constexpr Duration kAllocationTimeout = 200ms;

}  // namespace

Task<absl::StatusOr<RequestAdmitter::Ticket>> AdmitWrite(ClientContext& context,
                                                         uint64_t byte_count) {
  RequestAdmitter& admitter = context.write_admitter;
  if (!admitter.NeedsAdmission(byte_count)) co_return nullptr;
  const TimePoint start_time = context.runtime.GetTime();
  const auto acquire_chunk = [&] {
    return context.chunk_pool.AcquireChunk(std::min(byte_count, kFrameBytes),
                                           context.GetDeadline());
  };
  CO_ASSIGN_OR_RETURN(std::shared_ptr<OpenChunk> lease, co_await acquire_chunk());
  absl::StatusOr<RequestAdmitter::Ticket> ticket =
      co_await admitter.AdmitRequest(lease->writer->GetChunk().replicas(), byte_count, start_time);
  if (ticket.ok() || context.runtime.GetTime() - start_time > kAllocationTimeout) co_return ticket;

  // Below the capacity of the cluster, only a few disks refuse.
  const auto other_lease = co_await StartTask(context.runtime, acquire_chunk())
                               .TakeValue(context.runtime.GetTime() + kAllocationTimeout);
  if (!other_lease || !other_lease->ok()) co_return ticket;
  ticket = co_await admitter.AdmitRequest((**other_lease)->writer->GetChunk().replicas(),
                                          byte_count, context.runtime.GetTime());
  // The lease that ends last leaves its chunk at the front.
  lease.reset();
  co_return ticket;
}

}  // namespace rackfs
