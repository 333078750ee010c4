#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/types.h"
#include "simulation/harness/file_content.h"

namespace rackfs {

enum class OperationKind {
  kUpload,
  kStreamUpload,
  kCreateFile,
  kAppend,
  kAppendRecord,
  kWriteAt,
  kTruncate,
  kConcatenate,
  kSnapshot,
  kRename,
  kRemove,
  kUndelete,
  kPurge,
  kCreateDirectory,
  // The kinds from here on change nothing.
  kRead,
  kStreamRead,
  kChecksum,
  kGetSize,
  kList,
};

// One call of the client. Each kind uses only some of the fields.
struct FileOperation {
  bool IsMutation() const { return kind < OperationKind::kRead; }
  std::string FormatDescription() const;

  OperationKind kind = OperationKind::kRead;
  // The destination of a kind that has sources. For kList, the prefix of the listed paths.
  std::string path;
  std::vector<std::string> source_paths;
  ContentRange data;
  // The range of a read. The offset also serves kWriteAt, and is
  // the new size for kTruncate.
  FileRange range;
  bool overwrite = false;
  bool purge = false;
};

// What a successful operation reveals.
struct Observation {
  bool operator==(const Observation&) const = default;

  // The size of the file, the offset of a record, or the number of read bytes or purged entries.
  uint64_t number = 0;
  uint32_t crc32c = 0;
  // "NAME:SIZE " for each listed entry.
  std::string listing;
};

std::string FormatResult(const absl::StatusOr<Observation>& result);

// The sequential specification of the file operations. A name must denote either only files or
// only directories, so every refusal is NotFound or AlreadyExists.
class FileModel {
 public:
  auto operator<=>(const FileModel&) const = default;

  // Returns true if `operation` can have `result` in this state, and then applies it.
  bool ApplyObservedOperation(const FileOperation& operation,
                              const absl::StatusOr<Observation>& result, const DataPool& pool);

  // Applies `operation`, unless it is refused, and returns its result. If several refusals apply,
  // returns NotFound.
  absl::StatusOr<Observation> ApplyOperation(const FileOperation& operation, const DataPool& pool);

  // The directory that contains all paths. It is not part of the model.
  static constexpr char kRootDirectory[] = "/model";

 private:
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    bool is_directory = false;
    FileContent content;
  };

  // By path, relative to the root of the tree, which has the empty path.
  using Tree = std::map<std::string, Entry>;

  struct TrashedTree {
    auto operator<=>(const TrashedTree&) const = default;

    std::string path;
    Tree tree;
  };

  bool HasDestinationConflict(const FileOperation& operation) const;
  bool HasMissingInput(const FileOperation& operation) const;
  Observation ApplyMutation(const FileOperation& operation);
  Observation ApplyQuery(const FileOperation& operation, const DataPool& pool) const;
  Observation ListEntries(const std::string& prefix) const;

  Tree CopyTree(const std::string& path) const;
  Tree TakeTree(const std::string& path);
  void MoveToTrash(const std::string& path);

  // Moves an existing entry at `path` to the trash.
  void InsertTree(const std::string& path, const Tree& tree);
  void RestoreFromTrash(const std::string& path);

  Tree entries_;
  // Oldest first.
  std::vector<TrashedTree> trash_;
};

}  // namespace rackfs
