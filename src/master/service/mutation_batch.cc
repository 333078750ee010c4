#include "master/service/mutation_batch.h"

#include "common/check.h"
#include "common/error_proto.h"
#include "common/path.h"
#include "protocol/request_batch.h"

namespace rackfs {

MutationBatch::MutationBatch(std::span<const std::string_view> messages)
    : mutations_(messages.size()) {
  for (size_t index = 0; index < messages.size(); ++index) {
    const std::string_view bytes = messages[index];
    if (!mutations_[index].ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      mutations_[index].Clear();
    }
  }
}

bool MutationBatch::RefuseMutations(
    absl::FunctionRef<absl::Status(const proto::MutationRequest&)> check) {
  const size_t initial_count = refusals_.size();
  for (size_t index = 0; index < mutations_.size(); ++index) {
    proto::MutationRequest& mutation = mutations_[index];
    if (refusals_.contains(index) || !IsBatchable(mutation)) continue;
    absl::Status status = check(mutation);
    if (status.ok()) continue;
    *mutation.mutable_refusal() = EncodeError(status);
    refusals_.emplace(index, std::move(status));
    // Its path is empty.
    mutation.mutable_create_directory()->Clear();
  }
  return refusals_.size() > initial_count;
}

std::string MutationBatch::EncodeRequests() const {
  std::string batch;
  for (const proto::MutationRequest& mutation : mutations_) AppendToBatch(mutation, batch);
  return batch;
}

void MutationBatch::InsertRefusals(proto::BatchResponse& response) const {
  if (refusals_.empty()) return;
  const auto results = SplitBatch(response.responses());
  RACKFS_CHECK(results.ok());
  proto::MutationResponse placeholder;
  *placeholder.mutable_error() = EncodeError(ValidatePath(""));
  const std::string placeholder_bytes = placeholder.SerializeAsString();
  std::string batch;
  for (size_t index = 0; index < results->size(); ++index) {
    // Any other result is that of an earlier attempt, or concerns the session.
    if (refusals_.contains(index) && (*results)[index] == placeholder_bytes) {
      proto::MutationResponse refusal;
      *refusal.mutable_error() = EncodeError(refusals_.at(index));
      AppendToBatch(refusal, batch);
    } else {
      AppendToBatch((*results)[index], batch);
    }
  }
  response.set_responses(std::move(batch));
}

}  // namespace rackfs
