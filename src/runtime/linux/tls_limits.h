#pragma once

#include <cstdint>

#include "common/constants.h"

namespace rackfs {

// RFC 8446 section 5.5 allows about 2^24.5 full records (360 GiB) under one AES-GCM key.
inline constexpr uint64_t kKeyUpdateIntervalBytes = 64 * kGiB;

}  // namespace rackfs
