#include "s3/upload_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <openssl/rand.h>

#include "common/check.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/publication.h"

namespace rackfs::s3 {
namespace {

constexpr const char* kAlgorithmAttribute = "s3.checksum_algorithm";
constexpr const char* kFullObjectAttribute = "s3.full_object_checksum";
constexpr const char* kBucketIdAttribute = "s3.bucket_id";
constexpr char kUploadIdSeparator = '\x01';
constexpr size_t kIdentifierLength = 32;
constexpr size_t kPartNumberLength = 5;
constexpr size_t kMaxDiscardedFiles = 10'000;
constexpr int kMaxCreationCount = 8;
constexpr MemoryDemand kPartListingDemand = {.gateway_bytes = 8 * kMiB};

// Identifiers sort by their time of creation.
std::string GenerateIdentifier() {
  uint64_t random_bits = 0;
  RACKFS_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&random_bits), sizeof(random_bits)) == 1);
  return absl::StrFormat("%016x%016x", absl::GetCurrentTimeNanos(), random_bits);
}

absl::Status MakeNoSuchUploadError() {
  return MakeError("NoSuchUpload",
                   "the upload does not exist, or was completed, aborted or expired");
}

std::string GetUploadPrefix(const ObjectName& name) {
  return absl::StrFormat("s3/1/upload/%s/%s", name.bucket, name.key);
}

std::string GetUploadKey(const ObjectName& name, const std::string& upload_id) {
  return GetUploadPrefix(name) + kUploadIdSeparator + upload_id;
}

std::string GetPartPrefix(const Upload& upload) { return "s3/1/part/" + upload.upload_id + "/"; }

std::string GetAttemptPrefix(const Upload& upload, uint64_t part_number) {
  return absl::StrFormat("%s%0*d/", GetPartPrefix(upload), kPartNumberLength, part_number);
}

absl::StatusOr<FileInfo> CreateKeyedFile(Client& client, const Upload& upload,
                                         StagingOptions options) {
  options.target = {.path = upload.object.GetPath(), .overwrite = true, .create_parents = true};
  return client.CreateStagingFile(std::move(options)).Get();
}

absl::StatusOr<Upload> DecodeUpload(const std::string& bucket, const FileInfo& record) {
  const std::string name = record.name.substr(GetUploadPrefix({bucket}).size());
  const size_t separator_index = name.rfind(kUploadIdSeparator);
  Upload upload{.object = {bucket, name.substr(0, separator_index)},
                .upload_id = name.substr(separator_index + 1),
                .record = record,
                .has_full_object_checksum = record.attributes.contains(kFullObjectAttribute)};
  if (record.attributes.contains(kAlgorithmAttribute)) {
    ASSIGN_OR_RETURN(upload.checksum_algorithm,
                     ParseAlgorithm(record.attributes.at(kAlgorithmAttribute)));
  }
  if (uint64_t bucket_id = 0;
      record.attributes.contains(kBucketIdAttribute) &&
      absl::SimpleAtoi(record.attributes.at(kBucketIdAttribute), &bucket_id)) {
    upload.bucket_id = bucket_id;
  }
  return upload;
}

// Calls `visit_file` until it returns false.
absl::Status VisitStagingFiles(Client& client, ListOptions options,
                               const std::function<bool(const FileInfo&)>& visit_file) {
  for (;;) {
    ASSIGN_OR_RETURN(const ListPage page, client.ListStagingFiles(options).Get());
    if (!std::ranges::all_of(page.entries, visit_file) || !page.next_start_after) return {};
    options.start_after = *page.next_start_after;
  }
}

absl::StatusOr<std::vector<uint64_t>> ListFileIds(Client& client, const std::string& key_prefix) {
  std::vector<uint64_t> file_ids;
  RETURN_IF_ERROR(VisitStagingFiles(client, {.prefix = key_prefix}, [&](const FileInfo& file) {
    file_ids.push_back(file.file_id);
    return true;
  }));
  return file_ids;
}

// The command that discards the last of `file_ids` fails with NotFound if `required_file_id` is
// nonzero and missing.
absl::Status DiscardFiles(Client& client, const std::vector<uint64_t>& file_ids,
                          uint64_t required_file_id = 0) {
  for (size_t start = 0; start < file_ids.size(); start += kMaxDiscardedFiles) {
    const size_t end = std::min(start + kMaxDiscardedFiles, file_ids.size());
    RETURN_IF_ERROR(client
                        .DiscardStagingFiles({file_ids.begin() + start, file_ids.begin() + end},
                                             end == file_ids.size() ? required_file_id : 0)
                        .Get());
  }
  return absl::OkStatus();
}

absl::Status FinishPart(Client& client, Part& part) {
  part.modification_time_unix_ns = absl::GetCurrentTimeNanos();
  const FileUpdate update{
      .set_attributes = EncodeDigest(part.digest, part.size, part.modification_time_unix_ns),
      .modification_time_unix_ns = part.modification_time_unix_ns};
  return client.UpdateFile(FileReference::FromId(part.file_id), update).Get().status();
}

// A new attempt at a part, and all that were created before it. No two attempts therefore supersede
// each other, and of any two one supersedes the other.
struct PartAttempt {
  // Zero if it has not been created.
  uint64_t file_id = 0;
  std::vector<uint64_t> superseded_ids;
  // Of the largest finished one.
  uint64_t previous_size = 0;
};

// Adds the attempts that were created between the listing of `attempt` and its creation, at which
// it had `creation_version`. Returns false if a write has hidden the order of a creation.
absl::StatusOr<bool> AddSimultaneousAttempts(Client& client, const std::string& key_prefix,
                                             uint64_t creation_version, PartAttempt& attempt) {
  bool is_ordered = true;
  RETURN_IF_ERROR(VisitStagingFiles(client, {.prefix = key_prefix}, [&](const FileInfo& file) {
    if (std::ranges::count(attempt.superseded_ids, file.file_id) > 0) return true;
    if (file.version < creation_version) {
      attempt.superseded_ids.push_back(file.file_id);
    } else if (file.size > 0) {
      is_ordered = false;
    }
    return true;
  }));
  return is_ordered;
}

// After an error too, `attempt` describes the file that was created.
absl::Status CreatePartAttempt(Client& client, const Upload& upload, const std::string& key_prefix,
                               PartAttempt& attempt) {
  for (int creation_count = 0; creation_count < kMaxCreationCount; ++creation_count) {
    if (attempt.file_id != 0) RETURN_IF_ERROR(DiscardFiles(client, {attempt.file_id}));
    attempt = {};
    RETURN_IF_ERROR(VisitStagingFiles(client, {.prefix = key_prefix}, [&](const FileInfo& file) {
      attempt.superseded_ids.push_back(file.file_id);
      // A finished attempt keeps its quota, and passes it on only after this one has succeeded.
      if (!file.attributes.empty()) {
        attempt.previous_size = std::max(attempt.previous_size, file.size);
      }
      return true;
    }));
    ASSIGN_OR_RETURN(const FileInfo file,
                     CreateKeyedFile(client, upload,
                                     {.key = key_prefix + GenerateIdentifier(),
                                      .is_part = true,
                                      .is_duplicate = attempt.previous_size > 0}));
    attempt.file_id = file.file_id;
    ASSIGN_OR_RETURN(const bool is_ordered,
                     AddSimultaneousAttempts(client, key_prefix, file.version, attempt));
    if (is_ordered) return absl::OkStatus();
  }
  return MakeError("SlowDown", "concurrent requests keep uploading the part");
}

// Discards the attempts `file_ids` under `key_prefix` that have no digest, such as those of a
// killed gateway. Returns their number.
absl::StatusOr<size_t> DiscardUnfinishedAttempts(Client& client, const Upload& upload,
                                                 const std::string& key_prefix,
                                                 const std::vector<uint64_t>& file_ids) {
  std::vector<std::string> keys;
  RETURN_IF_ERROR(VisitStagingFiles(client, {.prefix = key_prefix}, [&](const FileInfo& file) {
    if (std::ranges::count(file_ids, file.file_id) > 0 && file.attributes.empty()) {
      keys.push_back(file.name);
    }
    return true;
  }));
  std::vector<uint64_t> unfinished_ids;
  for (std::string& key : keys) {
    // The file gets a new id, so an attempt that is still running can no longer finish.
    ASSIGN_OR_RETURN(const FileInfo file,
                     CreateKeyedFile(client, upload, {.key = std::move(key), .is_part = true}));
    // It can have finished after the listing.
    if (file.attributes.empty()) unfinished_ids.push_back(file.file_id);
  }
  RETURN_IF_ERROR(DiscardFiles(client, unfinished_ids));
  return unfinished_ids.size();
}

// The masters check the growth of the repetition `file_id` only in a discard that frees quota. A
// concurrent attempt that took the quota of its predecessor first is finished by now.
absl::Status DiscardConcurrentAttempts(Client& client, const std::string& key_prefix,
                                       uint64_t file_id) {
  for (;;) {
    std::vector<uint64_t> finished_ids;
    bool has_empty_attempt = false;
    RETURN_IF_ERROR(VisitStagingFiles(client, {.prefix = key_prefix}, [&](const FileInfo& file) {
      if (file.file_id != file_id && !file.attributes.empty()) {
        finished_ids.push_back(file.file_id);
        has_empty_attempt |= file.size == 0;
      }
      return true;
    }));
    if (finished_ids.empty()) return absl::OkStatus();
    // An empty attempt frees no quota, so it counts as the later one.
    if (has_empty_attempt) return DiscardFiles(client, {file_id});
    RETURN_IF_ERROR(DiscardFiles(client, finished_ids, file_id));
  }
}

}  // namespace

absl::StatusOr<std::string> CreateUpload(Client& client, const Upload& upload,
                                         Attributes attributes) {
  if (upload.checksum_algorithm) {
    attributes[kAlgorithmAttribute] = GetAlgorithmName(*upload.checksum_algorithm);
  }
  if (upload.has_full_object_checksum) attributes[kFullObjectAttribute] = "1";
  if (upload.bucket_id) attributes[kBucketIdAttribute] = std::to_string(*upload.bucket_id);
  std::string upload_id = GenerateIdentifier();
  RETURN_IF_ERROR(
      CreateKeyedFile(client, upload,
                      {.key = GetUploadKey(upload.object, upload_id), .attributes = attributes})
          .status());
  return upload_id;
}

absl::StatusOr<Upload> FindUpload(Context& context) {
  const ObjectName& name = context.request.object;
  const std::string upload_id = context.request.GetParameter("uploadId");
  if (upload_id.size() == kIdentifierLength &&
      std::ranges::all_of(upload_id, absl::ascii_isxdigit)) {
    const std::string key = GetUploadKey(name, upload_id);
    ASSIGN_OR_RETURN(const ListPage page, context.client.ListStagingFiles({.prefix = key}).Get());
    const auto record = std::ranges::find(page.entries, key, &FileInfo::name);
    if (record != page.entries.end()) {
      ASSIGN_OR_RETURN(Upload upload, DecodeUpload(name.bucket, *record));
      RETURN_IF_ERROR(CheckUploadBucket(context, upload));
      return upload;
    }
  }
  RETURN_IF_ERROR(CheckBucket(context.client, name.bucket));
  return MakeNoSuchUploadError();
}

absl::Status CheckUploadBucket(Context& context, const Upload& upload) {
  ASSIGN_OR_RETURN(const uint64_t bucket_id, FindBucketId(context.client, upload.object.bucket));
  if (upload.BelongsToBucket(bucket_id)) return absl::OkStatus();
  // Files that remain after an error expire.
  DiscardUpload(context, upload).IgnoreError();
  return MakeNoSuchUploadError();
}

absl::Status VisitUploads(Client& client, const ObjectName& start,
                          const std::string& start_upload_id, const std::string& key_prefix,
                          const std::function<bool(const Upload&)>& visit_upload) {
  // "~" is above every hexadecimal digit.
  const ListOptions options{
      .start_after = GetUploadKey(start, start_upload_id.empty() ? "~" : start_upload_id),
      .prefix = GetUploadPrefix({start.bucket, key_prefix})};
  return VisitStagingFiles(client, options, [&](const FileInfo& record) {
    const absl::StatusOr<Upload> upload = DecodeUpload(start.bucket, record);
    return !upload.ok() || visit_upload(*upload);
  });
}

absl::StatusOr<Part> StorePart(Context& context, const Upload& upload, uint64_t part_number,
                               const std::function<absl::Status(Part& part)>& write_content) {
  Client& client = context.client;
  const std::string key_prefix = GetAttemptPrefix(upload, part_number);
  PartAttempt attempt;
  absl::Status status = CreatePartAttempt(client, upload, key_prefix, attempt);
  const bool is_duplicate = attempt.previous_size > 0;
  Part part{.file_id = attempt.file_id};
  if (status.ok()) status = write_content(part);
  if (status.ok()) status = FindUpload(context).status();
  if (status.ok()) status = CheckClientConnected(context);
  if (status.ok()) status = FinishPart(client, part);
  if (status.ok()) {
    status = DiscardFiles(client, attempt.superseded_ids, is_duplicate ? part.file_id : 0);
    if (status.ok() && is_duplicate && part.size > attempt.previous_size) {
      status = DiscardConcurrentAttempts(client, key_prefix, part.file_id);
    }
    // The quota has no room for the growth of the part, so its predecessor must count again.
    if (GetReason(status) == ErrorReason::kQuotaExceeded) {
      RETURN_IF_ERROR(MarkPartiallyApplied(DiscardFiles(client, {part.file_id})));
      return status;
    }
    if (status.ok()) return part;
    if (!absl::IsNotFound(status)) return MarkPartiallyApplied(status);
    // The attempt that has discarded this one can be an earlier one.
    absl::StatusOr<PartListing> listing = ListStoredParts(context, upload, part_number - 1, 1);
    if (listing.ok() && listing->parts[part_number].digest.etag == part.digest.etag) return part;
  }
  // Not awaited, so that a refusal stays fast. If it fails, the next attempt or the end of the
  // upload discards the file.
  if (part.file_id != 0) static_cast<void>(client.DiscardStagingFiles({part.file_id}));
  if (GetReason(status) == ErrorReason::kQuotaExceeded &&
      DiscardUnfinishedAttempts(client, upload, key_prefix, attempt.superseded_ids).value_or(0) >
          0) {
    return MakeError("SlowDown",
                     "an unfinished attempt at this part held the quota, and was discarded");
  }
  if (!absl::IsNotFound(status)) return status;
  RETURN_IF_ERROR(FindUpload(context).status());
  return MakeError("OperationAborted", "a concurrent request has replaced the part");
}

absl::StatusOr<PartListing> ListStoredParts(Context& context, const Upload& upload,
                                            uint64_t start_number, uint64_t max_count) {
  RETURN_IF_ERROR(context.ReserveMemory(kPartListingDemand));
  const ListOptions options{
      .start_after = GetAttemptPrefix(upload, std::min(start_number, kMaxPartNumber) + 1),
      .prefix = GetPartPrefix(upload)};
  PartListing listing;
  RETURN_IF_ERROR(VisitStagingFiles(context.client, options, [&](const FileInfo& file) {
    listing.file_ids.push_back(file.file_id);
    const std::optional<ContentDigest> digest = FindStoredDigest(file);
    uint64_t number = 0;
    if (digest &&
        absl::SimpleAtoi(file.name.substr(options.prefix.size(), kPartNumberLength), &number) &&
        file.version >= listing.parts[number].version) {
      listing.parts[number] = {file.file_id, file.version, file.size,
                               file.modification_time_unix_ns, *digest};
    }
    return listing.parts.size() <= max_count;
  }));
  return listing;
}

absl::Status ChargePartsAsTrash(Client& client, const Upload& upload,
                                std::vector<uint64_t> file_ids) {
  return CreateKeyedFile(client, upload,
                         {.key = GetAttemptPrefix(upload, 0) + GenerateIdentifier(),
                          .is_part = true,
                          .replaced_file_ids = std::move(file_ids)})
      .status();
}

absl::Status DiscardParts(Client& client, const Upload& upload) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> file_ids,
                   ListFileIds(client, GetPartPrefix(upload)));
  return DiscardFiles(client, file_ids);
}

absl::Status DiscardUpload(Context& context, const Upload& upload) {
  Client& client = context.client;
  ASSIGN_OR_RETURN(std::vector<uint64_t> file_ids, ListFileIds(client, GetPartPrefix(upload)));
  file_ids.push_back(upload.record.file_id);
  const absl::Status status = DiscardFiles(client, file_ids, upload.record.file_id);
  RETURN_IF_ERROR(absl::IsNotFound(status) ? MakeNoSuchUploadError() : status);
  return MarkPartiallyApplied(DiscardParts(client, upload));
}

bool IsProductOfUpload(const FileInfo& file, const std::string& upload_id) {
  const auto attribute = file.attributes.find(kUploadIdAttribute);
  return attribute != file.attributes.end() && attribute->second == upload_id;
}

}  // namespace rackfs::s3
