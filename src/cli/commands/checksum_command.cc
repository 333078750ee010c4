#include <map>

#include <absl/strings/ascii.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/remote_path.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "client/content_digest.h"
#include "client/posix_attributes.h"
#include "client/transfer/local_file.h"
#include "client/tree/file_comparison.h"
#include "client/tree/manifest.h"
#include "client/tree/parallel_jobs.h"
#include "common/constants.h"
#include "common/crc32c.h"
#include "common/mutex.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr size_t kJobCount = 16;
// About 20 million files. A larger input is probably a data file that was named by mistake.
constexpr uint64_t kMaxManifestBytes = 2 * kGiB;

// Unset for the CRC32C.
using Algorithm = std::optional<DigestAlgorithm>;

struct ChecksumEntry {
  std::string path;
  uint64_t file_id = 0;
  uint64_t size = 0;
  std::string checksum;
};

// `path` is the name of `file` in the output.
absl::StatusOr<ChecksumEntry> GetChecksumEntry(Client& client, const FileReference& file,
                                               const std::string& path, Algorithm algorithm) {
  // Also fails for data that is known to be lost, which a stored digest would hide.
  ASSIGN_OR_RETURN(const FileChecksum checksum, client.ComputeChecksum(file).Get());
  ChecksumEntry entry = {path, checksum.file.file_id, checksum.file.size,
                         FormatCrc32c(checksum.crc32c)};
  if (!algorithm) return entry;
  if (const std::optional<std::string> digest = FindContentDigest(checksum.file, *algorithm)) {
    entry.checksum = *digest;
    return entry;
  }
  const FileReference reference = FileReference::FromId(entry.file_id);
  ASSIGN_OR_RETURN(entry.checksum, ComputeContentDigest(client, reference, *algorithm));
  ASSIGN_OR_RETURN(const FileInfo current, client.GetFileInfo(reference).Get());
  if (current.version == checksum.file.version) return entry;
  return absl::AbortedError("the file changed while its digest was computed");
}

Json ConvertEntryToJson(const ChecksumEntry& entry, Algorithm algorithm) {
  return {{"path", entry.path},
          {"size", entry.size},
          {algorithm ? GetDigestName(*algorithm) : "crc32c", entry.checksum}};
}

// Prints the results of concurrent jobs in the order of their indexes.
//
// Thread ownership: thread-safe.
class ManifestPrinter {
 public:
  ManifestPrinter(Algorithm algorithm, bool is_json) : algorithm_(algorithm), is_json_(is_json) {}

  void AddResult(size_t index, const absl::StatusOr<ChecksumEntry>& result) {
    const MutexLock lock(mutex_);
    results_[index] = result;
    while (const auto node = results_.extract(next_index_)) {
      ++next_index_;
      const absl::StatusOr<ChecksumEntry>& entry = node.mapped();
      if (!entry.ok()) continue;
      is_json_ ? json_printer_.PrintElement(ConvertEntryToJson(*entry, algorithm_))
               : PrintLine(FormatManifestLine(entry->checksum, entry->path));
    }
  }

  void FinishManifest() {
    const MutexLock lock(mutex_);
    if (is_json_) json_printer_.FinishArray();
  }

 private:
  const Algorithm algorithm_;
  const bool is_json_;
  Mutex mutex_;
  std::map<size_t, absl::StatusOr<ChecksumEntry>> results_ ABSL_GUARDED_BY(mutex_);
  size_t next_index_ ABSL_GUARDED_BY(mutex_) = 0;
  JsonArrayPrinter json_printer_ ABSL_GUARDED_BY(mutex_);
};

absl::Status PrintManifest(Client& client, const std::string& directory, Algorithm algorithm,
                           bool is_json) {
  ManifestPrinter printer(algorithm, is_json);
  ParallelJobs jobs(kJobCount, PrintStatusMessage);
  size_t file_count = 0;
  const auto add_job = [&](const std::string& path, const FileInfo& file) {
    if (file.is_directory || FindSymlinkTarget(file)) return absl::OkStatus();
    return jobs.AddJob([&, path, file_id = file.file_id, index = file_count++] {
      const auto result = GetChecksumEntry(client, FileReference::FromId(file_id), path, algorithm);
      printer.AddResult(index, result);
      return AddContext(result.status(), AppendPathComponent(directory, path));
    });
  };
  RETURN_IF_ERROR(VisitEntries(client, directory, /*is_recursive=*/true, add_job));
  RETURN_IF_ERROR(jobs.Finish());
  printer.FinishManifest();
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadChecksum(Client& client, const std::string& path,
                                         Algorithm algorithm) {
  if (algorithm) return ComputeContentDigest(client, path, *algorithm);
  ASSIGN_OR_RETURN(const ReadStream stream, client.OpenReadStream(path).Get());
  for (uint32_t crc32c = 0;;) {
    ASSIGN_OR_RETURN(const Buffer data, stream.ReadNext().Get());
    if (data.empty()) return FormatCrc32c(crc32c);
    crc32c = ExtendCrc32c(crc32c, data.GetView());
  }
}

// Checks the first file that exists of those that `entry` can mean.
absl::Status CheckEntry(Client& client, const std::string& directory, const ManifestEntry& entry) {
  const std::string prefix = directory.ends_with('/') ? directory : directory + "/";
  absl::Status first_error;
  for (const std::string& path : ListPathVariants(entry)) {
    if (path.starts_with('/') && !path.starts_with(prefix)) {
      first_error.Update(absl::InvalidArgumentError("the path is not below " + directory));
      continue;
    }
    const absl::StatusOr<std::string> digest =
        ReadChecksum(client, path.starts_with('/') ? path : prefix + path, entry.algorithm);
    if (absl::IsNotFound(digest.status()) || absl::IsInvalidArgument(digest.status())) {
      first_error.Update(digest.status());
      continue;
    }
    if (!digest.ok() || *digest == entry.digest) return digest.status();
    return absl::FailedPreconditionError(absl::StrFormat(
        "the %s digest differs: expected=%s actual=%s",
        entry.algorithm ? GetDigestName(*entry.algorithm) : "crc32c", entry.digest, *digest));
  }
  return first_error;
}

absl::Status CheckManifest(Client& client, const std::string& manifest_path,
                           const std::string& directory, bool is_json) {
  std::string content;
  RETURN_IF_ERROR(ReadLocalInput(manifest_path, [&](std::string_view bytes) {
    content += bytes;
    if (content.size() <= kMaxManifestBytes) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s exceeds %s, the limit of a manifest", manifest_path, FormatSize(kMaxManifestBytes)));
  }));
  const absl::StatusOr<std::vector<ManifestEntry>> entries = ParseManifest(std::move(content));
  if (!entries.ok()) return AddContext(entries.status(), manifest_path);
  RETURN_IF_ERROR(client.ListDirectory(directory, {.limit = 1}).Get().status());

  Json errors = Json::array();
  ParallelJobs jobs(kJobCount, [&](const absl::Status& error) {
    is_json ? errors.push_back(std::string(error.message())) : PrintStatusMessage(error);
  });
  for (const ManifestEntry& entry : *entries) {
    RETURN_IF_ERROR(
        jobs.AddJob([&] { return AddContext(CheckEntry(client, directory, entry), entry.path); }));
  }
  absl::Status status = jobs.Finish();
  RETURN_IF_ERROR(jobs.GetStoppingError());
  if (is_json) {
    PrintJson({{"file_count", entries->size()}, {"errors", errors}});
  } else if (status.ok()) {
    PrintLine("verified " + FormatCount(entries->size(), "file"));
  }
  return status;
}

}  // namespace

void AddChecksumCommand(Command& root) {
  Command& command = root.AddCommand("checksum", "Show checksums of files, or verify a manifest");
  const auto& path = command.AddArgument("PATH", "File, or the directory for -r and --check");
  const auto& local = command.AddArgument(
      "LOCAL", "Read the file, and fail unless this local file has the same bytes", "");
  const auto& is_recursive =
      command.AddFlag("-r,--recursive", "Print a manifest of the tree, as sha256sum would");
  const auto& algorithm_name =
      command.AddOption("--algorithm", "NAME", "crc32c (default), md5, sha1, sha256 or sha512");
  const auto& manifest_path = command.AddOption(
      "--check", "MANIFEST", "Read the files that this local manifest lists, and verify them");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    if (manifest_path && !is_recursive && !algorithm_name && local.empty()) {
      return CheckManifest(client, *manifest_path, path, is_json);
    }
    if (manifest_path || (is_recursive && !local.empty())) {
      return absl::InvalidArgumentError(
          "--check excludes -r, --algorithm and LOCAL, and -r excludes LOCAL");
    }
    Algorithm algorithm;
    if (algorithm_name && absl::AsciiStrToLower(*algorithm_name) != "crc32c") {
      ASSIGN_OR_RETURN(algorithm, ParseDigestName(*algorithm_name));
    }
    if (is_recursive) return PrintManifest(client, path, algorithm, is_json);
    ASSIGN_OR_RETURN(const ChecksumEntry entry, GetChecksumEntry(client, path, path, algorithm));
    is_json ? PrintJson(ConvertEntryToJson(entry, algorithm))
            : PrintLine(FormatManifestLine(entry.checksum, path));
    if (local.empty()) return absl::OkStatus();
    return CompareWithLocalFile(client, FileReference::FromId(entry.file_id), local);
  });
}

}  // namespace rackfs
