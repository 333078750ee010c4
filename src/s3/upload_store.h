#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/client.h"
#include "s3/context.h"
#include "s3/object_metadata.h"

// The state of multipart uploads. It consists of staging files with these keys, so any gateway can
// continue an upload, and the masters expire abandoned ones:
//
//   s3/1/upload/BUCKET/KEY\x01UPLOAD_ID    empty; its attributes are those of the future object
//   s3/1/part/UPLOAD_ID/NUMBER/ATTEMPT     one attempt at a part; it counts once it has a digest

namespace rackfs::s3 {

struct Upload {
  bool BelongsToBucket(uint64_t file_id) const { return bucket_id.value_or(file_id) == file_id; }

  ObjectName object;
  std::string upload_id;
  FileInfo record;
  // The file id of the bucket. A record of release 0.3.0 or earlier has none.
  std::optional<uint64_t> bucket_id;
  std::optional<Algorithm> checksum_algorithm;
  // The object's checksum is the CRC of its content, rather than a hash of the parts' checksums.
  bool has_full_object_checksum = false;
};

struct Part {
  uint64_t file_id = 0;
  uint64_t version = 0;
  uint64_t size = 0;
  int64_t modification_time_unix_ns = 0;
  ContentDigest digest;
};

struct PartListing {
  // The latest completed attempt for each part number.
  std::map<uint64_t, Part> parts;
  // Of all attempts.
  std::vector<uint64_t> file_ids;
};

// Stores `upload`, whose `upload_id` and `record` are ignored, and returns its new id.
absl::StatusOr<std::string> CreateUpload(Client& client, const Upload& upload,
                                         Attributes attributes);

// Returns the upload that the request names, or NoSuchUpload.
absl::StatusOr<Upload> FindUpload(Context& context);

// Returns NoSuchBucket if the bucket of `upload` is absent. If another bucket has replaced it,
// discards `upload` and returns NoSuchUpload.
absl::Status CheckUploadBucket(Context& context, const Upload& upload);

// Calls `visit_upload` in the order of key and upload id until it returns false. Starts after
// (`start.key`, `start_upload_id`), or after all uploads of that key if the id is empty.
absl::Status VisitUploads(Client& client, const ObjectName& start,
                          const std::string& start_upload_id, const std::string& key_prefix,
                          const std::function<bool(const Upload&)>& visit_upload);

// Stores a new attempt at the part `part_number`. `write_content` fills the staging file
// `part.file_id`, and sets the size and digest. Only then are the earlier attempts discarded,
// including unfinished ones, whose writers get OperationAborted.
absl::StatusOr<Part> StorePart(Context& context, const Upload& upload, uint64_t part_number,
                               const std::function<absl::Status(Part& part)>& write_content);

// Lists the parts above `start_number`, and stops after `max_count` + 1 of them.
absl::StatusOr<PartListing> ListStoredParts(Context& context, const Upload& upload,
                                            uint64_t start_number = 0,
                                            uint64_t max_count = kMaxPartNumber);

// Lets the object use the quota of the attempts `file_ids` before they are
// discarded. Adds an empty attempt at part zero, which no listing of parts includes.
absl::Status ChargePartsAsTrash(Client& client, const Upload& upload,
                                std::vector<uint64_t> file_ids);

// Discards every attempt at every part. Call it after the record of `upload` has been discarded:
// an attempt that begins later discards itself.
absl::Status DiscardParts(Client& client, const Upload& upload);

// Discards the record and the parts. After an error, it can be repeated. Returns NoSuchUpload if
// another request has ended the upload.
absl::Status DiscardUpload(Context& context, const Upload& upload);

// The attribute of a completed object that names its upload. It lets a client repeat a completion
// whose response it did not receive.
inline constexpr const char* kUploadIdAttribute = "s3.upload_id";
bool IsProductOfUpload(const FileInfo& file, const std::string& upload_id);

}  // namespace rackfs::s3
