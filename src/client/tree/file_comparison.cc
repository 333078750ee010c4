#include "client/tree/file_comparison.h"

#include <algorithm>

#include "client/transfer/local_file.h"
#include "common/status.h"

namespace rackfs {

absl::Status CompareWithLocalFile(Client& client, const FileReference& file,
                                  const std::string& local_path, std::stop_token stop_token) {
  ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenLocalInput(local_path));
  const LocalFile local_file(descriptor.GetValue(), local_path, stop_token);
  ASSIGN_OR_RETURN(const ReadStream stream, client.OpenReadStream(file).Get());
  for (uint64_t offset = 0;;) {
    ASSIGN_OR_RETURN(const Buffer expected, stream.ReadNext().Get());
    ASSIGN_OR_RETURN(const Buffer actual,
                     local_file.ReadBytes(std::max<size_t>(expected.size(), 1), std::nullopt));
    if (actual.GetView() != expected.GetView()) {
      const auto difference = std::ranges::mismatch(actual.GetView(), expected.GetView()).in1;
      return absl::FailedPreconditionError(
          absl::StrFormat("local file %s differs from the stored file: offset=%d", local_path,
                          offset + (difference - actual.GetView().begin())));
    }
    if (expected.empty()) return absl::OkStatus();
    offset += expected.size();
  }
}

}  // namespace rackfs
