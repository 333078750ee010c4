#include <random>

#include <nlohmann/json.hpp>

#include "cli/bench/bench_commands.h"
#include "cli/bench/metadata_load.h"
#include "cli/bench/report.h"
#include "cli/client_command.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "client/client_context.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxClientCount = 128;
constexpr uint64_t kMaxQueueDepth = 1024;
constexpr double kMixMutationFraction = 0.1;

// Creates empty files in its own directory, and reads the information of random ones.
class FileCreatingClient : public MetadataLoadClient {
 public:
  FileCreatingClient(Runtime& runtime, ClientConfig config, std::string directory)
      : context_(runtime, std::move(config)), directory_(std::move(directory)) {}

  Task<absl::Status> PrepareState() override { return SendMutation(); }

  Task<absl::Status> SendQuery() override {
    const CreatedFile expected = files_[context_.runtime.GetRandomBelow(files_.size())];
    CO_ASSIGN_OR_RETURN(const proto::FileInfo file, co_await GetFileInfo(GetPath(expected.number)));
    if (file.file_id() == expected.file_id) co_return absl::OkStatus();
    co_return absl::DataLossError(absl::StrFormat("file id mismatch: path=%s expected=%d actual=%d",
                                                  GetPath(expected.number), expected.file_id,
                                                  file.file_id()));
  }

  Task<absl::Status> SendMutation() override {
    const uint64_t number = next_number_++;
    proto::MutationRequest request;
    proto::PublishOptions& target = *request.mutable_commit()->mutable_create();
    target.set_path(GetPath(number));
    target.set_create_parents(files_.empty());
    CO_ASSIGN_OR_RETURN(const proto::MutationResponse response,
                        co_await context_.session.ApplyMutation(std::move(request)));
    files_.push_back({number, response.file().file_id()});
    co_return absl::OkStatus();
  }

  Task<absl::Status> VerifyAndClose() override {
    CO_RETURN_IF_ERROR(co_await context_.session.Close(context_.GetDeadline()));
    CO_ASSIGN_OR_RETURN(const proto::FileInfo directory, co_await GetFileInfo(directory_));
    if (directory.file_count() == files_.size()) co_return absl::OkStatus();
    co_return absl::DataLossError(
        absl::StrFormat("file count mismatch: path=%s expected=%d actual=%d", directory_,
                        files_.size(), directory.file_count()));
  }

 private:
  struct CreatedFile {
    uint64_t number;
    FileId file_id;
  };

  std::string GetPath(uint64_t number) const {
    return absl::StrFormat("%s/%d", directory_, number);
  }

  Task<absl::StatusOr<proto::FileInfo>> GetFileInfo(std::string path) {
    proto::QueryRequest request;
    request.mutable_get_file_info()->mutable_file()->set_path(std::move(path));
    CO_ASSIGN_OR_RETURN(proto::QueryResponse response,
                        co_await context_.masters.SendQuery(std::move(request)));
    co_return std::move(*response.mutable_file());
  }

  ClientContext context_;
  const std::string directory_;
  uint64_t next_number_ = 0;
  std::vector<CreatedFile> files_;
};

struct PhaseOptions {
  Duration warm_up_duration{};
  bool is_mix_only = false;
};

absl::Status RunPhases(MetadataLoadGenerator& generator, MetadataLoad load,
                       const PhaseOptions& options, Json& report) {
  const std::stop_token stop_token = InterceptTerminationSignals();
  RETURN_IF_ERROR(generator.PrepareClients());
  MetadataLoad warm_up = load;
  warm_up.duration = options.warm_up_duration;
  warm_up.mutation_fraction = kMixMutationFraction;
  Json warm_up_report;
  RETURN_IF_ERROR(generator.RunLoad(warm_up, stop_token, warm_up_report));
  for (const auto& [name, mutation_fraction] :
       {std::pair{"create", 1.0}, {"stat", 0.0}, {"mix", kMixMutationFraction}}) {
    if (options.is_mix_only && std::string_view(name) != "mix") continue;
    load.mutation_fraction = mutation_fraction;
    RETURN_IF_ERROR(generator.RunLoad(load, stop_token, report[name]));
  }
  return generator.VerifyAndCloseClients();
}

absl::Status RunBenchmark(const ClientConfig& config, uint64_t client_count,
                          const MetadataLoad& load, const PhaseOptions& options, bool is_json) {
  const std::string directory = absl::StrFormat("/bench-metadata-%08x", std::random_device()());
  ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
  RETURN_IF_ERROR(client->CreateDirectory(directory).Get().status());

  MetadataLoadGenerator generator(
      client_count, MetadataLoadGenerator::ChooseThreadCount(load.queue_depth),
      [&](Runtime& runtime, size_t client_index) {
        return std::make_unique<FileCreatingClient>(
            runtime, config, absl::StrFormat("%s/%d", directory, client_index));
      });
  Json report = {{"clients", client_count}};
  absl::Status status = RunPhases(generator, load, options, report);
  report["is_verified"] = status.ok();
  PrintReport(report, is_json);
  status.Update(client->Remove(directory, {.recursive = true, .purge = true}).Get());
  return MarkPartiallyApplied(status, "the load has run");
}

}  // namespace

void AddMetadataCommand(Command& bench) {
  Command& command = bench.AddCommand(
      "metadata", "Measure durable creates, linearizable stats, and a mix with 10% creates");
  const auto& duration =
      command.AddDurationOption("--duration", "Length of each of the three phases (default 3s)");
  const auto& warm_up_duration = command.AddDurationOption(
      "--warm-up", "Length of an unmeasured mix before the phases (default 0s)");
  const auto& client_count = command.AddCountOption(
      "--clients", "Clients, each with its own connections and session (default 32)");
  const auto& queue_depth =
      command.AddCountOption("--depth", "Pending operations of each client (default 1)");
  const auto& rate = command.AddCountOption(
      "--rate", "Offer this many operations per second in an open loop, instead of --depth");
  const auto& is_mix_only =
      command.AddFlag("--mix-only", "Skip the phases of only creates and only stats");
  const auto& is_json = command.AddJsonFlag();
  SetClientConfigAction(command, [&](const ClientConfig& config) {
    const MetadataLoad load = {.duration = duration.value_or(3s),
                               .operations_per_second = rate.value_or(0),
                               .queue_depth = queue_depth.value_or(1)};
    if (load.duration <= 0s || rate == 0 || client_count == 0 || client_count > kMaxClientCount ||
        queue_depth == 0 || queue_depth > kMaxQueueDepth) {
      return absl::InvalidArgumentError(
          absl::StrFormat("every value must be positive, with --clients <= %d and --depth <= %d",
                          kMaxClientCount, kMaxQueueDepth));
    }
    return RunBenchmark(config, client_count.value_or(32), load,
                        {warm_up_duration.value_or(0s), is_mix_only}, is_json);
  });
}

}  // namespace rackfs
