#include "cli/bench/archive_dataset.h"

#include <future>
#include <random>

#include "common/status.h"

namespace rackfs {
namespace {

// Each client is one event loop. The busiest team needs several, as it would use several machines.
constexpr size_t kClientsOfBusiestTeam = 4;

}  // namespace

ArchiveDataset::ArchiveDataset(ClientConfig config, ArchiveLayout layout, uint64_t seed)
    : config_(std::move(config)), layout_(std::move(layout)), generator_(seed) {}

absl::Status ArchiveDataset::CreateFiles() {
  ASSIGN_OR_RETURN(administrator_, Client::Create(config_));
  for (size_t index = 0; index < layout_.team_count; ++index) RETURN_IF_ERROR(CreateTeam(index));

  std::vector<std::future<absl::Status>> uploads;
  uploads.reserve(teams_.size());
  for (Team& team : teams_) {
    uploads.push_back(std::async(std::launch::async, [this, &team] {
      for (File& file : team.files) RETURN_IF_ERROR(CreateInitialFile(ChooseClient(team), file));
      return absl::OkStatus();
    }));
  }
  absl::Status status;
  for (std::future<absl::Status>& upload : uploads) status.Update(upload.get());
  return status;
}

absl::Status ArchiveDataset::CreateTeam(size_t team_index) {
  const std::string name = absl::StrFormat("%s-%d", layout_.team_prefix, team_index);
  absl::StatusOr<AccessKey> key = administrator_->CreateTeam(name).Get();
  if (absl::IsAlreadyExists(key.status())) key = administrator_->CreateAccessKey(name).Get();
  RETURN_IF_ERROR(AddContext(key.status(), "create the benchmark team " + name));

  Team& team = teams_.emplace_back();
  team.name = name;
  team.key_id = key->key_id;
  // Concurrent runs use different directories.
  const std::string directory = absl::StrFormat("/%s/run-%08x", name, std::random_device()());
  RETURN_IF_ERROR(administrator_->CreateDirectory(directory).Get().status());
  team.directory = directory;
  for (size_t index = 0; index < layout_.files_per_team; ++index) {
    team.files.emplace_back().path = absl::StrFormat("%s/%d", directory, index);
  }

  ClientConfig config = config_;
  config.access_key = key->access_key;
  config.secret_key = key->secret_key;
  for (size_t index = 0; index * (team_index + 1) < kClientsOfBusiestTeam; ++index) {
    ASSIGN_OR_RETURN(team.clients.emplace_back(), Client::Create(config));
  }
  return absl::OkStatus();
}

absl::Status ArchiveDataset::CreateInitialFile(Client& client, File& file) {
  const FileWriter writer = client.CreateFile({.path = file.path});
  for (uint64_t offset = 0; offset < layout_.initial_file_bytes; offset += layout_.record_bytes) {
    const uint64_t stream_key = next_stream_key_++;
    RETURN_IF_ERROR(
        writer.Write(generator_.GenerateBytes(stream_key, 0, layout_.record_bytes)).Get());
    RETURN_IF_ERROR(AddRecord(file, offset, stream_key));
  }
  return writer.Close().Get().status();
}

absl::Status ArchiveDataset::RemoveFiles() {
  for (const Team& team : teams_) {
    if (team.directory.empty()) continue;
    RETURN_IF_ERROR(
        administrator_->Remove(team.directory, {.recursive = true, .purge = true}).Get());
  }
  return absl::OkStatus();
}

absl::Status ArchiveDataset::RevokeKeys() {
  for (Team& team : teams_) {
    team.clients.clear();
    RETURN_IF_ERROR(administrator_->RevokeAccessKey(team.name, team.key_id).Get());
  }
  return absl::OkStatus();
}

absl::Status ArchiveDataset::AppendRecord(size_t team_index, size_t file_index) {
  Team& team = teams_[team_index];
  File& file = team.files[file_index];
  const uint64_t stream_key = next_stream_key_++;
  Buffer record = generator_.GenerateBytes(stream_key, 0, layout_.record_bytes);
  ASSIGN_OR_RETURN(const uint64_t offset,
                   ChooseClient(team).AppendRecord(file.path, std::move(record)).Get());
  return AddRecord(file, offset, stream_key);
}

absl::Status ArchiveDataset::ReadRecord(size_t team_index, size_t file_index, uint64_t selector) {
  Team& team = teams_[team_index];
  File& file = team.files[file_index];
  uint64_t offset = 0;
  uint64_t stream_key = 0;
  {
    const MutexLock lock(file.mutex);
    offset = file.offsets[selector % file.offsets.size()];
    stream_key = file.stream_keys[offset];
  }
  ASSIGN_OR_RETURN(
      const ReadStream stream,
      ChooseClient(team).OpenReadStream(file.path, {offset, layout_.record_bytes}).Get());
  for (uint64_t verified_bytes = 0; verified_bytes < layout_.record_bytes;) {
    ASSIGN_OR_RETURN(const Buffer bytes, stream.ReadNext().Get());
    if (bytes.empty() || !generator_.VerifyBytes(stream_key, verified_bytes, bytes.GetView())) {
      return absl::InternalError(
          absl::StrFormat("read returned wrong or too few bytes: path=%s offset=%d", file.path,
                          offset + verified_bytes));
    }
    verified_bytes += bytes.size();
  }
  return absl::OkStatus();
}

absl::Status ArchiveDataset::VerifyFileSizes() {
  for (Team& team : teams_) {
    for (File& file : team.files) {
      ASSIGN_OR_RETURN(const FileInfo info, administrator_->GetFileInfo(file.path).Get());
      const MutexLock lock(file.mutex);
      const uint64_t expected_size = file.offsets.size() * layout_.record_bytes;
      if (info.size == expected_size) continue;
      return absl::InternalError(
          absl::StrFormat("file size mismatch: path=%s expected=%d actual=%d", file.path,
                          expected_size, info.size));
    }
  }
  return absl::OkStatus();
}

absl::Status ArchiveDataset::VerifyAllRecords() {
  for (size_t team_index = 0; team_index < layout_.team_count; ++team_index) {
    for (size_t file_index = 0; file_index < layout_.files_per_team; ++file_index) {
      File& file = teams_[team_index].files[file_index];
      const size_t record_count = [&] {
        const MutexLock lock(file.mutex);
        return file.offsets.size();
      }();
      for (size_t index = 0; index < record_count; ++index) {
        RETURN_IF_ERROR(ReadRecord(team_index, file_index, index));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status ArchiveDataset::AddRecord(File& file, uint64_t offset, uint64_t stream_key) {
  const MutexLock lock(file.mutex);
  if (!file.stream_keys.emplace(offset, stream_key).second) {
    return absl::InternalError(
        absl::StrFormat("two records have the same offset: path=%s offset=%d", file.path, offset));
  }
  file.offsets.push_back(offset);
  return absl::OkStatus();
}

Client& ArchiveDataset::ChooseClient(Team& team) {
  return *team.clients[next_client_index_++ % team.clients.size()];
}

}  // namespace rackfs
