// Applies mutated commands to a populated state, or loads mutated snapshot records of that state.
//
// An input is a list of edits. Each takes a valid message, merges arbitrary fields into it and
// overwrites one byte, which reaches deeper than random bytes would.
#include <fuzzer/FuzzedDataProvider.h>

#include "metadata/state_driver.h"

namespace rackfs::metadata {
namespace {

constexpr const char* kRequests[] = {
    "create_directory {path: '/a/d/e' create_parents: true}",
    "open_or_create_file {path: '/a/d/f'}",
    "truncate {file {path: '/a/d/f'} size: 99}",
    "create_staging_file {target {path: '/a/g'} key: 'k' attributes {key: 'k'}}",
    "create_staging_file {target {path: '/a/g'}}",
    "create_snapshot {source: '/a' destination: '/a/s'}",
    "concatenate {sources {file {path: '/a/f'} offset: 3 length: 9} target {path: '/a/c'}}",
    "concatenate {sources {file {path: '/a/f'}} target {path: '/a/c' overwrite: true}}",
    "update_file {file {path: '/a/c'} set_attributes {key: 'k'} retain_until_unix_ms: 2000}",
    "rename {source: '/a/d/e' destination: '/a/e' overwrite: true}",
    "remove {path: '/a/d' recursive: true}",
    "undelete {path: '/a/d'}",
    "purge_trash {path: '/a/e'}",
    "remove {path: '/a/s' recursive: true}",
    "create_team {name: 'b'}",
    "set_grant {team: 'a' grantee: 'b' level: ACCESS_LEVEL_WRITE}",
    "set_quota {team: 'b' max_bytes: 50 max_files: 5}",
    "create_access_key {team: 'b'}",
    "revoke_access_key {team: 'b' key_id: 9}",
};

constexpr const char* kQueries[] = {
    "get_file_info {file {path: '/a/f'}}",
    "list_directory {path: '/a' prefix: 'd' limit: 2}",
    "lookup_extents {file {path: '/a/f'} offset: 1 length: 99}",
    "list_staging_files {}",
    "list_trash {path: '/'}",
    "list_teams {}",
};

void EditBytes(FuzzedDataProvider& input, std::string& bytes) {
  if (input.ConsumeBool()) bytes += input.ConsumeRandomLengthString(64);
  if (input.ConsumeBool() && !bytes.empty()) {
    const auto index = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    bytes[index] = input.ConsumeIntegral<char>();
  }
}

// Records its commands as templates for the edits.
class Corpus : public StateDriver {
 public:
  Corpus() {
    AddTeam("a");
    RACKFS_CHECK(CommitData("create {path: '/a/f'}", 2, 20).ok());
    for (const char* request : kRequests) Mutate(request).IgnoreError();
    const ChunkId chunk_id = AllocateChunk();
    const FileId staged_id = Mutate(kRequests[3]).value().file().file_id();
    records = GetRecords();
    next_sequence = GetClient().last_sequence + 1;

    for (const char* placement : {"record_append {}", "write_at {offset: 5}", "compact {}"}) {
      auto request = ParseText<proto::MutationRequest>(
          absl::StrFormat("commit {file {path: '/a/f'} %s}", placement));
      AddExtent(*request.mutable_commit(), chunk_id, 0, 7);
      Mutate(request).IgnoreError();
    }
    for (const char* format : {"publish_staging_file {target {path: '/a/g'} file_id",
                               "concatenate {sources {file {path: '/a/f'}} staging_file_id",
                               "discard_staging_files {file_ids"}) {
      Mutate(absl::StrFormat("%s: %d}", format, staged_id)).IgnoreError();
    }
    ApplyText("maintain_namespace {}");
    ApplyText(absl::StrFormat("expire_sessions {session_ids: %d}", GetClient().session_id));
  }

  std::vector<std::string> records;
  std::vector<proto::Command> commands;
  uint64_t next_sequence = 0;

 protected:
  std::string ApplyBytes(LogIndex log_index, const std::string& command) override {
    RACKFS_CHECK(commands.emplace_back().ParseFromString(command));
    return StateDriver::ApplyBytes(log_index, command);
  }
};

void RunInput(FuzzedDataProvider& input) {
  static Corpus& corpus = *new Corpus();
  MetadataState state;
  std::vector<std::string> records = corpus.records;
  const bool is_snapshot_edited = input.ConsumeBool();
  while (is_snapshot_edited && input.ConsumeBool()) {
    EditBytes(input, records[input.ConsumeIntegralInRange<size_t>(0, records.size() - 1)]);
  }
  if (!LoadRecords(records, state).ok()) return;

  for (uint64_t count = 0; count < 32 && input.remaining_bytes() > 0; ++count) {
    proto::Command command =
        corpus.commands[input.ConsumeIntegralInRange<size_t>(0, corpus.commands.size() - 1)];
    if (command.has_client()) {
      command.mutable_client()->mutable_request()->set_sequence(corpus.next_sequence + count);
    }
    std::string bytes = command.SerializeAsString();
    EditBytes(input, bytes);
    if (command.ParseFromString(bytes) && command.format_version() > kCommandFormatVersion)
      continue;
    state.Apply(1000 + count, bytes);

    auto query = ParseText<proto::QueryRequest>(input.PickValueInArray(kQueries));
    bytes = query.SerializeAsString();
    EditBytes(input, bytes);
    if (query.ParseFromString(bytes)) state.Query({.is_server = true}, query).IgnoreError();
  }

  // Commands must preserve every invariant that the loader checks.
  if (is_snapshot_edited) return;
  records = ReadRecords(*state.CreateSnapshotReader());
  RACKFS_CHECK(LoadRecords(records, state).ok());
  RACKFS_CHECK(ReadRecords(*state.CreateSnapshotReader()) == records);
}

}  // namespace
}  // namespace rackfs::metadata

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  FuzzedDataProvider input(data, size);
  rackfs::metadata::RunInput(input);
  return 0;
}
