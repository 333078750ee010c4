#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "common/identifiers.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"

namespace rackfs {

// The mutations that the leader has admitted and not yet applied, as far as delegations depend on
// them. Each Add method returns a record, whose destruction removes the entry.
//
// Thread ownership: not thread-safe. Lifetime: must outlive the records.
class PendingChanges {
 public:
  using Record = std::shared_ptr<void>;

  Record AddFile(FileId file_id);
  // Stands for every file that an earlier command can create at `path`.
  Record AddPath(std::string_view path);
  // Returns true if the content of `file` may be about to change.
  bool HasChange(const proto::FileInfo& file) const;

  // A rebinding can give a path to an existing file, or make a path writable. Returns null for any
  // other mutation.
  Record AddRebinding(const Principal& principal, const proto::MutationRequest& mutation);
  // Returns true if a rebinding by a principal that `is_selected` may affect `path`.
  bool HasRebinding(std::string_view path,
                    absl::FunctionRef<bool(const Principal&)> is_selected) const;

 private:
  struct Rebinding {
    Principal principal;
    // Only paths with this component are affected. Empty for all paths.
    std::string name;
  };

  std::map<FileId, size_t> counts_by_file_;
  std::map<std::string, size_t> counts_by_name_;
  std::list<Rebinding> rebindings_;
};

}  // namespace rackfs
