#include <algorithm>
#include <deque>

#include "common/status.h"
#include "simulation/harness/file_operations.h"
#include "simulation/harness/linearizability.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

// These bound the search for a linearization, which is exponential in the unresolved operations.
constexpr size_t kMaxGroupOperations = 80;
constexpr size_t kMaxUnresolvedOperations = 6;

// Each group of names has its own history, since linearizability is a local property.
class NamespaceWorkload final : public Workload {
 public:
  explicit NamespaceWorkload(WorkloadContext& context) : context_(context) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    co_return (co_await client.CreateDirectory(FileModel::kRootDirectory)).status();
  }

  Task<> RunOperation(ClientCore& client) override {
    Group& group = GetCurrentGroup();
    FileOperation operation =
        group.generator.DrawOperation(context_.GetRandom(), context_.GetMaxDataBytes());
    // A streaming append is not atomic. The append workload covers it.
    if (operation.kind == OperationKind::kAppend) operation.kind = OperationKind::kAppendRecord;
    co_await RecordOperation(client, group, operation);
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    for (Group& group : groups_) {
      for (const FileOperation& query : group.generator.GetFinalQueries()) {
        co_await RecordOperation(client, group, query);
      }
      CO_RETURN_IF_ERROR(CheckLinearizability(group.history, context_.GetPool()));
    }
    co_return absl::OkStatus();
  }

 private:
  struct Group {
    bool IsFull() const {
      const size_t unresolved_count =
          std::ranges::count(history, kNoDeadline, &HistoryEntry::completion_time);
      return history.size() >= kMaxGroupOperations || unresolved_count >= kMaxUnresolvedOperations;
    }

    OperationGenerator generator;
    History history;
  };

  Group& GetCurrentGroup() {
    if (groups_.empty() || groups_.back().IsFull()) {
      groups_.push_back({OperationGenerator(
          absl::StrFormat("%s/g%d-", FileModel::kRootDirectory, groups_.size()))});
    }
    return groups_.back();
  }

  Task<> RecordOperation(ClientCore& client, Group& group, FileOperation operation) {
    HistoryEntry& entry = group.history.emplace_back(HistoryEntry{operation, context_.GetTime()});
    absl::StatusOr<Observation> result =
        co_await ExecuteOperation(client, context_.GetPool(), operation);
    const absl::Status& status = result.status();
    // The linearizability check judges these refusals. A read of a file that changes may fail.
    const bool is_expected_refusal =
        absl::IsNotFound(status) || absl::IsAlreadyExists(status) ||
        (!operation.IsMutation() && GetReason(status) == ErrorReason::kFileChanged);
    if (!is_expected_refusal) {
      if (!operation.IsMutation()) {
        context_.RecordRead(status, operation.FormatDescription());
      } else if (context_.RecordMutation(status, operation.FormatDescription()) ==
                 Outcome::kUnknown) {
        co_return;
      }
    }
    entry.completion_time = context_.GetTime();
    entry.result = std::move(result);
  }

  WorkloadContext& context_;
  std::deque<Group> groups_;
};

}  // namespace

std::unique_ptr<Workload> CreateNamespaceWorkload(WorkloadContext& context) {
  return std::make_unique<NamespaceWorkload>(context);
}

}  // namespace rackfs
