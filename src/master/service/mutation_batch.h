#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "proto/master.pb.h"

namespace rackfs {

// The mutations of one batch at the leader, which may refuse some of them without failing the rest.
//
// A result in a batch tells the client that no earlier attempt will take effect, so a refusal must
// be logged. From feature level 4, the state machine records MutationRequest.refusal as the result.
// Level 3 ignores that field, so the refused operation is also replaced with one that fails, and
// afterwards that failure is replaced with the refusal.
class MutationBatch {
 public:
  // A malformed message becomes an empty mutation, which the state machine refuses.
  explicit MutationBatch(std::span<const std::string_view> messages);

  std::span<proto::MutationRequest> GetMutations() { return mutations_; }

  // Refuses each remaining mutation for which `check` fails. Returns whether there was one.
  bool RefuseMutations(absl::FunctionRef<absl::Status(const proto::MutationRequest&)> check);

  std::string EncodeRequests() const;

  // `response` is the result of EncodeRequests().
  void InsertRefusals(proto::BatchResponse& response) const;

 private:
  std::vector<proto::MutationRequest> mutations_;
  std::map<size_t, absl::Status> refusals_;
};

}  // namespace rackfs
