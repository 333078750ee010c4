#pragma once

#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "cli/bench/stream_load.h"

namespace rackfs {

using ClientResult = absl::StatusOr<std::unique_ptr<StorageClient>>;

// Stores files below `directory`, usually a mount point.
ClientResult CreatePosixClient(const std::string& directory);

// Stores files below `url` in the SeaweedFS filer, or, with "ACCESS_KEY:SECRET_KEY" in the
// environment variable S3_CREDENTIALS, in an S3 bucket.
ClientResult CreateHttpClient(const std::string& url);

// These store each 4 MiB of a file as one object: directly on SeaweedFS volume servers, or in the
// RADOS pool "benchmark". `queue_depth` objects of a file are in flight.
ClientResult CreateBlobClient(const std::string& master_url, size_t queue_depth);
ClientResult CreateRadosClient(const std::string& config_path, size_t queue_depth);

}  // namespace rackfs
