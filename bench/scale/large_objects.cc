#include "scale/large_objects.h"

#include <deque>
#include <random>
#include <thread>

#include <nlohmann/json.hpp>

#include "cli/bench/data_generator.h"
#include "cli/bench/report.h"
#include "common/constants.h"
#include "common/status.h"

namespace rackfs::scale {
namespace {

constexpr uint64_t kLargeFileBytes = 2048 * kGiB;
constexpr uint64_t kMaxConcatenationSources = 256;
constexpr uint64_t kReadBytes = 64 * kKiB;
constexpr int kReadCount = 500;
constexpr int kSnapshotCount = 20;
constexpr size_t kPendingCreateCount = 1024;
constexpr const char* kSourcePath = "/large-file/source";

template <typename Operation>
auto RecordLatency(std::vector<Duration>& latencies, Operation operation) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  auto result = operation();
  latencies.push_back(std::chrono::steady_clock::now() - start_time);
  return result;
}

absl::Status WriteSource(Client& client, const DataGenerator& generator, uint64_t source_bytes) {
  FileWriter writer = client.CreateFile({.path = kSourcePath, .create_parents = true});
  for (uint64_t offset = 0; offset < source_bytes; offset += kMiB) {
    RETURN_IF_ERROR(writer.Write(generator.GenerateBytes(0, offset, kMiB)).Get());
  }
  return writer.Close().Get().status();
}

// Returns the path of a file that repeats the source.
absl::StatusOr<std::string> BuildLargeFile(Client& client, uint64_t source_bytes) {
  std::string path = kSourcePath;
  for (uint64_t size = source_bytes; size < kLargeFileBytes;) {
    const uint64_t count = std::min(kMaxConcatenationSources, (kLargeFileBytes - 1) / size + 1);
    const std::vector<ConcatenationSource> sources(count, {.file = path});
    size *= count;
    path = absl::StrFormat("/large-file/%d", size);
    RETURN_IF_ERROR(client.Concatenate(sources, {.path = path}).Get().status());
  }
  return path;
}

absl::StatusOr<Buffer> OpenAndRead(Client& client, const std::string& path, uint64_t offset) {
  ASSIGN_OR_RETURN(FileReader reader, client.OpenReader(path).Get());
  return reader.Read(offset, kReadBytes).Get();
}

std::string FormatEntryName(uint64_t index) { return absl::StrFormat("entry-%010d", index); }

absl::Status CreateEntries(Client& client, const std::string& directory, uint64_t entry_count) {
  RETURN_IF_ERROR(client.CreateDirectory(directory).Get().status());
  std::deque<std::pair<uint64_t, Future<absl::StatusOr<FileInfo>>>> results;
  const auto start_create = [&](uint64_t index) {
    results.emplace_back(index, client.OpenOrCreateFile(directory + "/" + FormatEntryName(index)));
  };
  for (uint64_t index = 0; index < entry_count || !results.empty();) {
    if (index < entry_count && results.size() < kPendingCreateCount) {
      start_create(index++);
      continue;
    }
    const uint64_t completed_index = results.front().first;
    const absl::Status status = results.front().second.Get().status();
    results.pop_front();
    if (GetReason(status) == ErrorReason::kOverloaded) {
      std::this_thread::sleep_for(GetRetryDelay(status).value_or(0s));
      start_create(completed_index);
    } else {
      RETURN_IF_ERROR(status);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Json> MeasureLargeFile(Client& client, uint64_t source_bytes) {
  if (source_bytes == 0 || source_bytes % kMiB != 0) {
    return absl::InvalidArgumentError("the size of the source must be a multiple of 1 MiB");
  }
  const DataGenerator generator(/*seed=*/1);
  RETURN_IF_ERROR(WriteSource(client, generator, source_bytes));
  ASSIGN_OR_RETURN(const std::string large_path, BuildLargeFile(client, source_bytes));

  std::vector<Duration> snapshot_latencies;
  FileInfo snapshot;
  for (int index = 0; index < kSnapshotCount; ++index) {
    const std::string path = absl::StrFormat("%s.%d", large_path, index);
    ASSIGN_OR_RETURN(snapshot, RecordLatency(snapshot_latencies, [&] {
                       return client.CreateSnapshot(large_path, path).Get();
                     }));
  }

  std::mt19937_64 random(std::random_device{}());
  std::vector<Duration> source_latencies;
  std::vector<Duration> large_latencies;
  for (int index = 0; index < 2 * kReadCount; ++index) {
    const bool is_large = index % 2 == 1;
    const std::string path = is_large ? large_path + ".0" : kSourcePath;
    const uint64_t offset =
        random() % (is_large ? snapshot.size : source_bytes) / kReadBytes * kReadBytes;
    ASSIGN_OR_RETURN(const Buffer bytes,
                     RecordLatency(is_large ? large_latencies : source_latencies,
                                   [&] { return OpenAndRead(client, path, offset); }));
    if (bytes.size() != kReadBytes ||
        !generator.VerifyBytes(0, offset % source_bytes, bytes.GetView())) {
      return absl::DataLossError(absl::StrFormat("wrong bytes: path=%s offset=%d", path, offset));
    }
  }
  return Json{{"bytes", snapshot.size},
              {"source_read", SummarizeLatencies(std::move(source_latencies))},
              {"large_read", SummarizeLatencies(std::move(large_latencies))},
              {"snapshot", SummarizeLatencies(std::move(snapshot_latencies))}};
}

absl::StatusOr<Json> MeasureLargeDirectory(Client& client, uint64_t entry_count) {
  const std::string directory = "/large-directory";
  RETURN_IF_ERROR(CreateEntries(client, directory, entry_count));
  std::vector<Duration> page_latencies;
  uint64_t listed_count = 0;
  for (std::optional<std::string> cursor = ""; cursor;) {
    ASSIGN_OR_RETURN(const ListPage page, RecordLatency(page_latencies, [&] {
                       return client.ListDirectory(directory, {.start_after = *cursor}).Get();
                     }));
    for (const FileInfo& entry : page.entries) {
      if (entry.name == FormatEntryName(listed_count++)) continue;
      return absl::DataLossError(absl::StrFormat("wrong entry: expected=%s actual=%s",
                                                 FormatEntryName(listed_count - 1), entry.name));
    }
    cursor = page.next_start_after;
  }
  return Json{{"listed_entries", listed_count},
              {"page", SummarizeLatencies(std::move(page_latencies))}};
}

}  // namespace rackfs::scale
