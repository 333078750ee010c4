#include "common/check.h"

#include <cstdio>
#include <cstdlib>

namespace rackfs {

void FailCheck(const char* condition, std::source_location location) {
  static_cast<void>(std::fprintf(stderr, "%s:%u: invariant violated: %s\n", location.file_name(),
                                 location.line(), condition));
  std::abort();
}

}  // namespace rackfs
