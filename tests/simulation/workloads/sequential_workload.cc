#include "common/status.h"
#include "simulation/harness/file_operations.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

class SequentialWorkload final : public Workload {
 public:
  explicit SequentialWorkload(WorkloadContext& context) : context_(context) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    co_return (co_await client.CreateDirectory(FileModel::kRootDirectory)).status();
  }

  Task<> RunOperation(ClientCore& client) override {
    context_.ReportViolation(co_await CompareWithModel(
        client, generator_.DrawOperation(context_.GetRandom(), context_.GetMaxDataBytes())));
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    for (const FileOperation& query : generator_.GetFinalQueries()) {
      CO_RETURN_IF_ERROR(co_await CompareWithModel(client, query));
    }
    co_return absl::OkStatus();
  }

 private:
  Task<absl::Status> CompareWithModel(ClientCore& client, FileOperation operation) {
    const absl::StatusOr<Observation> result =
        co_await ExecuteOperation(client, context_.GetPool(), operation);
    if (result.ok() && operation.IsMutation())
      context_.RecordMutation(result.status(), operation.FormatDescription());
    FileModel previous_model = model_;
    if (model_.ApplyObservedOperation(operation, result, context_.GetPool()))
      co_return absl::OkStatus();
    co_return absl::InternalError(
        absl::StrFormat("result differs from the model: %s expected={%s} actual={%s}",
                        operation.FormatDescription(),
                        FormatResult(previous_model.ApplyOperation(operation, context_.GetPool())),
                        FormatResult(result)));
  }

  WorkloadContext& context_;
  OperationGenerator generator_{std::string(FileModel::kRootDirectory) + "/"};
  FileModel model_;
};

}  // namespace

std::unique_ptr<Workload> CreateSequentialWorkload(WorkloadContext& context) {
  return std::make_unique<SequentialWorkload>(context);
}

}  // namespace rackfs
