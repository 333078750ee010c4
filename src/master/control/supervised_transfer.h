#pragma once

#include <algorithm>
#include <functional>

#include "master/control/leader_term.h"

namespace rackfs {

// A request of a background job that makes a chunkserver move data.
struct Transfer {
  // On the server that receives the request.
  DiskIndex disk = 0;
  // The further disks that only another job can replace.
  DiskList required_disks;
  DiskList replaceable_sources;
  // When the job chose its disks. One that was already slow then had no alternative.
  TimePoint job_start_time;
  Duration nominal_duration{};
  Duration timeout = LeaderContext::kDefaultTimeout;
};

void RequestLinkChecks(LeaderTerm& term, const Transfer& transfer);

// Fails if the term has ended, and with Aborted if a disk that `transfer` requires has become slow.
absl::Status CheckTransferDisks(LeaderTerm& term, const Transfer& transfer);

// Runs `run_job` again after each failure during which a disk has become slow, up to a few times.
// It receives its Transfer::job_start_time. That of the last attempt is kNoDeadline, so that a job
// also ends if every disk is slow while it is used. `term` must outlive the call.
Task<absl::Status> RepeatWithoutSlowDisks(LeaderTerm& term,
                                          std::function<Task<absl::Status>(TimePoint)> run_job);

// Like LeaderContext::CallServerOfDisk(). A late or failed request causes checks of its links, and
// is abandoned with the error of CheckTransferDisks(). `term` must outlive the call.
template <typename Request, typename Response>
Task<absl::StatusOr<Response>> CallForTransfer(LeaderTerm& term, Method<Request, Response> method,
                                               Transfer transfer, Request request) {
  constexpr Duration kLateDelay = 250ms;
  constexpr Duration kCheckInterval = 250ms;
  LeaderContext& context = term.GetContext();
  CO_RETURN_IF_ERROR(CheckTransferDisks(term, transfer));
  const TimePoint late_time = context.GetTime() + transfer.nominal_duration + kLateDelay;
  const Promise<absl::StatusOr<Response>> promise = context.SpawnWithResult(
      context.CallServerOfDisk(method, transfer.disk, std::move(request), transfer.timeout));
  std::optional<absl::StatusOr<Response>> reply;
  while (!(reply = co_await promise.TakeValue(context.GetTime() + kCheckInterval))) {
    CO_RETURN_IF_ERROR(CheckTransferDisks(term, transfer));
    if (context.GetTime() >= late_time) RequestLinkChecks(term, transfer);
  }
  bool has_failed = !reply->ok();
  if constexpr (requires { &Response::has_error; }) {
    has_failed = has_failed || (*reply)->has_error();
  } else {
    has_failed =
        has_failed || std::ranges::count((*reply)->outcomes(), proto::REPLICA_OUTCOME_RETRY) > 0;
  }
  if (has_failed) RequestLinkChecks(term, transfer);
  co_return *std::move(reply);
}

}  // namespace rackfs
