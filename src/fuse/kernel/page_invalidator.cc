#include "fuse/kernel/page_invalidator.h"

#include <utility>

#include "fuse/kernel/kernel_messages.h"
#include "fuse/kernel/private_descriptors.h"

namespace rackfs {

bool PageInvalidator::StartInvalidation(uint64_t node_id, uint64_t offset, uint64_t length,
                                        std::function<void()> callback) {
  const auto descriptors = watchdog_.GetInvalidationDescriptors();
  if (!descriptors) return false;
  tasks_.StartTask([=, callback = std::move(callback)] {
    if (KeepOnlyDescriptors(std::array{descriptors->device_clone, descriptors->write_end})) {
      InvalidatePages(descriptors->device_clone, node_id, offset, length);
    }
    callback();
  });
  return true;
}

}  // namespace rackfs
