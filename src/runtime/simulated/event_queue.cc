#include "runtime/simulated/event_queue.h"

#include <algorithm>
#include <functional>

namespace rackfs {

void EventQueue::ScheduleAt(TimePoint time, Callback callback) {
  size_t callback_index = callbacks_.size();
  if (free_callback_indexes_.empty()) {
    callbacks_.push_back(std::move(callback));
  } else {
    callback_index = free_callback_indexes_.back();
    free_callback_indexes_.pop_back();
    callbacks_[callback_index] = std::move(callback);
  }
  heap_.push_back({std::max(time, now_), next_sequence_number_++, callback_index});
  std::push_heap(heap_.begin(), heap_.end(), std::greater());
}

bool EventQueue::RunNextEvent(TimePoint deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    now_ = std::max(now_, deadline);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater());
  const Event event = heap_.back();
  heap_.pop_back();
  Callback callback = std::move(callbacks_[event.callback_index]);
  free_callback_indexes_.push_back(event.callback_index);

  now_ = event.time;
  AddToTrace(now_.time_since_epoch().count());
  callback();
  running_host_name_ = {};
  return true;
}

void EventQueue::DiscardEvents() {
  heap_.clear();
  free_callback_indexes_.clear();
  const std::vector<Callback> discarded_callbacks = std::exchange(callbacks_, {});
}

}  // namespace rackfs
