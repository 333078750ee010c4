#include "simulation/harness/linearizability.h"

#include <algorithm>
#include <set>
#include <vector>

#include <absl/strings/str_format.h>

#include "runtime/simulated/event_queue.h"

namespace rackfs {
namespace {

bool ConstrainsOrder(const HistoryEntry& entry) {
  if (!entry.result) return entry.operation.IsMutation();
  const absl::Status& status = entry.result->status();
  return status.ok() || absl::IsNotFound(status) || absl::IsAlreadyExists(status);
}

std::string FormatEntry(const HistoryEntry& entry) {
  std::string text =
      absl::StrFormat("%.6f %s -> ", ToSeconds(entry.invocation_time - EventQueue::kStartTime),
                      entry.operation.FormatDescription());
  if (!entry.result) return text + "outcome unknown";
  absl::StrAppendFormat(&text, "%.6f ", ToSeconds(entry.completion_time - EventQueue::kStartTime));
  return text + FormatResult(*entry.result);
}

class LinearizationSearch {
 public:
  LinearizationSearch(const History& history, const DataPool& pool) : pool_(pool) {
    for (const HistoryEntry& entry : history) {
      if (ConstrainsOrder(entry)) entries_.push_back(&entry);
    }
    // Operations with a known result are tried first, because their results prune the search.
    std::ranges::sort(entries_, {}, [](const HistoryEntry* entry) {
      return std::pair(entry->completion_time, entry->invocation_time);
    });
    is_linearized_.resize(entries_.size());
  }

  // Returns true if the operations that are not yet linearized can follow `model`.
  bool ExtendOrder(const FileModel& model) {
    const size_t first_index = std::ranges::find(is_linearized_, 0) - is_linearized_.begin();
    if (first_index == entries_.size() || !entries_[first_index]->result) return true;
    if (!visited_states_.emplace(is_linearized_, model).second) return false;
    furthest_index_ = std::max(furthest_index_, first_index);

    for (size_t index = first_index; index < entries_.size(); ++index) {
      const HistoryEntry& entry = *entries_[index];
      if (is_linearized_[index] || entry.invocation_time > entries_[first_index]->completion_time) {
        continue;
      }
      FileModel next_model = model;
      const bool is_possible =
          entry.result ? next_model.ApplyObservedOperation(entry.operation, *entry.result, pool_)
                       : next_model.ApplyOperation(entry.operation, pool_).ok();
      if (!is_possible) continue;
      is_linearized_[index] = 1;
      if (ExtendOrder(next_model)) return true;
      is_linearized_[index] = 0;
    }
    return false;
  }

  const HistoryEntry& GetUnexplainedEntry() const { return *entries_[furthest_index_]; }

 private:
  const DataPool& pool_;
  std::vector<const HistoryEntry*> entries_;
  std::vector<uint8_t> is_linearized_;
  std::set<std::pair<std::vector<uint8_t>, FileModel>> visited_states_;
  size_t furthest_index_ = 0;
};

}  // namespace

absl::Status CheckLinearizability(const History& history, const DataPool& pool) {
  LinearizationSearch search(history, pool);
  if (search.ExtendOrder(FileModel())) return absl::OkStatus();
  const HistoryEntry& unexplained = search.GetUnexplainedEntry();
  std::string message = "history is not linearizable: " + FormatEntry(unexplained);
  for (const HistoryEntry& entry : history) {
    if (entry.invocation_time > unexplained.completion_time) break;
    message += (&entry == &unexplained ? "\n> " : "\n  ") + FormatEntry(entry);
  }
  return absl::InternalError(message);
}

}  // namespace rackfs
