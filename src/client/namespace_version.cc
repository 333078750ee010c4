#include "client/namespace_version.h"

#include <optional>

#include "common/status.h"

namespace rackfs {
namespace {

// Set by masters of release 0.3.0 at feature level 2.
constexpr uint64_t kLogIndexVersionFlag = uint64_t{1} << 63;

}  // namespace

// No directory has this id.
std::string GetVersionProbePath() { return MakeRelativePath(0, ""); }

absl::StatusOr<uint64_t> ParseNamespaceVersion(const absl::Status& probe_status) {
  // Level 1 refuses the syntax of a relative path.
  if (!absl::IsNotFound(probe_status) && !absl::IsInvalidArgument(probe_status)) {
    RETURN_IF_ERROR(probe_status);
  }
  const std::optional<uint64_t> version = GetDetail(probe_status, ErrorDetail::kNamespaceVersion);
  if (version && (*version & kLogIndexVersionFlag) == 0) return *version;
  return absl::FailedPreconditionError(
      "this client needs feature level 3; upgrade the servers, or run `rackfs "
      "raise-feature-level 3`");
}

absl::StatusOr<uint64_t> FetchNamespaceVersion(Client& client) {
  return ParseNamespaceVersion(client.GetFileInfo(GetVersionProbePath()).Get().status());
}

}  // namespace rackfs
