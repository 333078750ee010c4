#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/transfer/transfer_state.h"

namespace rackfs {

// The data of an upload. If the size is known, the workers of the upload call it concurrently.
class UploadSource {
 public:
  struct Description {
    // Appears in errors.
    std::string name;
    // Unknown for a pipe, which is read once and in order.
    std::optional<uint64_t> size;
    // GetFingerprint() at the time when `size` was determined.
    std::string fingerprint;
    // Set if the content can change without the fingerprint. The upload then reads it twice.
    bool needs_verification = false;
    // Disjoint and sorted ranges that read as zeros. A new file gets holes there.
    std::vector<FileRange> holes;
  };

  virtual ~UploadSource() = default;

  virtual Description GetDescription() const = 0;

  // Changes whenever the content does, and never returns to an earlier value.
  virtual absl::StatusOr<std::string> GetFingerprint() const = 0;

  // Fingerprints identify the content only among sources for which this is equal.
  virtual std::string GetFingerprintScope() const { return ""; }

  // Returns fewer than `length` bytes only at the end of the source.
  virtual Task<absl::StatusOr<Buffer>> ReadBytes(uint64_t offset, uint64_t length) = 0;
};

// Creates the file `target` from `source`, which must outlive the call. Uploads of at least
// TransferOptions::min_resumable_bytes that have the same target and the same nonempty
// `source_identity` resume each other, and at most one of them publishes what they have staged.
// The upload replaces only the version that `target` named when the upload began.
Task<absl::StatusOr<FileInfo>> UploadToNewFile(TransferContext context, UploadSource& source,
                                               PublishOptions target, std::string source_identity);

// Writes `source`, which must outlive the call, to `writer` and closes that.
Task<absl::StatusOr<FileInfo>> UploadToWriter(TransferContext context, UploadSource& source,
                                              std::shared_ptr<StreamWriter> writer);

// If a lookup has found `target.path` absent, adds the condition that it has no later removal.
void ExpectNoRemoval(const absl::Status& lookup_status, PublishOptions& target);

// Makes a retryable `error` final, for an operation that has read from `source_name` what a
// repetition cannot read again.
absl::Status MarkInputConsumed(const absl::Status& error, std::string_view source_name);

}  // namespace rackfs
