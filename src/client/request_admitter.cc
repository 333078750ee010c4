#include "client/request_admitter.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "client/client_context.h"
#include "protocol/admission_methods.h"

namespace rackfs {
namespace {

// An operation that takes longer may have met a queue.
constexpr Duration kMaxFastLatency = 100ms;
// The time for which the latency of an operation predicts that of the next.
constexpr Duration kLatencyLifetime = 1s;
// A round trip would delay such a request noticeably, so it needs evidence of a queue.
constexpr uint64_t kMaxSmallBytes = 2 * kBlockBytes;
// Above this rate BacklogLimiter reacts within a tenth of a second, and costs no requests.
constexpr double kMaxAnnouncementsPerSecond = 1000;

constexpr Duration kMaxStartDelay = 400ms;
constexpr Duration kCallTimeout = 5s;
// The longest wait for the first answer, and from then on for the others.
constexpr Duration kAnswerTimeout = 300ms;
constexpr Duration kLateAnswerTimeout = 10ms;
// On an overloaded link the answers are late too. Requests that passed for that reason would
// lengthen its queue until no answer is in time. A client therefore waits longer for
// kOverloadMemory after a refusal, and while an operation is older than kMinOverloadLatency.
constexpr Duration kOverloadAnswerTimeout = 700ms;
constexpr Duration kOverloadMemory = 10s;
constexpr Duration kMinOverloadLatency = 2s;
constexpr Duration kRetryDelay = 200ms;

// Any group of readers exceeds the limit for reads of over kMaxShortReadBytes. Until the client has
// had to fail a request, such a read asks again kRepetitionDelay after its start, and is not
// announced if it starts within kMaxReplacementDelay of the end of another.
constexpr Duration kRepetitionDelay = 800ms;
constexpr Duration kMaxReplacementDelay = 200ms;

}  // namespace

// One request on the disks of its replicas. Destruction releases it.
class RequestAdmitter::Admission {
 public:
  Admission(RequestAdmitter& admitter, Duration call_timeout)
      : admitter_(admitter),
        call_timeout_(call_timeout),
        request_id_(admitter.runtime_.GetRandomBelow(UINT64_MAX)) {}
  Admission(const Admission&) = delete;
  Admission& operator=(const Admission&) = delete;
  ~Admission() { ReleaseDisks(); }

  // The task does not keep the admission alive.
  static Task<Answer> AddDisk(const std::shared_ptr<Admission>& self,
                              const proto::ReplicaLocation& replica,
                              const proto::AdmitRequestRequest& request) {
    Target& target = self->targets_.emplace_back(replica.address(), request);
    target.request.set_disk_id(replica.disk_id());
    target.request.set_request_id(self->request_id_);
    target.request.set_is_write(self->admitter_.kind_ == Kind::kWrite);
    return SendAdmission(self->admitter_, self, target, self->call_timeout_);
  }

  void MarkRunning() { has_run_ = true; }

 private:
  struct Target {
    Address address;
    proto::AdmitRequestRequest request;
  };

  static Task<Answer> SendAdmission(RequestAdmitter& admitter, std::weak_ptr<Admission> admission,
                                    Target target, Duration timeout) {
    const auto reply = co_await admitter.rpc_.Call(
        kAdmitRequestMethod, target.address, target.request,
        {.deadline = admitter.runtime_.GetTime() + timeout, .lane = kControlLane});
    if (IsOverloaded(reply.status())) admitter.refusal_time_ = admitter.runtime_.GetTime();
    // The wait for a failed replica is no backlog of the other two.
    if (const std::shared_ptr<Admission> self = admission.lock();
        self && !reply.ok() && !IsOverloaded(reply.status())) {
      self->ReleaseDisks();
    }
    CO_RETURN_IF_ERROR(reply.status());
    co_return reply->header.has_spare_capacity();
  }

  static Task<> SendRelease(RequestAdmitter& admitter, Target target, bool has_run) {
    proto::ReleaseRequestRequest request;
    *request.mutable_request() = std::move(target.request);
    request.set_has_run(has_run);
    // If this fails, the request expires.
    (co_await admitter.rpc_.Call(
         kReleaseRequestMethod, std::move(target.address), std::move(request),
         {.deadline = admitter.runtime_.GetTime() + kCallTimeout, .lane = kControlLane}))
        .IgnoreError();
  }

  void ReleaseDisks() {
    for (Target& target : std::exchange(targets_, {})) {
      admitter_.runtime_.Spawn(SendRelease(admitter_, std::move(target), has_run_));
    }
  }

  RequestAdmitter& admitter_;
  const Duration call_timeout_;
  const uint64_t request_id_;
  std::vector<Target> targets_;
  bool has_run_ = false;
};

RequestAdmitter::Ticket RequestAdmitter::StartOperation(TimePoint start_time) {
  if (!may_refuse_) return nullptr;
  const auto position = start_times_.insert(start_times_.end(), runtime_.GetTime());
  burst_detector_.RecordStart(start_time, start_times_.size());
  // The limiter keeps a flood below the depth of its onset, where it would pass for a closed loop.
  // A client whose requests fail is part of a lasting overload, however it groups them.
  if (limiter_.IsRefusing(*position) || HasRecentFailure(*position)) burst_detector_.EndBurst();
  return {this, [this, position](void* /*unused*/) {
            if (completion_time_ < runtime_.GetTime() - kMaxReplacementDelay) {
              replaceable_count_ = 0;
            }
            ++replaceable_count_;
            completion_time_ = runtime_.GetTime();
            latency_ = completion_time_ - *position;
            start_times_.erase(position);
          }};
}

bool RequestAdmitter::NeedsAdmission(uint64_t byte_count) const {
  const TimePoint now = runtime_.GetTime();
  if (!may_refuse_ || burst_detector_.IsInBurst(now)) return false;
  if (refusal_time_ > now - kLatencyLifetime) return true;
  if (ExceedsAnnouncementRate(now)) return false;
  if (HasOperationOlderThan(now - kMaxFastLatency)) return true;
  return completion_time_ > now - kLatencyLifetime ? latency_ > kMaxFastLatency
                                                   : byte_count > kMaxSmallBytes;
}

Task<absl::StatusOr<RequestAdmitter::Ticket>> RequestAdmitter::AdmitRequest(
    google::protobuf::RepeatedPtrField<proto::ReplicaLocation> replicas, uint64_t byte_count,
    TimePoint start_time, ChunkId chunk_id) {
  const TimePoint now = runtime_.GetTime();
  // A refusal would be late, and after a failover many such requests arrive together.
  if (!HasRecentRefusal(now) && now - start_time > kMaxStartDelay) co_return nullptr;
  if (ExceedsAnnouncementRate(now)) {
    // The announced requests are a sample of all.
    const auto announcement_count = static_cast<uint64_t>(recent_announcements_.GetValue(now));
    if (static_cast<double>(runtime_.GetRandomBelow(announcement_count)) >=
        recent_refusals_.GetValue(now)) {
      co_return nullptr;
    }
    co_return MakeOverloadedError(
        "the cluster is overloaded: its chunkservers refuse the requests of this client",
        kRetryDelay);
  }
  const bool is_tolerant =
      kind_ == Kind::kRead && byte_count > kMaxShortReadBytes && !HasRecentFailure(now);
  if (is_tolerant && TryReplaceOperation(start_time)) co_return nullptr;
  recent_announcements_.AddAmount(now, 1);
  replicas.erase(std::remove_if(replicas.begin(), replicas.end(),
                                std::mem_fn(&proto::ReplicaLocation::is_suspect)),
                 replicas.end());
  proto::AdmitRequestRequest request;
  request.set_byte_count(byte_count);
  request.set_chunk_id(chunk_id);
  request.set_replica_count(replicas.size());
  absl::StatusOr<Ticket> ticket = co_await AnnounceRequest(replicas, request);
  if (!ticket.ok() && is_tolerant) {
    co_await runtime_.SleepUntil(start_time + kRepetitionDelay);
    request.set_is_repetition(true);
    ticket = co_await AnnounceRequest(replicas, request);
  }
  if (!ticket.ok()) {
    failure_time_ = runtime_.GetTime();
    recent_refusals_.AddAmount(failure_time_, 1);
  }
  co_return ticket;
}

bool RequestAdmitter::TryReplaceOperation(TimePoint start_time) {
  if (replaceable_count_ == 0 || completion_time_ < start_time - kMaxReplacementDelay) return false;
  --replaceable_count_;
  return true;
}

Task<absl::StatusOr<RequestAdmitter::Ticket>> RequestAdmitter::AnnounceRequest(
    const google::protobuf::RepeatedPtrField<proto::ReplicaLocation>& replicas,
    const proto::AdmitRequestRequest& request) {
  const TimePoint now = runtime_.GetTime();
  const bool waits_for_all =
      HasRecentRefusal(now) || HasOperationOlderThan(now - kMinOverloadLatency);
  const auto admission =
      std::make_shared<Admission>(*this, waits_for_all ? kCallTimeout : kAnswerTimeout);
  AttemptSet<Answer> answers(runtime_);
  for (int index = 0; index < replicas.size(); ++index) {
    answers.StartAttempt(index, Admission::AddDisk(admission, replicas[index], request));
  }
  const absl::Status status = co_await CollectAnswers(answers, waits_for_all);
  // The first operations of a burst started before it could be recognized.
  if (!status.ok() && !burst_detector_.IsInBurst(runtime_.GetTime())) co_return status;
  admission->MarkRunning();
  co_return admission;
}

bool RequestAdmitter::HasRecentRefusal(TimePoint now) const {
  return refusal_time_ > now - kOverloadMemory;
}

bool RequestAdmitter::HasRecentFailure(TimePoint now) const {
  return failure_time_ > now - kOverloadMemory;
}

bool RequestAdmitter::HasOperationOlderThan(TimePoint time) const {
  return !start_times_.empty() && start_times_.front() < time;
}

bool RequestAdmitter::ExceedsAnnouncementRate(TimePoint now) const {
  return recent_announcements_.GetValue(now) > kMaxAnnouncementsPerSecond;
}

Task<absl::Status> RequestAdmitter::CollectAnswers(AttemptSet<Answer>& answers,
                                                   bool waits_for_all) {
  TimePoint deadline = runtime_.GetTime() + kOverloadAnswerTimeout;
  absl::Status refusal;
  bool are_all_late = answers.GetPendingCount() > 0;
  while (answers.GetPendingCount() > 0) {
    const auto completion = co_await answers.WaitForCompletion(deadline);
    if (!completion) break;
    const Answer& answer = completion->result;
    are_all_late = false;
    if (IsOverloaded(answer.status())) refusal = answer.status();
    // A write occupies every replica, whereas a read needs only one.
    if (kind_ == Kind::kWrite && !refusal.ok()) break;
    if (kind_ == Kind::kRead && answer.value_or(false)) co_return absl::OkStatus();
    if (!waits_for_all || !refusal.ok()) {
      deadline = std::min(deadline, runtime_.GetTime() + kLateAnswerTimeout);
    }
  }
  if (!are_all_late || !HasRecentRefusal(runtime_.GetTime())) co_return refusal;
  co_return MakeOverloadedError(
      absl::StrFormat("the cluster is overloaded: no chunkserver answered: timeout_ms=%d",
                      ToMilliseconds(kOverloadAnswerTimeout)),
      kRetryDelay);
}

}  // namespace rackfs
