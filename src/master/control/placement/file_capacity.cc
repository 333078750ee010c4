#include "master/control/placement/file_capacity.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "common/constants.h"
#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {

uint64_t ComputeFileCapacity(std::vector<uint64_t> rack_bytes) {
  if (!kStandardRedundancy.HasEnoughRacks(rack_bytes.size())) return 0;
  std::ranges::sort(rack_bytes, std::greater());
  uint64_t remaining_bytes = std::reduce(rack_bytes.begin(), rack_bytes.end());
  uint64_t file_bytes = remaining_bytes;
  // The `count` largest racks hold at most `count` copies, so the others must hold the rest.
  for (size_t count = 0; count < kStandardRedundancy.GetCopyCount(); ++count) {
    file_bytes =
        std::min(file_bytes, remaining_bytes / (kStandardRedundancy.GetCopyCount() - count));
    remaining_bytes -= rack_bytes[count];
  }
  return file_bytes;
}

}  // namespace rackfs
