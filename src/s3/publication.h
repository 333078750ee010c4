#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "rackfs/client.h"
#include "s3/context.h"

// A client that closes its connection may repeat the request elsewhere and then write the key
// again, while this gateway is suspended at any point. A request that writes or removes an object
// therefore looks the key up, then checks that its connection is open, and then mutates on
// condition that the key still names the same file, or has stayed absent. Otherwise all three steps
// are repeated. For a key that ends in "/", FetchNamespaceVersion() replaces the lookup, because a
// put or delete of that key can keep the id of its directory.

namespace rackfs::s3 {

// Returns an error if the client has closed the connection.
absl::Status CheckClientConnected(const Context& context);

// Returns the file id that a lookup has found, or zero if the path is absent.
absl::StatusOr<uint64_t> GetExpectedFileId(const absl::StatusOr<FileInfo>& entry);

// Returns the options that publish the request's object, under its If-Match or If-None-Match.
// They would also create a missing bucket, which the blocking FencePublication() rules out.
absl::StatusOr<PublishOptions> PlanPublication(Context& context, Attributes attributes);

// Returns true if PlanPublication() has to look up the object, which blocks.
bool DependsOnExistingObject(const Request& request);

// Returns the options for one attempt to publish `target` now. `entry` is the lookup of its path,
// and is used only if `target` expects no file id.
absl::StatusOr<PublishOptions> FencePublication(const Context& context, PublishOptions target,
                                                const absl::StatusOr<FileInfo>& entry);
// Does that lookup too, which blocks. Returns NoSuchBucket if the bucket is absent.
absl::StatusOr<PublishOptions> FencePublication(const Context& context, PublishOptions target);

// Calls `run_attempt` until it returns anything but ErrorReason::kFileChanged. Returns SlowDown
// after the timeout, and PreconditionFailed for AlreadyExists. Releases the memory reservations of
// each failed attempt.
absl::Status RepeatWhileChanged(Context& context, absl::FunctionRef<absl::Status()> run_attempt);

// For a step that follows a successful lookup. Turns NotFound into kFileChanged.
absl::Status TreatMissingAsChanged(absl::Status status);

// Returns KeyConflict if `entry` is a directory. For a write without `overwrite`, the masters
// report that like an existing object.
absl::Status CheckNotDirectory(const std::string& path, const absl::StatusOr<FileInfo>& entry);

}  // namespace rackfs::s3
