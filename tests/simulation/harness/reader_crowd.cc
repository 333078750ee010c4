#include "simulation/harness/reader_crowd.h"

#include <algorithm>

#include "common/status.h"

namespace rackfs {
namespace {

// `max_wait` must outlive the task.
Task<absl::Status> VerifyFile(ClientCore& client, std::string path, Buffer content,
                              Duration& max_wait) {
  TimePoint progress_time = client.GetRuntime().GetTime();
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.OpenReadStream(std::move(path)));
  for (uint64_t offset = 0; offset < content.size();) {
    const absl::StatusOr<Buffer> data = co_await reader->ReadNext();
    const TimePoint now = client.GetRuntime().GetTime();
    max_wait = std::max(max_wait, now - std::exchange(progress_time, now));
    CO_RETURN_IF_ERROR(data.status());
    if (data->empty() || data->GetView() != content.GetView().substr(offset, data->size())) {
      co_return absl::DataLossError(absl::StrFormat("a reader got wrong bytes: offset=%d", offset));
    }
    offset += data->size();
  }
  co_return absl::OkStatus();
}

Task<ReaderCrowd::Outcome> RunReader(ClientCore& client, std::string path, Buffer content) {
  ReaderCrowd::Outcome outcome;
  outcome.status =
      co_await VerifyFile(client, std::move(path), std::move(content), outcome.max_wait);
  outcome.end_time = client.GetRuntime().GetTime();
  co_return outcome;
}

}  // namespace

ReaderCrowd::ReaderCrowd(SimulatedCluster& cluster, size_t reader_count, const std::string& path,
                         const Buffer& content) {
  const uint64_t crowd_id = cluster.GetWorld().GetRandom().GetBits();
  for (size_t index = 0; index < reader_count; ++index) {
    // Racks of their own keep an uplink from being the limit.
    const std::string name = absl::StrFormat("reader%x-%d", crowd_id, index);
    const ClientNode client = cluster.StartClientInRack(name, name);
    readers_.emplace_back(
        client, StartTask(client.process->GetRuntime(), RunReader(*client.core, path, content)));
  }
}

ReaderCrowd::Outcome ReaderCrowd::WaitForReaders() {
  Outcome worst;
  for (const auto& [client, promise] : readers_) {
    const Outcome outcome =
        client.RunTask(promise.TakeValue()).value_or(Outcome{absl::UnknownError("")});
    worst.status.Update(outcome.status);
    worst.end_time = std::max(worst.end_time, outcome.end_time);
    worst.max_wait = std::max(worst.max_wait, outcome.max_wait);
  }
  return worst;
}

}  // namespace rackfs
