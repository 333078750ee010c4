#include "master/service/directory_pruner.h"

#include <algorithm>
#include <iterator>
#include <string>

#include <absl/strings/str_cat.h>

#include "common/error_proto.h"
#include "common/status.h"

namespace rackfs {
namespace {

// A client has at least this long to remove the directories itself.
constexpr Duration kPruningInterval = 5s;
constexpr Duration kMutationTimeout = 10s;

}  // namespace

Task<> DirectoryPruner::RunPruning() {
  std::vector<FileId> previous_ids;
  while (true) {
    co_await runtime_.Sleep(kPruningInterval);
    if (!log_.GetLog().GetLeadership()) continue;
    std::vector<FileId> current_ids = log_.GetState().ListEmptiedDirectories();
    std::vector<FileId> due_ids;
    std::ranges::set_intersection(previous_ids, current_ids, std::back_inserter(due_ids));
    previous_ids = std::move(current_ids);
    // After a failure, the next pass finds the directories again.
    if (!due_ids.empty()) (co_await RemoveDirectories(std::move(due_ids))).IgnoreError();
  }
}

Task<absl::Status> DirectoryPruner::RemoveDirectories(std::vector<FileId> file_ids) {
  proto::MutationRequest request;
  const auto send_request = [&] {
    return mutator_(request, runtime_.GetTime() + kMutationTimeout);
  };
  request.mutable_open_session();
  CO_ASSIGN_OR_RETURN(const proto::MutationResponse session, co_await send_request());
  CO_RETURN_IF_ERROR(DecodeError(session.error()));
  request.set_session_id(session.session_id());
  const auto advance_sequence = [&] {
    request.set_sequence(request.sequence() + 1);
    request.set_first_pending_sequence(request.sequence());
  };
  for (const FileId first_id : file_ids) {
    std::string path = log_.GetState().GetAbsolutePath(absl::StrCat("@", first_id));
    while (const FileId file_id = log_.GetState().FindEmptiedDirectory(path)) {
      proto::Remove& removal = *request.mutable_remove();
      removal.set_path(path);
      removal.set_purge(true);
      removal.set_expected_kind(proto::Remove::KIND_DIRECTORY);
      removal.set_expected_file_id(file_id);
      removal.set_expects_no_attributes(log_.GetClusterState().HasFeatureLevel(kFeatureLevel2));
      removal.set_removes_empty_parents(true);
      advance_sequence();
      CO_RETURN_IF_ERROR((co_await send_request()).status());
      path.resize(path.rfind('/'));
    }
  }
  request.mutable_close_session();
  advance_sequence();
  co_return (co_await send_request()).status();
}

}  // namespace rackfs
