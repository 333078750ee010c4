#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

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

  // Takes the name of a metadata::ReadScope.
  Record AddScope(const std::string& name);
  bool HasScopes() const { return !counts_by_scope_.empty(); }
  // Returns the scopes that contain one of `right_names`.
  std::vector<std::string> ListScopes(const std::vector<std::string>& right_names) const;

  // Takes metadata::ReadScopeChange::ending_team_id.
  Record AddEndingTeam(TeamId team_id);
  bool HasEndingTeam(absl::FunctionRef<bool(TeamId)> is_selected) const;

  // For a mutation with metadata::IsMove(). Moves are numbered from 1.
  Record AddMove();
  uint64_t GetLastMoveNumber() const { return last_move_number_; }
  bool HasMoveUpTo(uint64_t move_number) const {
    return !counts_by_move_.empty() && counts_by_move_.begin()->first <= move_number;
  }

 private:
  struct Rebinding {
    Principal principal;
    // Only paths with this component are affected. Empty for all paths.
    std::string name;
  };

  std::map<FileId, size_t> counts_by_file_;
  std::map<std::string, size_t> counts_by_name_;
  std::list<Rebinding> rebindings_;
  std::map<std::string, size_t, std::less<>> counts_by_scope_;
  std::map<TeamId, size_t> counts_by_ending_team_;
  std::map<uint64_t, size_t> counts_by_move_;
  uint64_t last_move_number_ = 0;
};

}  // namespace rackfs
