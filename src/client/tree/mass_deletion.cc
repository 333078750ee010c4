#include "client/tree/mass_deletion.h"

#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

// A directory with fewer files is often replaced as a whole, as by a rotation.
constexpr uint64_t kMinProtectedFileCount = 10;
// Unrelated trees share a few names, such as README.
constexpr uint64_t kMaxSourceFilesPerCommonFile = 10;

}  // namespace

absl::Status CheckMassDeletion(const PlannedDisplacement& displacement) {
  if (displacement.source_record == SourceRecord::kSameSource ||
      2 * displacement.displaced_file_count <= displacement.destination_file_count) {
    return absl::OkStatus();
  }
  if (displacement.source_record == SourceRecord::kOtherSource) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is a mirror of another directory than %s, and %d of its %d files would be replaced or "
        "deleted; nothing was changed. --overwrite moves them to the trash",
        displacement.destination_path, displacement.source_path, displacement.displaced_file_count,
        displacement.destination_file_count));
  }
  if (displacement.source_file_count > 0) {
    if (displacement.displaced_file_count < kMinProtectedFileCount ||
        kMaxSourceFilesPerCommonFile * displacement.common_file_count >=
            displacement.source_file_count) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s has only %d of the %d files of the source %s, and %d of its %d files would be deleted; "
        "nothing was changed. If both paths are right, copy once without --delete first",
        displacement.destination_path, displacement.common_file_count,
        displacement.source_file_count, displacement.source_path, displacement.displaced_file_count,
        displacement.destination_file_count));
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "the source %s is empty or has only directories, so %d entries of %s would be deleted; "
      "nothing "
      "was changed",
      displacement.source_path, displacement.displaced_file_count, displacement.destination_path));
}

}  // namespace rackfs
