#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/strings/str_format.h>
#include <google/protobuf/text_format.h>

#include "common/check.h"
#include "common/error_proto.h"
#include "common/status.h"
#include "metadata/metadata_state.h"

// For tests, the fuzzer and the benchmark only.
namespace rackfs::metadata {

template <typename Message>
Message ParseText(const std::string& text) {
  Message message;
  RACKFS_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

inline std::vector<std::string> ReadRecords(SnapshotReader& reader) {
  std::vector<std::string> records;
  while (auto record = reader.ReadRecord()) records.push_back(*std::move(record));
  return records;
}

inline absl::Status LoadRecords(const std::vector<std::string>& records, MetadataState& state) {
  const std::unique_ptr<SnapshotLoader> loader = state.CreateSnapshotLoader();
  for (const std::string& record : records) RETURN_IF_ERROR(loader->AddRecord(record));
  RETURN_IF_ERROR(loader->Finish());
  loader->Install();
  return absl::OkStatus();
}

// Applies commands to a MetadataState with three chunkservers, in the roles of the leader and of
// clients. The current client is initially the administrator.
class StateDriver {
 public:
  static constexpr uint64_t kLifetimeMs = 1'000'000;

  struct Client {
    Principal principal;
    SessionId session_id = 0;
    uint64_t last_sequence = 0;
  };

  StateDriver() {
    for (int number = 1; number <= 3; ++number) {
      ApplyText(
          absl::StrFormat("cluster {register_server {name: 's%d' rack: 'r%d' disks {disk_id: %d}}}",
                          number, number, number));
      ApplyText(
          absl::StrFormat("cluster {mark_disk_reconciled {disk_id: %d registration_log_index: %d}}",
                          number, log_index_));
    }
    AddClient("admin", {.key_id = kInitialAdministratorKeyId});
  }
  virtual ~StateDriver() = default;

  MetadataState& GetState() { return state_; }
  Client& GetClient() { return *client_; }
  uint64_t GetChunkCount() const { return state_.GetClusterState().GetChunks().GetChunkCount(); }
  int64_t GetTimeUnixMs() const { return time_unix_ms_; }
  void AdvanceTime(int64_t duration_ms) { time_unix_ms_ += duration_ms; }
  void SelectClient(const std::string& name) { client_ = &clients_.at(name); }
  std::vector<std::string> GetRecords() { return ReadRecords(*state_.CreateSnapshotReader()); }

  // Opens a session, and makes its client the current one.
  void AddClient(const std::string& name, const Principal& principal) {
    client_ = &(clients_[name] = {.principal = principal});
    client_->session_id = Mutate("open_session {}").value().session_id();
  }

  // Creates a team and a client of the same name, and then selects the administrator.
  void AddTeam(const std::string& name) {
    SelectClient("admin");
    const proto::AccessKey key =
        Mutate(absl::StrFormat("create_team {name: '%s'}", name)).value().access_key();
    AddClient(name, {.team_id = key.team_id(), .key_id = key.key_id()});
    SelectClient("admin");
  }

  std::string ApplyCommand(proto::Command command) {
    command.set_time_unix_ms(time_unix_ms_);
    return ApplyBytes(++log_index_, command.SerializeAsString());
  }
  std::string ApplyText(const std::string& text) {
    return ApplyCommand(ParseText<proto::Command>(text));
  }

  // Unless `request` has a sequence, it gets the next one, and no earlier one stays pending.
  absl::StatusOr<proto::MutationResponse> Mutate(proto::MutationRequest request) {
    if (request.session_id() == 0) request.set_session_id(client_->session_id);
    if (request.sequence() == 0) {
      request.set_sequence(++client_->last_sequence);
      request.set_first_pending_sequence(request.sequence());
    }
    proto::Command command;
    command.mutable_client()->set_team_id(client_->principal.team_id);
    command.mutable_client()->set_key_id(client_->principal.key_id);
    *command.mutable_client()->mutable_request() = std::move(request);
    proto::MutationResponse response;
    RACKFS_CHECK(response.ParseFromString(ApplyCommand(std::move(command))));
    if (response.has_error()) return DecodeError(response.error());
    return response;
  }
  absl::StatusOr<proto::MutationResponse> Mutate(const std::string& text) {
    return Mutate(ParseText<proto::MutationRequest>(text));
  }

  absl::StatusOr<proto::QueryResponse> Query(const std::string& text) const {
    return state_.Query(client_->principal, ParseText<proto::QueryRequest>(text));
  }

  absl::StatusOr<proto::FileInfo> GetFileInfo(const std::string& path) const {
    proto::QueryRequest request;
    request.mutable_get_file_info()->mutable_file()->set_path(path);
    ASSIGN_OR_RETURN(const proto::QueryResponse response,
                     state_.Query(client_->principal, request));
    return response.file();
  }

  ChunkId AllocateChunk() {
    static const auto kRequest =
        ParseText<proto::MutationRequest>("allocate_chunks {placements {disk_ids: [1, 2, 3]}}");
    return Mutate(kRequest).value().chunks(0).chunk_id();
  }

  // Adds a range of an open chunk to `commit`, as the new end of its committed prefix.
  static void AddExtent(proto::Commit& commit, ChunkId chunk_id, uint64_t offset, uint64_t length,
                        uint32_t crc32c = 0) {
    if (commit.chunks().empty() || commit.chunks().rbegin()->chunk_id() != chunk_id) {
      commit.add_chunks()->set_chunk_id(chunk_id);
    }
    commit.mutable_chunks()->rbegin()->set_length(offset + length);
    proto::Extent& extent = *commit.add_extents();
    extent.set_chunk_id(chunk_id);
    extent.set_chunk_offset(offset);
    extent.set_length(length);
    extent.set_crc32c(crc32c);
  }

  // Completes the Commit in `text` with `extent_count` separate ranges of `length` bytes in a new
  // chunk, which is then sealed.
  absl::StatusOr<proto::MutationResponse> CommitData(const std::string& text, uint64_t length,
                                                     int extent_count = 1) {
    proto::MutationRequest request;
    proto::Commit& commit = *request.mutable_commit() = ParseText<proto::Commit>(text);
    const ChunkId chunk_id = AllocateChunk();
    for (int index = 0; index < extent_count; ++index) {
      AddExtent(commit, chunk_id, index * (length + 1), length);
    }
    commit.add_full_chunk_ids(chunk_id);
    absl::StatusOr<proto::MutationResponse> response = Mutate(std::move(request));
    if (!response.ok()) {
      Mutate(absl::StrFormat("release_chunks {chunk_ids: %d}", chunk_id)).IgnoreError();
    }
    return response;
  }

  // Creates or overwrites `path`, with its parents.
  absl::StatusOr<proto::FileInfo> PutFile(const std::string& path, uint64_t size) {
    ASSIGN_OR_RETURN(
        const proto::MutationResponse response,
        CommitData(
            absl::StrFormat("create {path: '%s' overwrite: true create_parents: true}", path),
            size));
    return response.file();
  }

  // Applies one MaintainNamespace if one is needed, and returns whether it was.
  bool RunMaintenanceStep() {
    proto::Command command;
    command.mutable_maintain_namespace()->set_trash_lifetime_ms(kLifetimeMs);
    command.mutable_maintain_namespace()->set_staging_lifetime_ms(kLifetimeMs);
    if (!state_.NeedsMaintenance(time_unix_ms_, command.maintain_namespace())) return false;
    ApplyCommand(std::move(command));
    return true;
  }

  // Returns the number of commands.
  int FinishMaintenance() {
    int command_count = 0;
    while (RunMaintenanceStep()) ++command_count;
    return command_count;
  }

 protected:
  virtual std::string ApplyBytes(LogIndex log_index, const std::string& command) {
    return state_.Apply(log_index, command);
  }

 private:
  MetadataState state_;
  LogIndex log_index_ = 0;
  int64_t time_unix_ms_ = 1000;
  std::map<std::string, Client> clients_;
  Client* client_ = nullptr;
};

}  // namespace rackfs::metadata
