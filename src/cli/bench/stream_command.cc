#include <algorithm>
#include <optional>
#include <random>

#include "cli/bench/bench_commands.h"
#include "cli/bench/stream_load.h"
#include "cli/client_command.h"
#include "cli/exit_status.h"
#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr uint64_t kWriteBytes = 1 * kMiB;

class LibraryClient : public StorageClient {
 public:
  LibraryClient(std::unique_ptr<Client> client, std::string directory)
      : client_(std::move(client)), directory_(std::move(directory)) {}

  absl::Status WriteFile(const GeneratedFile& file) override {
    if (file.size <= kWriteBytes) {
      return client_->WriteFile(GetTarget(file), file.GenerateBytes(0, file.size)).Get().status();
    }
    const FileWriter writer = client_->CreateFile(GetTarget(file));
    std::optional<Future<absl::Status>> pending_write;
    for (uint64_t offset = 0; offset < file.size; offset += kWriteBytes) {
      Buffer data = file.GenerateBytes(offset, std::min(kWriteBytes, file.size - offset));
      if (pending_write) RETURN_IF_ERROR(pending_write->Get());
      pending_write = writer.Write(std::move(data));
    }
    return writer.Close().Get().status();
  }

  absl::Status ReadFile(const GeneratedFile& file) override {
    if (file.size <= kWriteBytes) {
      ASSIGN_OR_RETURN(const Buffer data, client_->ReadFile(GetPath(file)).Get());
      RETURN_IF_ERROR(file.VerifySize(data.size()));
      return file.VerifyBytes(0, data.GetView());
    }
    ASSIGN_OR_RETURN(const ReadStream stream, client_->OpenReadStream(GetPath(file)).Get());
    Future<absl::StatusOr<Buffer>> next_data = stream.ReadNext();
    for (uint64_t offset = 0;;) {
      ASSIGN_OR_RETURN(const Buffer data, next_data.Get());
      if (data.empty()) return file.VerifySize(offset);
      next_data = stream.ReadNext();
      RETURN_IF_ERROR(file.VerifyBytes(offset, data.GetView()));
      offset += data.size();
    }
  }

  absl::Status StatFile(const GeneratedFile& file) override {
    ASSIGN_OR_RETURN(const FileInfo info, client_->GetFileInfo(GetPath(file)).Get());
    return file.VerifySize(info.size);
  }

  absl::Status AppendRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    if (!appender_) {
      RETURN_IF_ERROR(WriteFile(file));
      ASSIGN_OR_RETURN(appender_, client_->OpenAppender(GetPath(file)).Get());
    }
    // Flush() returns the error of this write too.
    const auto write = appender_->Write(file.GenerateBytes(offset, length));
    return appender_->Flush().Get().status();
  }

  absl::Status ReadRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    if (!reader_) {
      ASSIGN_OR_RETURN(reader_, client_->OpenReader(GetPath(file)).Get());
    }
    ASSIGN_OR_RETURN(const Buffer data, reader_->Read(offset, length).Get());
    RETURN_IF_ERROR(file.VerifySize(file.size - length + data.size()));
    return file.VerifyBytes(offset, data.GetView());
  }

 private:
  std::string GetPath(const GeneratedFile& file) const { return directory_ + "/" + file.name; }

  PublishOptions GetTarget(const GeneratedFile& file) const {
    return {.path = GetPath(file), .overwrite = true, .create_parents = true};
  }

  const std::unique_ptr<Client> client_;
  const std::string directory_;
  std::optional<FileWriter> appender_;
  std::optional<FileReader> reader_;
};

}  // namespace

void AddStreamCommand(Command& bench) {
  Command& command = bench.AddCommand(
      "stream", "Measure writes and verified reads of large and small files, appends and ranges");
  SetClientConfigAction(command, [run_workloads =
                                      AddStreamOptions(command)](const ClientConfig& config) {
    const std::string directory = absl::StrFormat("/bench-stream-%08x", std::random_device()());
    const auto create_client = [&]() -> absl::StatusOr<std::unique_ptr<StorageClient>> {
      ASSIGN_OR_RETURN(std::unique_ptr<Client> client, Client::Create(config));
      // Connects to the masters before the measurement.
      RETURN_IF_ERROR(client->CreateDirectory(directory, {.create_parents = true}).Get().status());
      return std::make_unique<LibraryClient>(std::move(client), directory);
    };
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
    RETURN_IF_ERROR(client->CreateDirectory(directory).Get().status());
    absl::Status status = run_workloads({.create_client = create_client});
    status.Update(client->Remove(directory, {.recursive = true, .purge = true}).Get());
    return MarkPartiallyApplied(status, "the load has run");
  });
}

}  // namespace rackfs
