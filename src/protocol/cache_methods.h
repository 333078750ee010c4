#pragma once

#include <absl/status/status.h>

#include "common/constants.h"
#include "proto/cache.pb.h"
#include "proto/chunkserver.pb.h"
#include "rpc/method.h"

namespace rackfs {

inline constexpr Method<proto::LocateCacheServersRequest, proto::LocateCacheServersResponse>
    kLocateCacheServersMethod{275, "LocateCacheServers", MethodAccess::kClient};
inline constexpr Method<proto::ReadCacheRequest, proto::ReadChunkResponse> kReadCacheMethod{
    352, "ReadCache", MethodAccess::kClient};

// Consecutive segments of a popular file are cached by different servers.
inline constexpr uint64_t kCacheSegmentBytes = kMiB;

// The answer to a read that accepts a redirect, if it should go to a cache server, or to another.
inline absl::Status MakeRedirectError() {
  return absl::ResourceExhaustedError("the range is too popular for this server");
}
inline bool IsRedirect(const absl::Status& status) { return absl::IsResourceExhausted(status); }

}  // namespace rackfs
