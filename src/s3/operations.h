#pragma once

#include <absl/status/status.h>

#include "s3/context.h"

// The S3 operations. Each sends its response, or returns the error that the gateway is to send.
// A coroutine can start on an event loop, and the other operations may block.

namespace rackfs::s3 {

// bucket_operations.cc
absl::Status ListBuckets(Context& context);
absl::Status CreateBucket(Context& context);
absl::Status HeadBucket(Context& context);
absl::Status DeleteBucket(Context& context);
absl::Status GetBucketLocation(Context& context);
absl::Status GetBucketVersioning(Context& context);

// listing_operations.cc
absl::Status ListObjects(Context& context);
absl::Status ListObjectVersions(Context& context);

// read_operations.cc
Task<absl::Status> GetObject(Context& context);
Task<absl::Status> HeadObject(Context& context);

// attribute_operations.cc
absl::Status GetObjectAttributes(Context& context);
absl::Status GetObjectTagging(Context& context);

// write_operations.cc
Task<absl::Status> PutObject(Context& context);
absl::Status CopyObject(Context& context);

// delete_operations.cc
absl::Status DeleteObject(Context& context);
absl::Status DeleteObjects(Context& context);

// upload_operations.cc
absl::Status CreateMultipartUpload(Context& context);
absl::Status CompleteMultipartUpload(Context& context);
absl::Status AbortMultipartUpload(Context& context);

// part_operations.cc
absl::Status UploadPart(Context& context);
absl::Status UploadPartCopy(Context& context);
absl::Status ListParts(Context& context);
absl::Status ListMultipartUploads(Context& context);

}  // namespace rackfs::s3
