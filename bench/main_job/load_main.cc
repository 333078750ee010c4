// The load of one client machine. It prints one line for each operation:
//   KIND TEAM START_UNIX_SECONDS LATENCY_SECONDS BYTES WAIT_SECONDS
// BYTES is zero for a failed operation, whose KIND is "refused" if it may be repeated. Wrong data
// aborts the process. When standard input ends, a line of the kind "progress" gives the bytes that
// each team has transferred so far. WAIT_SECONDS is the longest time of a read without data.

#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <mutex>
#include <thread>
#include <vector>

#include <CLI/CLI.hpp>

#include "cli/bench/arrival_schedule.h"
#include "page_pool.h"
#include "store.h"

namespace rackfs::main_job {
namespace {

using Seconds = std::chrono::duration<double>;

// Further arrivals wait for a worker, and the wait counts as latency.
constexpr size_t kMinRequestWorkerCount = 192;
// There are also enough workers for every request to take this long.
constexpr double kWorkerLatencySeconds = 3;
constexpr double kStopPollSeconds = 0.1;

struct Options {
  // One for each team.
  std::vector<std::string> config_paths;
  uint64_t files_per_team = 4;
  uint64_t file_bytes = 0;
  std::string file_prefix;
  // Requests use only the files of a team whose index is `partition_index` modulo
  // `partition_count`.
  uint64_t partition_index = 0;
  uint64_t partition_count = 1;
  uint64_t read_bytes = kRecordBytes;
  uint64_t append_bytes = kRecordBytes;
  uint64_t seed = 1;
  double read_fraction = kArchiveReadFraction;
  // Zero for whole-file transfers, which ignore the arrival times.
  double bytes_per_second = 0;

  double GetArrivalsPerSecond() const {
    return std::max(1.0, bytes_per_second) / std::lerp(append_bytes, read_bytes, read_fraction);
  }

  size_t GetRequestWorkerCount() const {
    if (bytes_per_second == 0) return 0;
    return std::max(kMinRequestWorkerCount,
                    static_cast<size_t>(kWorkerLatencySeconds * GetArrivalsPerSecond()));
  }
};

double GetUnixSeconds() {
  return Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void RunThreads(size_t thread_count, const std::function<void(size_t)>& function) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) threads.emplace_back(function, index);
}

// Thread ownership: thread-safe.
class Load {
 public:
  explicit Load(const Options& options)
      : options_(options),
        team_bytes_(options.config_paths.size()),
        schedule_({options.seed, options.config_paths.size(),
                   options.files_per_team / options.partition_count, options.GetArrivalsPerSecond(),
                   options.read_fraction}) {
    for (size_t team = 0; team < options.config_paths.size(); ++team) {
      stores_.push_back(OpenStore(options.config_paths[team]).value());
      const std::string prefix = "/team" + std::to_string(team) + "/" + options.file_prefix;
      for (size_t index = 0; index < options.files_per_team; ++index) {
        files_.push_back({team, prefix + std::to_string(index), files_.size(), {}});
      }
    }
    start_time_ = GetUnixSeconds();
  }

  void CreateFile(size_t file_index) {
    const File& file = files_.at(file_index);
    WriteFile(file, file.path);
  }

  void ReadFile(size_t file_index) {
    const File& file = files_.at(file_index);
    ReadRange("cat", file, {0, options_.file_bytes, file.key, 0}, GetUnixSeconds());
  }

  // Reads the records that this process appended to the files of `team`. No append may be running.
  void VerifyAppends(size_t team) {
    for (const File& file :
         std::span(files_).subspan(team * options_.files_per_team, options_.files_per_team)) {
      for (const Range& range : file.appended_records) {
        ReadRange("verify", file, range, GetUnixSeconds());
      }
    }
  }

  // Executes Poisson arrivals of reads and appends until Stop().
  void RunRequests() {
    while (true) {
      const Arrival arrival = schedule_.TakeArrival();
      const double time = start_time_ + arrival.seconds;
      while (time < stop_time_ && GetUnixSeconds() < time) {
        std::this_thread::sleep_for(Seconds(std::min(kStopPollSeconds, time - GetUnixSeconds())));
      }
      if (time >= stop_time_) return;
      File& file = GetFile(arrival.team_index, arrival.file_index);
      if (GetUnixSeconds() - time > kMaxBacklogSeconds) {
        PrintLine("dropped", file.team, time, 0);
      } else if (arrival.is_read) {
        ReadRange("read", file, ChooseRecord(file, arrival.random_bits), time);
      } else {
        AppendRecord(file, arrival.random_bits, time);
      }
    }
  }

  // Reads or writes one whole file of one team after another until Stop(), and at least one.
  void RunTransfers() {
    const size_t team = schedule_.TakeArrival().team_index;
    do {
      const Arrival arrival = schedule_.TakeArrival();
      const File& file = GetFile(team, arrival.file_index);
      if (arrival.is_read) {
        ReadFile(file.key);
      } else {
        WriteFile(file, file.path + "-" + std::to_string(arrival.random_bits));
      }
    } while (GetUnixSeconds() < stop_time_);
  }

  void Stop() {
    stop_time_ = GetUnixSeconds();
    for (size_t team = 0; team < stores_.size(); ++team) {
      PrintLine("progress", team, start_time_, team_bytes_[team]);
    }
  }

 private:
  // A range of a file, which holds the stream `key` from `stream_offset` on.
  struct Range {
    uint64_t offset;
    uint64_t length;
    uint64_t key;
    uint64_t stream_offset;
  };
  struct File {
    size_t team;
    std::string path;
    uint64_t key;
    // Those of this process. Guarded by `mutex_`.
    std::vector<Range> appended_records;
  };

  File& GetFile(size_t team, size_t index) {
    return files_[team * options_.files_per_team + index * options_.partition_count +
                  options_.partition_index];
  }

  Range ChooseRecord(const File& file, uint64_t random_bits) {
    const std::scoped_lock lock(mutex_);
    const uint64_t initial_count = options_.file_bytes / options_.read_bytes;
    const uint64_t index = random_bits % (initial_count + file.appended_records.size());
    if (index >= initial_count) return file.appended_records[index - initial_count];
    const uint64_t offset = index * options_.read_bytes;
    return {offset, options_.read_bytes, file.key, offset};
  }

  DataSource MakeSource(size_t team, uint64_t key) {
    return [this, team, key](uint64_t offset, std::span<char> output) {
      pool_.GenerateBytes(key, offset, output);
      team_bytes_[team] += output.size();
    };
  }

  void WriteFile(const File& file, const std::string& path) {
    const double start_time = GetUnixSeconds();
    PrintResult(
        "put", file, start_time, options_.file_bytes,
        stores_[file.team]->WriteFile(path, options_.file_bytes, MakeSource(file.team, file.key)));
  }

  void AppendRecord(File& file, uint64_t key, double start_time) {
    const uint64_t size = options_.append_bytes;
    const absl::StatusOr<uint64_t> offset =
        stores_[file.team]->AppendRecord(file.path, size, MakeSource(file.team, key));
    PrintResult("append", file, start_time, size, offset.status());
    const std::scoped_lock lock(mutex_);
    if (offset.ok()) file.appended_records.push_back({*offset, size, key, 0});
  }

  void ReadRange(const char* kind, const File& file, const Range& range, double start_time) {
    std::atomic<uint64_t> verified_bytes = 0;
    std::atomic<double> data_time = start_time;
    std::atomic<double> wait_seconds = 0;
    const auto record_wait = [&] {
      const double now = GetUnixSeconds();
      wait_seconds = std::max<double>(wait_seconds, now - data_time.exchange(now));
    };
    const auto verify_bytes = [&](uint64_t offset, std::string_view bytes) {
      record_wait();
      if (!pool_.VerifyBytes(range.key, range.stream_offset + offset, bytes)) {
        AbortOnWrongData(file, range.offset + offset);
      }
      verified_bytes += bytes.size();
      team_bytes_[file.team] += bytes.size();
    };
    const absl::Status status =
        stores_[file.team]->ReadRange(file.path, range.offset, range.length, verify_bytes);
    if (status.ok() && verified_bytes != range.length) {
      AbortOnWrongData(file, range.offset + verified_bytes);
    }
    record_wait();
    PrintResult(kind, file, start_time, range.length, status, wait_seconds);
  }

  static void AbortOnWrongData(const File& file, uint64_t offset) {
    std::cerr << "read returned wrong or too few bytes: path=" << file.path << " offset=" << offset
              << "\n";
    std::abort();
  }

  static void PrintResult(const char* kind, const File& file, double start_time,
                          uint64_t byte_count, const absl::Status& status,
                          double wait_seconds = 0) {
    // An overload causes thousands of equal refusals.
    static std::atomic<bool> has_printed_refusal = false;
    const bool is_refusal = !status.ok() && IsRefusal(status);
    if (is_refusal ? !has_printed_refusal.exchange(true) : !status.ok()) {
      std::cerr << file.path + ": " + status.ToString() + "\n";
    }
    PrintLine(is_refusal ? "refused" : kind, file.team, start_time, status.ok() ? byte_count : 0,
              wait_seconds);
  }

  static void PrintLine(const char* kind, size_t team, double start_time, uint64_t byte_count,
                        double wait_seconds = 0) {
    std::printf("%s %zu %.4f %.4f %lu %.4f\n", kind, team, start_time,
                GetUnixSeconds() - start_time, byte_count, wait_seconds);
  }

  const Options options_;
  const PagePool pool_;
  std::vector<std::unique_ptr<Store>> stores_;
  std::vector<File> files_;
  std::vector<std::atomic<uint64_t>> team_bytes_;
  ArrivalSchedule schedule_;
  double start_time_ = 0;
  std::atomic<double> stop_time_ = std::numeric_limits<double>::infinity();
  std::mutex mutex_;
};

int RunLoad(int argument_count, char** arguments) {
  Options options;
  std::vector<size_t> created_indexes;
  std::vector<size_t> read_indexes;
  bool verifies_appends = false;
  size_t transfer_count = 0;
  CLI::App app("Loads a storage system until standard input ends");
  app.add_option("CONFIG", options.config_paths, "Client configuration of each team")->required();
  app.add_option("--file-bytes", options.file_bytes, "Size of each file")->required();
  app.add_option("--files-per-team", options.files_per_team);
  app.add_option("--file-prefix", options.file_prefix, "Start of the name of each file");
  app.add_option("--partition-index", options.partition_index);
  app.add_option("--partition-count", options.partition_count, "Divides --files-per-team");
  app.add_option("--read-bytes", options.read_bytes,
                 "Only rackfs supports another size than 4 MiB");
  app.add_option("--append-bytes", options.append_bytes)
      ->check(CLI::Range(uint64_t{1}, kRecordBytes));
  app.add_option("--seed", options.seed);
  app.add_option("--read-fraction", options.read_fraction);
  app.add_option("--create", created_indexes, "Create the files with these indexes")
      ->delimiter(',');
  app.add_option("--read", read_indexes, "Read the files with these indexes")->delimiter(',');
  app.add_flag("--verify-appends", verifies_appends, "Read every appended record at the end");
  app.add_option("--rate", options.bytes_per_second,
                 "Offer reads and appends at this many bytes/s");
  app.add_option("--transfers", transfer_count, "Run this many whole-file transfers at a time");
  CLI11_PARSE(app, argument_count, arguments);

  Load load(options);
  const std::jthread stopper([&] {
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    load.Stop();
  });
  RunThreads(created_indexes.size(),
             [&](size_t index) { load.CreateFile(created_indexes[index]); });
  RunThreads(read_indexes.size(), [&](size_t index) { load.ReadFile(read_indexes[index]); });
  RunThreads(transfer_count, [&](size_t /*index*/) { load.RunTransfers(); });
  RunThreads(options.GetRequestWorkerCount(), [&](size_t /*index*/) { load.RunRequests(); });
  RunThreads(verifies_appends ? options.config_paths.size() : 0,
             [&](size_t team) { load.VerifyAppends(team); });
  return 0;
}

}  // namespace
}  // namespace rackfs::main_job

// NOLINTNEXTLINE(bugprone-exception-escape): a store that cannot be opened ends the process.
int main(int argument_count, char** arguments) {
  return rackfs::main_job::RunLoad(argument_count, arguments);
}
