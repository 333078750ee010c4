// Measures writes and reads through three chunkservers on loopback, without masters, and the same
// writes made directly to files as the roofline.

#include <algorithm>
#include <ctime>
#include <deque>
#include <filesystem>
#include <future>

#include <CLI/CLI.hpp>

#include "chunkserver/chunkserver.h"
#include "common/percentile.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/signed_message.h"
#include "rpc/rpc_client.h"
#include "runtime/disk.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/testing.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

struct BenchmarkOptions {
  std::string directory;
  uint64_t stream_count = 4;
  uint64_t window_frame_count = 8;
  uint64_t frame_count = 256;
  uint64_t frame_bytes = kMiB;
  uint64_t frames_per_read = 1;
};

class BenchmarkServer {
 public:
  BenchmarkServer(const ClusterKeys& keys, const std::string& directory)
      : server_(thread_.GetRuntime(), thread_.GetRuntime(), keys,
                {.address = port_.address,
                 .disk_directories = {directory},
                 .use_encryption = false,
                 .format_empty_disks = true}) {
    std::filesystem::create_directories(directory);
    thread_.GetRuntime().Post([this] { thread_.GetRuntime().Spawn(StartServer()); });
    RACKFS_CHECK(start_status_.get_future().get().ok());
  }
  ~BenchmarkServer() { thread_.Stop(); }

  const Address& GetAddress() const { return port_.address; }

 private:
  Task<> StartServer() { start_status_.set_value(co_await server_.Start()); }

  LoopbackSocket port_ = ReserveLoopbackPort();
  std::promise<absl::Status> start_status_;
  RuntimeThread thread_;
  Chunkserver server_;
};

class Benchmark {
 public:
  explicit Benchmark(BenchmarkOptions options) : options_(std::move(options)) {
    runtime_.FillSecureRandom({data_.data(), data_.size()});
  }
  ~Benchmark() { runtime_.Shutdown(); }

  void RunPhases() { runtime_.RunUntilComplete(MeasurePhases()); }

 private:
  using Operation = Task<> (Benchmark::*)(uint64_t stream_index, uint64_t frame_index);

  Task<> MeasurePhases() {
    for (size_t index = 0; index < kReplicaCount; ++index) co_await AddServer(index);
    co_await MeasurePhase("file write", &Benchmark::WriteFiles, 1);
    co_await MeasurePhase("chain write", &Benchmark::WriteFrame, 1);
    co_await MeasurePhase("read", &Benchmark::ReadFrames, options_.frames_per_read);
  }

  Task<> AddServer(size_t index) {
    const std::string directory = absl::StrFormat("%s/server%d", options_.directory, index);
    const Address address = servers_.emplace_back(keys_, directory).GetAddress();
    const auto reply =
        co_await client_.Call(kGetRegistrationMethod, address, {}, MakeCallOptions(0));
    proto::ReplicaLocation& replica = *grant_.add_replicas();
    replica.set_address(address);
    replica.set_disk_id(reply.value().header.disks(0).disk_id());
    const std::shared_ptr<Disk> disk = runtime_.OpenDiskWithoutLock(directory).value();
    for (uint64_t stream = 0; stream < options_.stream_count; ++stream) {
      const OpenOptions open_options{.mode = OpenMode::kCreateNew, .use_direct_io = true};
      files_.push_back((co_await disk->OpenFile(std::to_string(stream), open_options)).value());
    }
  }

  Task<> MeasurePhase(const char* name, Operation operation, uint64_t frame_step) {
    latencies_.clear();
    const TimePoint start = runtime_.GetTime();
    const std::clock_t cpu_start = std::clock();
    TaskGroup streams(runtime_);
    for (uint64_t stream = 0; stream < options_.stream_count; ++stream) {
      streams.Spawn(RunStream(operation, stream, frame_step));
    }
    co_await streams.Join();
    const auto bytes =
        static_cast<double>(options_.stream_count * options_.frame_count * options_.frame_bytes);
    const double cpu_seconds = static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
    std::ranges::sort(latencies_);
    absl::PrintF("%-12s %6.0f MB/s %6.2f CPU s/GiB  p50 %7.2f ms  p99 %7.2f ms\n", name,
                 bytes / ToSeconds(runtime_.GetTime() - start) / 1e6, cpu_seconds / bytes * kGiB,
                 1e3 * ToSeconds(GetPercentile(latencies_, 50)),
                 1e3 * ToSeconds(GetPercentile(latencies_, 99)));
  }

  Task<> RunStream(Operation operation, uint64_t stream, uint64_t frame_step) {
    TaskGroup frames(runtime_);
    for (uint64_t frame = 0; frame < options_.frame_count; frame += frame_step) {
      co_await frames.WaitForCapacity(options_.window_frame_count);
      frames.Spawn(RecordLatency((this->*operation)(stream, frame)));
    }
    co_await frames.Join();
  }

  Task<> RecordLatency(Task<> operation) {
    const TimePoint start = runtime_.GetTime();
    co_await operation;
    latencies_.push_back(runtime_.GetTime() - start);
  }

  // Syncs once for each window, which is the least that group commit can achieve.
  Task<> WriteFiles(uint64_t stream, uint64_t frame) {
    const auto write_file = [&](File& file) -> Task<> {
      RACKFS_CHECK((co_await file.Write(frame * options_.frame_bytes, {GetFrame(frame)})).ok());
      if ((frame + 1) % options_.window_frame_count == 0) RACKFS_CHECK((co_await file.Sync()).ok());
    };
    TaskGroup writes(runtime_);
    for (size_t index = stream; index < files_.size(); index += options_.stream_count) {
      writes.Spawn(write_file(*files_[index]));
    }
    co_await writes.Join();
  }

  Task<> WriteFrame(uint64_t stream, uint64_t frame) {
    proto::WriteChunkRequest request;
    request.set_write_token(MakeToken(stream, proto::ChunkGrant::OPERATION_WRITE));
    request.set_offset(frame * options_.frame_bytes);
    CallOptions options = MakeCallOptions(stream);
    options.payload = GetFrame(frame);
    const auto checksums = ComputeBlockChecksums(request.offset(), options.payload.GetView());
    request.mutable_block_crc32cs()->Add(checksums.begin(), checksums.end());
    const auto reply =
        co_await client_.Call(kWriteChunkMethod, grant_.replicas(0).address(), request, options);
    RACKFS_CHECK(reply.ok());
  }

  Task<> ReadFrames(uint64_t stream, uint64_t frame) {
    const proto::ReplicaLocation& replica = grant_.replicas(stream % kReplicaCount);
    proto::ReadChunkRequest request;
    request.set_read_token(MakeToken(stream, proto::ChunkGrant::OPERATION_READ));
    request.set_disk_id(replica.disk_id());
    request.set_offset(frame * options_.frame_bytes);
    request.set_length(std::min(options_.frames_per_read, options_.frame_count - frame) *
                       options_.frame_bytes);
    const auto reply = co_await client_.Call(kReadChunkMethod, replica.address(), request,
                                             MakeCallOptions(stream));
    const VerifiedRange range = VerifyReadReply(reply.value().header, reply->payload, stream + 1,
                                                request.offset(), request.length());
    RACKFS_CHECK(range.data.size() == request.length());
  }

  Buffer GetFrame(uint64_t frame) const {
    return data_.Slice(frame % kDistinctFrameCount * Buffer::kAlignment, options_.frame_bytes);
  }

  CallOptions MakeCallOptions(uint64_t stream) const {
    return {.deadline = runtime_.GetTime() + 60s, .lane = static_cast<uint32_t>(stream)};
  }

  std::string MakeToken(uint64_t stream, proto::ChunkGrant::Operation operation) {
    grant_.set_chunk_id(stream + 1);
    grant_.set_operation(operation);
    grant_.set_length(kMaxChunkBytes);
    grant_.set_format_version(kChunkTokenFormatVersion);
    grant_.set_expiry_unix_ms(runtime_.GetUnixTimeMs() + 60'000);
    return keys_.Sign(SignaturePurpose::kChunkToken, grant_.SerializeAsString());
  }

  static constexpr uint64_t kDistinctFrameCount = 1024;

  const BenchmarkOptions options_;
  const ClusterKeys keys_ = ClusterKeys::Create({std::string(32, 'k')}).value();
  const Buffer data_ = Buffer::Allocate(kMaxFrameBytes + kDistinctFrameCount * Buffer::kAlignment);
  LinuxRuntime runtime_;
  RpcClient client_{runtime_, {.key = keys_.GetServerKey(), .require_encryption = false}};
  std::deque<BenchmarkServer> servers_;
  std::vector<std::shared_ptr<File>> files_;
  proto::ChunkGrant grant_;
  std::vector<Duration> latencies_;
};

}  // namespace
}  // namespace rackfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  rackfs::BenchmarkOptions options;
  CLI::App app("Measures three chunkservers against direct file I/O");
  app.add_option("directory", options.directory, "Created for the run and removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--streams", options.stream_count)->check(CLI::PositiveNumber);
  app.add_option("--window", options.window_frame_count, "Requests in flight in each stream")
      ->check(CLI::PositiveNumber);
  app.add_option("--frames", options.frame_count, "Frames in each stream")
      ->check(CLI::PositiveNumber);
  app.add_option("--frame-bytes", options.frame_bytes, "A multiple of 4096")
      ->check(CLI::Range(uint64_t{4096}, rackfs::kMaxFrameBytes));
  app.add_option("--frames-per-read", options.frames_per_read)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  rackfs::Benchmark(options).RunPhases();
  std::filesystem::remove_all(options.directory);
}
