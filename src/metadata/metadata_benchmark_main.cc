// Measures the state machine alone, on one core. Usage: metadata_benchmark [FILE_COUNT]
#include <algorithm>
#include <chrono>
#include <cmath>
#include <numeric>
#include <random>

#include <absl/strings/numbers.h>

#include "common/heap_usage.h"
#include "common/percentile.h"
#include "metadata/metadata_limits.h"
#include "metadata/state_driver.h"

namespace rackfs::metadata {
namespace {

using Clock = std::chrono::steady_clock;
using absl::StrFormat;

constexpr int kTeamCount = 3000;
constexpr int kExtentsPerFile = 15;
constexpr int kSampleCount = 200'000;
constexpr int kLargeDirectoryEntries = 1'000'000;
constexpr uint64_t kExtentBytes = 4096;

// Times only the calls into MetadataState, not the construction of requests.
class Benchmark : public StateDriver {
 public:
  Benchmark() {
    ApplyText(StrFormat("cluster {raise_feature_level {feature_level: %d}}", kMaxFeatureLevel));
  }

  void MeasureManyFiles(int file_count) {
    for (int team = 0; team < kTeamCount; ++team) AddTeam(StrFormat("team%04d", team));
    const int64_t start_bytes = GetAllocatedBytes();
    std::vector<FileId> file_ids;
    ChunkId chunk_id = 0;
    for (int index = 0; index < file_count; ++index) {
      // Files share chunks, so that the chunk table does not count towards the memory.
      if (index % 1000 == 0) chunk_id = AllocateChunk();
      proto::MutationRequest request;
      proto::Commit& commit = *request.mutable_commit();
      commit.mutable_create()->set_path(GetPath(index));
      commit.mutable_create()->set_create_parents(true);
      for (int extent = 0; extent < kExtentsPerFile; ++extent) {
        AddExtent(commit, chunk_id, (index % 1000 * kExtentsPerFile + extent) * 2 * kExtentBytes,
                  kExtentBytes);
      }
      if (index % 1000 == 999) commit.add_full_chunk_ids(chunk_id);
      file_ids.push_back(Mutate(std::move(request)).value().file().file_id());
    }
    PrintSamples("create a file with 15 extents");
    absl::PrintF("memory per file: %d bytes\n", (GetAllocatedBytes() - start_bytes) / file_count);

    const auto draw_uniform = [&] { return random_() % file_count; };
    // Log-uniform ranks approximate a Zipf distribution with exponent 1.
    const auto draw_zipf = [&] {
      const double rank = std::pow(file_count, std::uniform_real_distribution()(random_));
      return static_cast<uint64_t>(rank) * 7919 % file_count;
    };
    MeasureAccess("uniform", file_ids, draw_uniform);
    MeasureAccess("Zipf", file_ids, draw_zipf);
    MeasureStateSnapshot();
  }

  void MeasureLargeFile(const std::string& name, uint64_t size, uint64_t extent_bytes) {
    const std::string path = "/" + name;
    RACKFS_CHECK(PutFile(path, extent_bytes).ok());
    for (uint64_t length = extent_bytes; length < size; length *= 2) {
      RACKFS_CHECK(Mutate(StrFormat("concatenate {sources {file {path: '%s'}} sources {file {path: "
                                    "'%s'}} target {path: '%s' overwrite: true}}",
                                    path, path, path))
                       .ok());
    }
    PrintSamples(name + ": double by concatenation");
    auto request = ParseText<proto::QueryRequest>(
        StrFormat("lookup_extents {file {path: '%s'} length: 4096}", path));
    for (int sample = 0; sample < kSampleCount; ++sample) {
      request.mutable_lookup_extents()->set_offset(random_() % size);
      TimeQuery(request);
    }
    PrintSamples(name + ": look up a random offset");
    for (int sample = 0; sample < 20; ++sample)
      CreateSnapshot(path, StrFormat("%s.%d", path, sample));
    PrintSamples(name + ": snapshot");
  }

  void MeasureMultipartCompletion() {
    auto request = ParseText<proto::MutationRequest>("concatenate {target {path: '/upload'}}");
    for (int part = 0; part < kMaxRequestItems; ++part) {
      const FileId file_id =
          Mutate("create_staging_file {target {path: '/upload'}}").value().file().file_id();
      RACKFS_CHECK(CommitData(StrFormat("file {file_id: %d} write_at {}", file_id), kMiB, 4).ok());
      request.mutable_concatenate()->add_sources()->mutable_file()->set_file_id(file_id);
      request.mutable_concatenate()->add_discarded_file_ids(file_id);
    }
    samples_us_.clear();
    RACKFS_CHECK(Mutate(std::move(request)).ok());
    PrintSamples("concatenate and discard 10,000 parts");
  }

  void MeasureLargeDirectory() {
    for (int index = 0; index < kLargeDirectoryEntries; ++index) {
      RACKFS_CHECK(PutFile(StrFormat("/large/%016x", random_()), kExtentBytes).ok());
    }
    PrintSamples("1M entries: allocate or create");
    auto request = ParseText<proto::QueryRequest>("list_directory {path: '/large'}");
    for (bool has_more = true; has_more;) {
      const proto::QueryResponse page = TimeQuery(request);
      request.mutable_list_directory()->set_start_after(page.entries().rbegin()->name());
      has_more = page.has_more();
    }
    PrintSamples("1M entries: list a page of 1000");
    CreateSnapshot("/large", "/copy");
    FinishMaintenance();
    PrintSamples("1M entries: snapshot, with deferred commands");
    for (const char* path : {"/large", "/copy"}) {
      RACKFS_CHECK(Mutate(StrFormat("remove {path: '%s' recursive: true purge: true}", path)).ok());
      FinishMaintenance();
      PrintSamples(StrFormat("1M entries: purge %s, with deferred commands", path));
    }
  }

 protected:
  std::string ApplyBytes(LogIndex log_index, const std::string& command) override {
    return TimeCall([&] { return StateDriver::ApplyBytes(log_index, command); });
  }

 private:
  static std::string GetPath(uint64_t index) {
    return StrFormat("/team%04d/project%d/recording-%08d.mxf", index % kTeamCount,
                     index / kTeamCount % 10, index);
  }

  template <typename Function>
  std::invoke_result_t<Function> TimeCall(Function function) {
    const Clock::time_point start = Clock::now();
    auto result = function();
    samples_us_.push_back(std::chrono::duration<float, std::micro>(Clock::now() - start).count());
    return result;
  }

  proto::QueryResponse TimeQuery(const proto::QueryRequest& request) {
    return TimeCall([&] { return GetState().Query(GetClient().principal, request); }).value();
  }

  void CreateSnapshot(const std::string& source, const std::string& destination) {
    RACKFS_CHECK(
        Mutate(StrFormat("create_snapshot {source: '%s' destination: '%s'}", source, destination))
            .ok());
  }

  void MeasureAccess(const std::string& distribution, const std::vector<FileId>& file_ids,
                     absl::FunctionRef<uint64_t()> draw_index) {
    for (int sample = 0; sample < kSampleCount; ++sample) {
      proto::QueryRequest request;
      request.mutable_get_file_info()->mutable_file()->set_path(GetPath(draw_index()));
      TimeQuery(request);
    }
    PrintSamples("stat by path, " + distribution);

    const ChunkId chunk_id = AllocateChunk();
    for (int sample = 0; sample < kSampleCount; ++sample) {
      proto::MutationRequest request;
      proto::Commit& commit = *request.mutable_commit();
      commit.mutable_file()->set_file_id(file_ids[draw_index()]);
      commit.mutable_record_append();
      AddExtent(commit, chunk_id, sample * kExtentBytes, kExtentBytes, sample);
      RACKFS_CHECK(Mutate(std::move(request)).ok());
    }
    PrintSamples("append by id, " + distribution);
  }

  void MeasureStateSnapshot() {
    const auto reader = TimeCall([&] { return GetState().CreateSnapshotReader(); });
    PrintSamples("state snapshot: capture");
    const auto records = TimeCall([&] { return ReadRecords(*reader); });
    PrintSamples(StrFormat("state snapshot: serialize %d records", records.size()));
    MetadataState replica;
    RACKFS_CHECK(TimeCall([&] { return LoadRecords(records, replica); }).ok());
    PrintSamples("state snapshot: load");
  }

  void PrintSamples(const std::string& name) {
    std::vector<float> samples = std::exchange(samples_us_, {});
    std::ranges::sort(samples);
    const double mean =
        std::accumulate(samples.begin(), samples.end(), 0.0) / static_cast<double>(samples.size());
    absl::PrintF("%-52s count=%-8d mean=%.2fus p99=%.1fus max=%.0fus\n", name, samples.size(), mean,
                 GetPercentile(samples, 99), samples.back());
  }

  std::mt19937_64 random_{std::random_device()()};
  std::vector<float> samples_us_;
};

}  // namespace
}  // namespace rackfs::metadata

int main(int argument_count, char** arguments) {
  using rackfs::kGiB;
  using rackfs::kMiB;
  using rackfs::metadata::Benchmark;
  int file_count = 1'000'000;
  if (argument_count > 1 && (!absl::SimpleAtoi(arguments[1], &file_count) || file_count <= 0)) {
    absl::FPrintF(stderr, "usage: metadata_benchmark [FILE_COUNT]\n");
    return 1;
  }
  Benchmark().MeasureManyFiles(file_count);
  Benchmark().MeasureLargeFile("1GiB-of-256MiB", kGiB, 256 * kMiB);
  Benchmark().MeasureLargeFile("2TiB-of-256MiB", 2048 * kGiB, 256 * kMiB);
  Benchmark().MeasureLargeFile("1GiB-of-1MiB", kGiB, kMiB);
  Benchmark().MeasureLargeFile("2TiB-of-1MiB", 2048 * kGiB, kMiB);
  Benchmark().MeasureMultipartCompletion();
  Benchmark().MeasureLargeDirectory();
  return 0;
}
