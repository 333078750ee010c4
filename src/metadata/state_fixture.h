#pragma once

#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "common/testing.h"
#include "metadata/metadata_limits.h"
#include "metadata/state_driver.h"

// For tests only.
namespace rackfs::metadata {

using absl::StatusCode;
using absl::StrFormat;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

MATCHER_P(HasCode, code, "") {
  *result_listener << GetStatus(arg);
  return GetStatus(arg).code() == code;
}

MATCHER_P(HasReason, reason, "") {
  *result_listener << GetStatus(arg);
  return GetReason(GetStatus(arg)) == reason;
}

// After each test, checks that the state survives a round trip through a snapshot.
class StateFixture : public testing::Test, public StateDriver {
 protected:
  void TearDown() override {
    const std::vector<std::string> records = GetRecords();
    ASSERT_OK(LoadRecords(records, GetState()));
    EXPECT_TRUE(GetRecords() == records);
  }

  std::vector<std::string> QueryNames(const std::string& query) {
    const proto::QueryResponse response = Query(query).value();
    std::vector<std::string> names;
    for (const proto::FileInfo& entry : response.entries()) names.push_back(entry.name());
    return names;
  }

  std::vector<std::string> ListNames(const std::string& path) {
    return QueryNames(StrFormat("list_directory {path: '%s'}", path));
  }

  std::vector<std::string> ListTrashPaths(const std::string& path) {
    const proto::QueryResponse response = Query(StrFormat("list_trash {path: '%s'}", path)).value();
    std::vector<std::string> paths;
    for (const proto::TrashEntry& entry : response.trash_entries()) paths.push_back(entry.path());
    return paths;
  }

  absl::StatusOr<proto::QueryResponse> LookUpFileId(FileId file_id) {
    return Query(StrFormat("lookup_extents {file {file_id: %d} length: 1000000}", file_id));
  }

  // Returns the id of a new staging file with `size` bytes.
  FileId StageFile(const std::string& path, uint64_t size, const std::string& key = "") {
    const FileId file_id =
        Mutate(StrFormat("create_staging_file {target {path: '%s'} key: '%s'}", path, key))
            .value()
            .file()
            .file_id();
    EXPECT_OK(CommitData(StrFormat("file {file_id: %d} write_at {}", file_id), size));
    return file_id;
  }

  // Creates the one-byte files f00000, f00001 and so on.
  void PutFiles(const std::string& directory, int file_count) {
    for (int index = 0; index < file_count; ++index) {
      ASSERT_OK(PutFile(StrFormat("%s/f%05d", directory, index), 1));
    }
  }
};

}  // namespace rackfs::metadata
