#include "client/request_admitter.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "client/client_context.h"
#include "client/masters/attempt_set.h"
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

}  // namespace

// One request on the disks of its replicas. Destruction releases it.
class RequestAdmitter::Admission {
 public:
  explicit Admission(RequestAdmitter& admitter)
      : admitter_(admitter), request_id_(admitter.runtime_.GetRandomBelow(UINT64_MAX)) {}
  Admission(const Admission&) = delete;
  Admission& operator=(const Admission&) = delete;
  ~Admission() { ReleaseDisks(); }

  // The task does not keep the admission alive.
  static Task<absl::Status> AddDisk(const std::shared_ptr<Admission>& self,
                                    const proto::ReplicaLocation& replica) {
    Target& target = self->targets_.emplace_back(Target{.address = replica.address()});
    target.request.set_disk_id(replica.disk_id());
    target.request.set_request_id(self->request_id_);
    target.request.set_is_write(self->admitter_.kind_ == Kind::kWrite);
    return SendAdmission(self->admitter_, self, target);
  }

  void MarkRunning() { has_run_ = true; }

 private:
  struct Target {
    Address address;
    proto::AdmitRequestRequest request;
  };

  static Task<absl::Status> SendAdmission(RequestAdmitter& admitter,
                                          std::weak_ptr<Admission> admission, Target target) {
    const auto reply = co_await admitter.rpc_.Call(
        kAdmitRequestMethod, target.address, target.request,
        {.deadline = admitter.runtime_.GetTime() + kAnswerTimeout, .lane = kControlLane});
    // The wait for a failed replica is no backlog of the other two.
    if (const std::shared_ptr<Admission> self = admission.lock();
        self && !reply.ok() && !IsOverloaded(reply.status())) {
      self->ReleaseDisks();
    }
    co_return reply.status();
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
  const uint64_t request_id_;
  std::vector<Target> targets_;
  bool has_run_ = false;
};

RequestAdmitter::Ticket RequestAdmitter::StartOperation() {
  if (!may_refuse_) return nullptr;
  const auto position = start_times_.insert(start_times_.end(), runtime_.GetTime());
  burst_detector_.RecordStart(*position, start_times_.size());
  // The limiter keeps a flood below the depth of its onset, where it would pass for a closed loop.
  if (limiter_.IsRefusing(*position)) burst_detector_.EndBurst();
  return {this, [this, position](void* /*unused*/) {
            completion_time_ = runtime_.GetTime();
            latency_ = completion_time_ - *position;
            start_times_.erase(position);
          }};
}

bool RequestAdmitter::NeedsAdmission(uint64_t byte_count) const {
  const TimePoint now = runtime_.GetTime();
  if (!may_refuse_ || burst_detector_.IsInBurst(now) ||
      recent_announcements_.GetValue(now) > kMaxAnnouncementsPerSecond) {
    return false;
  }
  if (refusal_time_ > now - kLatencyLifetime ||
      (!start_times_.empty() && start_times_.front() < now - kMaxFastLatency)) {
    return true;
  }
  return completion_time_ > now - kLatencyLifetime ? latency_ > kMaxFastLatency
                                                   : byte_count > kMaxSmallBytes;
}

Task<absl::StatusOr<RequestAdmitter::Ticket>> RequestAdmitter::AdmitRequest(
    google::protobuf::RepeatedPtrField<proto::ReplicaLocation> replicas, TimePoint start_time) {
  // A refusal would be late, and after a failover many such requests arrive together.
  if (runtime_.GetTime() - start_time > kMaxStartDelay) co_return nullptr;
  recent_announcements_.AddAmount(runtime_.GetTime(), 1);
  const auto admission = std::make_shared<Admission>(*this);
  AttemptSet<absl::Status> answers(runtime_);
  for (int index = 0; index < replicas.size(); ++index) {
    if (replicas[index].is_suspect()) continue;
    answers.StartAttempt(index, Admission::AddDisk(admission, replicas[index]));
  }
  TimePoint deadline = kNoDeadline;
  while (answers.GetPendingCount() > 0) {
    const auto answer = co_await answers.WaitForCompletion(deadline);
    if (!answer) break;
    // The first operations of a burst started before it could be recognized.
    if (IsOverloaded(answer->result) && !burst_detector_.IsInBurst(runtime_.GetTime())) {
      refusal_time_ = runtime_.GetTime();
      co_return answer->result;
    }
    deadline = std::min(deadline, runtime_.GetTime() + kLateAnswerTimeout);
  }
  admission->MarkRunning();
  co_return admission;
}

}  // namespace rackfs
