#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <utility>

struct DiskParameters {
  double bytes_per_second = 150e6;
  // Includes the rotational latency.
  double seek_seconds = 0.008;
  double flush_seconds = 0.001;
  uint64_t write_cache_bytes = 32 << 20;
  uint64_t read_ahead_bytes = 2 << 20;
};

struct DiskStatistics {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t read_seek_count = 0;
  uint64_t write_seek_count = 0;
  uint64_t flush_count = 0;
  double busy_seconds = 0;
};

enum class Operation { kRead, kWrite, kFlush };

struct DiskRequest {
  Operation operation;
  uint64_t offset;
  uint64_t length;
  double arrival_time;
  // Empty once the write cache has acknowledged the request.
  std::function<void()> send_reply;
};

// The timing of a disk with one head. Times are in seconds. A late call of AdvanceTo() delays
// replies, but does not lower the throughput of the queued requests.
class DiskModel {
 public:
  explicit DiskModel(const DiskParameters& parameters) : parameters_(parameters) {}

  void SubmitRequest(DiskRequest request) {
    const double now = request.arrival_time;
    AdvanceTo(now);
    queue_.push_back(std::move(request));
    AcknowledgeCachedWrites();
    if (!completion_time_) StartNextRequest();
    AdvanceTo(now);
  }

  void AdvanceTo(double now) {
    while (completion_time_ && *completion_time_ <= now) {
      idle_since_ = *std::exchange(completion_time_, std::nullopt);
      if (std::exchange(is_seeking_, false)) {
        FinishSeek();
      } else {
        FinishRequest();
      }
      if (!queue_.empty()) StartNextRequest();
    }
  }

  std::optional<double> GetCompletionTime() const { return completion_time_; }
  const DiskStatistics& GetStatistics() const { return statistics_; }

 private:
  // A sequential run overtakes older requests only up to this length.
  static constexpr uint64_t kMaxRunBytes = 16 << 20;

  void AcknowledgeCachedWrites() {
    for (DiskRequest& request : queue_) {
      if (request.operation != Operation::kWrite || !request.send_reply) continue;
      if (cached_bytes_ + request.length > parameters_.write_cache_bytes) return;
      cached_bytes_ += request.length;
      std::exchange(request.send_reply, nullptr)();
    }
  }

  // A short forward gap passes under the head at the sequential rate.
  double GetPositioningSeconds(const DiskRequest& request) const {
    if (request.operation == Operation::kFlush || !head_offset_ || request.offset < *head_offset_) {
      return parameters_.seek_seconds;
    }
    return std::min(parameters_.seek_seconds,
                    (request.offset - *head_offset_) / parameters_.bytes_per_second);
  }

  // Moves the nearest request, or among equally distant ones the oldest, to the front.
  void StartNextRequest() {
    if (run_bytes_ < kMaxRunBytes) {
      const auto nearest = std::ranges::min_element(queue_, {}, [this](const DiskRequest& request) {
        return GetPositioningSeconds(request);
      });
      queue_.splice(queue_.begin(), queue_, nearest);
    }
    const DiskRequest& request = queue_.front();
    const double start_time = std::max(idle_since_, request.arrival_time);
    if (request.operation == Operation::kFlush) {
      completion_time_ = start_time + StartFlush();
    } else if (parameters_.seek_seconds > 0 &&
               GetPositioningSeconds(request) >= parameters_.seek_seconds &&
               head_offset_ != request.offset) {
      completion_time_ = start_time + StartSeek(request);
    } else {
      completion_time_ = start_time + StartTransfer(request, start_time - idle_since_);
    }
  }

  void FinishRequest() {
    if (queue_.front().send_reply) {
      queue_.front().send_reply();
    } else {
      cached_bytes_ -= queue_.front().length;
    }
    queue_.pop_front();
    AcknowledgeCachedWrites();
  }

  // Returns the service time.
  double StartSeek(const DiskRequest& request) {
    is_seeking_ = true;
    ++(request.operation == Operation::kRead ? statistics_.read_seek_count
                                             : statistics_.write_seek_count);
    statistics_.busy_seconds += parameters_.seek_seconds;
    return parameters_.seek_seconds;
  }

  // Ends at the lowest of the adjacent requests, so that they share the seek in any arrival order.
  void FinishSeek() {
    const auto ends_at_head = [this](const DiskRequest& request) {
      return request.length > 0 && request.offset + request.length == head_offset_;
    };
    for (auto request = queue_.begin(); request != queue_.end();
         request = std::ranges::find_if(queue_, ends_at_head)) {
      head_offset_ = request->offset;
    }
    run_bytes_ = 0;
  }

  // Returns the service time. The next sector has passed afterwards, so any next access seeks.
  double StartFlush() {
    if (!std::exchange(has_unflushed_writes_, false)) return 0;
    head_offset_.reset();
    ++statistics_.flush_count;
    statistics_.busy_seconds += parameters_.flush_seconds;
    return parameters_.flush_seconds;
  }

  // Returns the service time. A disk that is idle after a read continues to read ahead.
  double StartTransfer(const DiskRequest& request, double idle_seconds) {
    const bool is_read = request.operation == Operation::kRead;
    const double seconds =
        GetPositioningSeconds(request) + request.length / parameters_.bytes_per_second;
    const double read_ahead_seconds =
        is_read && was_read_
            ? std::min(idle_seconds, parameters_.read_ahead_bytes / parameters_.bytes_per_second)
            : 0;
    (is_read ? statistics_.read_bytes : statistics_.written_bytes) += request.length;
    statistics_.busy_seconds += seconds;
    run_bytes_ += request.length;
    head_offset_ = request.offset + request.length;
    has_unflushed_writes_ |= !is_read;
    was_read_ = is_read;
    return std::max(0.0, seconds - read_ahead_seconds);
  }

  const DiskParameters parameters_;
  DiskStatistics statistics_;
  // In arrival order, except that the request in service is first.
  std::list<DiskRequest> queue_;
  std::optional<double> completion_time_;
  std::optional<uint64_t> head_offset_;
  double idle_since_ = 0;
  uint64_t cached_bytes_ = 0;
  uint64_t run_bytes_ = 0;
  bool is_seeking_ = false;
  bool has_unflushed_writes_ = false;
  bool was_read_ = false;
};
