#pragma once

#include <string>
#include <vector>

#include "client/client_core.h"
#include "simulation/harness/file_model.h"

namespace rackfs {

// Generates random operations on a few files and directories whose paths begin with `path_prefix`.
class OperationGenerator {
 public:
  explicit OperationGenerator(std::string path_prefix);

  FileOperation DrawOperation(SeededRandom& random, uint64_t max_data_bytes) const;

  // Returns the operations that read all files and list all entries.
  std::vector<FileOperation> GetFinalQueries() const;

 private:
  std::string path_prefix_;
  std::vector<std::string> file_paths_;
  std::vector<std::string> directory_paths_;
};

// Executes `operation` on the cluster. `client` and `pool` must outlive the call.
Task<absl::StatusOr<Observation>> ExecuteOperation(ClientCore& client, const DataPool& pool,
                                                   FileOperation operation);

}  // namespace rackfs
