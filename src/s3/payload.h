#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "common/constants.h"
#include "rackfs/buffer.h"
#include "s3/checksums.h"
#include "s3/context.h"
#include "s3/object_metadata.h"

// Request bodies. Their signatures, hashes and checksums are verified.

namespace rackfs::s3 {

inline constexpr uint64_t kPayloadBlockBytes = 1 * kMiB;

// Returns the size of the decoded body, if the request declares it.
absl::StatusOr<std::optional<uint64_t>> GetPayloadSize(const Context& context);

// Returns the checksum in the x-amz-checksum-* header of `request`, if it has one.
absl::StatusOr<std::optional<Checksum>> FindChecksumHeader(const Request& request);

// Passes the decoded body to `consume_block`. The blocks may be published only if this succeeds.
// The result has the checksum that the request declares, or else that of `default_algorithm`.
absl::StatusOr<ContentDigest> ReadPayload(Context& context,
                                          const std::function<absl::Status(Buffer)>& consume_block,
                                          std::optional<Algorithm> default_algorithm = {});

// Returns the whole decoded body, or an error if it exceeds `max_bytes`.
absl::StatusOr<std::string> ReadSmallPayload(Context& context, uint64_t max_bytes);

}  // namespace rackfs::s3
