#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "common/settings.h"
#include "common/status.h"
#include "master/control/background_queue.h"
#include "master/control/control_settings.h"
#include "master/control/inventory/deletion_delay_tracker.h"
#include "master/control/liveness/liveness.h"
#include "master/control/master_context.h"
#include "master/control/placement/disk_catalog.h"
#include "rpc/rpc_client.h"
#include "runtime/synchronization.h"

namespace rackfs {

// The parts of the master that outlive every term of leadership.
struct ControlEnvironment {
  Runtime& runtime;
  RpcClient& rpc_client;
  MasterContext& master;
  LivenessMonitor& liveness;
  const BandwidthSettings& bandwidths;
  const ControlSettings& settings;
  const DeletionDelayTracker& deletion_delay_tracker;
};

// The consecutive failed requests to one chunkserver.
struct RequestFailures {
  uint32_t count = 0;
  TimePoint first_time;
};

// What the components of one term of leadership share. Proposals and calls fail once the term has
// ended, also if it ends while they wait, so a successful result always belongs to this term.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive its tasks; see
// HasRunningTasks().
class LeaderContext : public ControlEnvironment {
 public:
  static constexpr Duration kDefaultTimeout = 10s;

  // No task may wait longer than this without checking IsActive().
  static constexpr Duration kMaxWaitTime = 1s;

  LeaderContext(const ControlEnvironment& environment, const Leadership& leadership);

  // Once false, it stays false.
  bool IsActive() const;
  const Leadership& GetLeadership() const { return leadership_; }

  RestoreState GetRestoreState() const { return master.GetRestoreState(); }
  bool AllowsChanges() const { return rackfs::AllowsChanges(GetRestoreState()); }

  const ClusterState& GetState() const { return master.GetClusterState(); }
  const ServerTable& GetServers() const { return GetState().GetServers(); }
  const ChunkTable& GetChunks() const { return GetState().GetChunks(); }
  DiskId GetDiskId(DiskIndex disk) const { return GetServers().GetDisk(disk).disk_id; }
  LogIndex AddEpochToIndex(LogIndex index) const { return GetState().AddEpochToIndex(index); }
  DiskCatalog& GetCatalog() { return catalog_; }
  const DiskCatalog& GetCatalog() const { return catalog_; }
  TimePoint GetTime() const { return runtime.GetTime(); }

  void Spawn(Task<> task) { tasks_.Spawn(std::move(task)); }
  // Unlike StartTask(), it keeps the term alive if the caller does not wait for the result.
  template <typename T>
  Promise<T> SpawnWithResult(Task<T> task) {
    const Promise<T> promise(runtime);
    Spawn(synchronization_internal::FulfillPromise(std::move(task), promise));
    return promise;
  }
  bool HasRunningTasks() const { return tasks_.GetRunningCount() > 0; }

  static constexpr Duration kMinSlicePause = 500us;

  // Returns IsActive(), at most kMaxWaitTime after the term has ended.
  Task<bool> Sleep(Duration duration);

  // Separates two steps of a long computation, and returns IsActive(). A request waits for one step
  // in each of its several turns of the loop, so a step should take about 0.1 ms.
  Task<bool> EndStep() { return WaitForTurn(/*is_continuation=*/true); }

  // Like EndStep(), but also pauses and lets other background tasks run. Required every few steps.
  Task<bool> EndSlice();

  Task<absl::StatusOr<LogIndex>> Propose(proto::ClusterCommand command);

  // Calls a chunkserver that may be unregistered. If `server` is set, the result counts toward its
  // RequestFailures, an error only with `counts_error`, and the call is abandoned when it dies or
  // registers again.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallAddress(Method<Request, Response> method, Address address,
                                             Request request, Duration timeout,
                                             std::optional<ServerIndex> server = std::nullopt,
                                             bool counts_error = true) {
    CO_RETURN_IF_ERROR(CheckActive());
    const auto promise =
        StartTask(runtime, rpc_client.Call(method, std::move(address), std::move(request),
                                           {.deadline = GetTime() + timeout}));
    PendingCall call = {
        .abandon = [&promise](const absl::Status& error) { promise.SetValue(error); }};
    AddPendingCall(server, call);
    auto reply = (co_await promise.TakeValue()).value_or(absl::CancelledError());
    co_await WaitForTurn(/*is_continuation=*/false);
    CO_RETURN_IF_ERROR(CheckCall(server, call));
    if (server && (counts_error || reply.ok())) RecordRequest(*server, reply.status());
    CO_RETURN_IF_ERROR(reply.status());
    co_return std::move(reply->header);
  }

  // Stamps `request` and sends it to the server of `disk`. Fails at once unless AllowsChanges(), or
  // while the disk is unreachable.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallServerOfDisk(Method<Request, Response> method, DiskIndex disk,
                                                  Request request,
                                                  Duration timeout = kDefaultTimeout) {
    CO_RETURN_IF_ERROR(CheckCallable(disk));
    *request.mutable_stamp() = CreateStamp();
    const ServerIndex server = GetServers().GetDisk(disk).server_index;
    // An unhealthy disk explains an error, which then says nothing about the server's other disks.
    co_return co_await CallAddress(method, GetServers().GetServer(server).address,
                                   std::move(request), timeout, server,
                                   /*counts_error=*/!catalog_.GetDisk(disk).is_unhealthy);
  }

  // Returns OK once the server of `disk` has accepted this leader's stamp.
  Task<absl::Status> SendStamp(DiskIndex disk);
  proto::LeaderStamp CreateStamp() const;

  absl::Status CheckActive() const;
  absl::Status CheckCallable(DiskIndex disk) const;
  RequestFailures& GetRequestFailures(ServerIndex server);

  // Appends the summary of `chunk_id`, unless the chunk is open or no longer exists.
  void AddSealedChunk(ChunkId chunk_id,
                      google::protobuf::RepeatedPtrField<proto::ChunkSummary>& chunks) const;

  // Like AddSealedChunk(), but also adds the committed prefix of an open chunk.
  void AddCommittedChunk(ChunkId chunk_id,
                         google::protobuf::RepeatedPtrField<proto::ChunkSummary>& chunks) const;

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct PendingCall : Hook {
    std::function<void(const absl::Status&)> abandon;
    LogIndex registration_log_index = 0;
  };
  // In the order of their start.
  using PendingCalls =
      boost::intrusive::list<PendingCall, boost::intrusive::constant_time_size<false>>;

  Task<bool> WaitForTurn(bool is_continuation);
  void AddPendingCall(std::optional<ServerIndex> server, PendingCall& call);
  // Fails if the term has ended, or if `server` has died or registered since the start of `call`.
  absl::Status CheckCall(std::optional<ServerIndex> server, const PendingCall& call) const;
  // Every disk can have a long call, so these are checked by server instead of by one timer each.
  Task<> AbandonObsoleteCalls();
  void AbandonCalls(std::optional<ServerIndex> server, PendingCalls& calls) const;
  void RecordRequest(ServerIndex server, const absl::Status& status);

  const Leadership leadership_;
  mutable bool has_ended_ = false;
  TaskGroup tasks_;
  BackgroundQueue background_queue_{runtime, tasks_, settings.background_time_per_turn};
  DiskCatalog catalog_;
  std::vector<RequestFailures> request_failures_;
  // Indexed by ServerIndex.
  std::deque<PendingCalls> server_calls_;
  PendingCalls unregistered_calls_;
};

// Returns the healthy disks with a good replica of the chunk, which must exist.
DiskList ListGoodDisks(const LeaderContext& context, ChunkId chunk_id);

// Interprets one field of a BackgroundPolicy: the result is in [0, 1], and 1 if it is not set.
double GetRateFraction(bool is_set, double value);

}  // namespace rackfs
