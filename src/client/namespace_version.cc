#include "client/namespace_version.h"

#include <optional>

#include "common/status.h"

namespace rackfs {
namespace {

// Set by masters of release 0.3.0 at feature level 2.
constexpr uint64_t kLogIndexVersionFlag = uint64_t{1} << 63;

}  // namespace

absl::StatusOr<uint64_t> FetchNamespaceVersion(Client& client) {
  // No directory has this id. Level 1 refuses the syntax of a relative path.
  const absl::Status status = client.GetFileInfo(MakeRelativePath(0, "")).Get().status();
  if (!absl::IsNotFound(status) && !absl::IsInvalidArgument(status)) RETURN_IF_ERROR(status);
  const std::optional<uint64_t> version = GetDetail(status, ErrorDetail::kNamespaceVersion);
  if (version && (*version & kLogIndexVersionFlag) == 0) return *version;
  return absl::FailedPreconditionError(
      "this client needs feature level 3; upgrade the servers, or run `rackfs "
      "raise-feature-level 3`");
}

}  // namespace rackfs
