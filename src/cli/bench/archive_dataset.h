#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cli/bench/data_generator.h"
#include "common/mutex.h"
#include "rackfs/client.h"

namespace rackfs {

struct ArchiveLayout {
  uint64_t team_count = 8;
  uint64_t files_per_team = 4;
  uint64_t initial_file_bytes = 0;
  // The size of every read and append.
  uint64_t record_bytes = 0;
  std::string team_prefix;
};

// The teams and files of the archive benchmark, and the content that each acknowledged record must
// have. Wrong content or a repeated offset is reported as Internal.
//
// Thread ownership: the operations on records are thread-safe, and block.
class ArchiveDataset {
 public:
  // `config` must have the administrator's key.
  ArchiveDataset(ClientConfig config, ArchiveLayout layout, uint64_t seed);

  // Creates the teams "PREFIX-N" if they are missing, a key for each, and the files.
  absl::Status CreateFiles();

  // These also work after CreateFiles() has failed.
  absl::Status RemoveFiles();
  absl::Status RevokeKeys();

  absl::Status AppendRecord(size_t team_index, size_t file_index);

  // Reads and verifies the acknowledged record that `selector` chooses.
  absl::Status ReadRecord(size_t team_index, size_t file_index, uint64_t selector);

  // Checks that each file consists of exactly its acknowledged records, by size.
  absl::Status VerifyFileSizes();

  // Reads and verifies every acknowledged record. No append may be running.
  absl::Status VerifyAllRecords();

 private:
  struct File {
    std::string path;
    Mutex mutex;
    // Acknowledged records: the stream key by offset, and the offsets.
    std::map<uint64_t, uint64_t> stream_keys ABSL_GUARDED_BY(mutex);
    std::vector<uint64_t> offsets ABSL_GUARDED_BY(mutex);
  };

  struct Team {
    std::string name;
    std::string directory;
    uint64_t key_id = 0;
    std::vector<std::unique_ptr<Client>> clients;
    std::deque<File> files;
  };

  absl::Status CreateTeam(size_t team_index);
  absl::Status CreateInitialFile(Client& client, File& file);
  static absl::Status AddRecord(File& file, uint64_t offset, uint64_t stream_key);
  Client& ChooseClient(Team& team);

  const ClientConfig config_;
  const ArchiveLayout layout_;
  const DataGenerator generator_;
  std::unique_ptr<Client> administrator_;
  std::deque<Team> teams_;
  std::atomic<uint64_t> next_stream_key_ = 0;
  std::atomic<uint64_t> next_client_index_ = 0;
};

}  // namespace rackfs
