#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "common/metrics.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Shares the memory and the handlers of a server between teams. A request passes two steps:
// Reserve() before its bytes are buffered, and Schedule() before its handler starts.
//
// The more of a resource a team holds relative to the heaviest team, the more of a reserve it must
// leave free. Under overload the busiest teams therefore converge to equal shares, the others get
// what they request, and none waits for a flood to drain. See journal/admission-control.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown() and tickets.
class AdmissionController {
  // A request is kWaiting between Reserve() and the start of its handler.
  enum Resource : uint8_t { kBytes, kWaiting, kRunning, kResourceCount };
  using Usage = std::array<uint64_t, kResourceCount>;

  struct Team {
    TeamId team_id = kAdministratorTeamId;
    Usage usage{};
  };

 public:
  struct Limits {
    uint64_t max_bytes = 0;
    uint64_t max_running_count = 0;
    Duration max_queue_delay{};
  };

  // The resources of one request, which are released on destruction.
  class Ticket {
   public:
    Ticket() = default;
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Releases the handler slot and the request. `reply_bytes` stay charged until destruction.
    void FinishHandler(uint64_t reply_bytes);

   private:
    friend class AdmissionController;

    AdmissionController* controller_ = nullptr;
    Team* team_ = nullptr;
    Usage usage_{};
    uint64_t request_bytes_ = 0;
    bool is_forwarded_ = false;
    bool yields_to_forwarded_ = false;
  };

  // Receives OK when the handler may start, or an error with ErrorReason::kOverloaded.
  using Callback = absl::AnyInvocable<void(absl::Status)>;

  AdmissionController(Runtime& runtime, Limits limits);

  // Charges `request_bytes` to the unused `ticket`, or returns an error with kOverloaded.
  // `is_forwarded` marks a request that another server has admitted. It is refused later than
  // others, because a refusal wastes the work of that server.
  absl::Status Reserve(TeamId team_id, uint64_t request_bytes, bool is_forwarded, Ticket& ticket);

  // Runs `callback` now or within max_queue_delay, in the order of the calls of each team.
  // `ticket` must stay alive until then.
  void Schedule(Ticket& ticket, uint64_t reply_bytes, Callback callback);

  // Destroys the callbacks of the queued requests without running them.
  void DiscardQueuedRequests() { queues_.clear(); }

  // Applies to later requests.
  void SetMaxBytes(uint64_t max_bytes) { capacity_[kBytes] = max_bytes; }

  uint64_t GetWaitingCount() const { return total_usage_[kWaiting]; }
  uint64_t GetBytesInFlight() const { return total_usage_[kBytes]; }

 private:
  struct QueuedRequest {
    Ticket* ticket;
    uint64_t reply_bytes;
    TimePoint expiry;
    Callback callback;
  };
  using Queue = std::deque<QueuedRequest>;

  bool HasCapacity(Resource resource, const Ticket& ticket, uint64_t amount) const;
  bool HasReachedTeamCap(uint64_t team_bytes) const;
  uint64_t GetReserve(Resource resource, const Ticket& ticket) const;
  bool CanStart(const Ticket& ticket, uint64_t reply_bytes) const;
  void StartRequest(Ticket& ticket, uint64_t reply_bytes, Callback& callback);
  absl::Status RefuseRequest(const Team& team);
  void SetUsage(Ticket& ticket, Usage usage);

  // Runs while requests are queued.
  Task<> RunDispatcher();
  void StartQueuedRequests();
  // Returns the next expiry, or kNoDeadline if no request remains queued.
  TimePoint RefuseExpiredRequests();
  double GetDominantShare(const Team& team) const;

  Runtime& runtime_;
  Duration max_queue_delay_;
  Usage capacity_;
  Usage total_usage_{};
  // An overtaken team stays here until the usage of a heavier one next changes.
  std::array<const Team*, kResourceCount> heaviest_teams_{};
  TimePoint forwarded_priority_end_ = TimePoint::min();
  // Until `team_cap_end_`, a team that holds this much starts no direct request.
  uint64_t team_cap_bytes_ = 0;
  TimePoint team_cap_end_ = TimePoint::min();
  absl::node_hash_map<TeamId, Team> teams_;
  prometheus::Counter& admitted_requests_;
  prometheus::Counter& refused_requests_;
  prometheus::Counter& transferred_bytes_;
  bool is_dispatcher_running_ = false;
  ConditionVariable dispatcher_wakeup_;
  // Declared last: its callbacks own tickets, whose destructors use the other members.
  absl::btree_map<TeamId, Queue> queues_;
};

// Memory and handlers that are set aside for one kind of request.
struct AdmissionPool {
  // Distinguishes the pools of one method.
  uint64_t key = 0;
  AdmissionController::Limits limits;
};

// The controllers of one server.
//
// Thread ownership and lifetime: as for AdmissionController.
class AdmissionPools {
 public:
  AdmissionPools(Runtime& runtime, AdmissionController::Limits shared_limits)
      : runtime_(runtime), shared_controller_(runtime, shared_limits) {}
  ~AdmissionPools();

  AdmissionController& GetSharedController() { return shared_controller_; }
  AdmissionController& GetController(uint16_t method_id, const AdmissionPool& pool) {
    return controllers_.try_emplace({method_id, pool.key}, runtime_, pool.limits).first->second;
  }

 private:
  Runtime& runtime_;
  AdmissionController shared_controller_;
  std::map<std::pair<uint16_t, uint64_t>, AdmissionController> controllers_;
};

}  // namespace rackfs
