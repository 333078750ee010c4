#include "metadata/queries/read_scopes.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "metadata/namespace/resolution.h"
#include "metadata/tables.h"

namespace rackfs::metadata {
namespace {

constexpr char kTrashName[] = "trash/";

std::string GetTreeName(const PathComponents& components) {
  return absl::StrCat("tree", JoinPath(components), "/");
}

// `path` ends with "/".
std::string GetTrashName(TeamId team_id, const std::string& path) {
  return absl::StrCat(kTrashName, team_id, path);
}

std::string GetTrashName(const Inode& entry) {
  return GetTrashName(entry.GetDetachment()->team_id, entry.GetDetachment()->path + "/");
}

std::string GetGrantName(TeamId owner_id, TeamId grantee_id) {
  return absl::StrCat("grant/", owner_id, "/", grantee_id, "/");
}

std::string GetTeamKeysName(TeamId team_id) { return absl::StrCat("key/", team_id, "/"); }

std::string GetKeyName(TeamId team_id, uint64_t key_id) {
  return absl::StrCat(GetTeamKeysName(team_id), key_id, "/");
}

// Returns the slots from the regular file `file_id` up to the top of its tree, or none.
std::vector<InodeSlot> ListAncestry(const Tables& tables, FileId file_id) {
  const std::optional<InodeSlot> slot = FindLiveInode(tables, file_id);
  if (!slot || tables.inodes[*slot].IsDirectory()) return {};
  std::vector<InodeSlot> slots = {*slot};
  while (tables.inodes[slots.back()].parent != kRootSlot) {
    slots.push_back(tables.inodes[slots.back()].parent);
  }
  return slots;
}

class ChangeBuilder {
 public:
  ChangeBuilder(const Tables& tables, TeamId caller) : tables_(tables), caller_(caller) {}

  ReadScopeChange BuildChange(const proto::MutationRequest& mutation) && {
    if (mutation.has_remove()) AddRemoval(mutation.remove());
    if (mutation.has_rename()) AddRename(mutation.rename());
    if (mutation.has_undelete()) AddUndeletion(mutation.undelete());
    if (mutation.has_purge_trash())
      change_.ending_team_id = AddTrash(mutation.purge_trash().path());
    if (const proto::PublishOptions* target = FindOverwrittenTarget(mutation)) {
      AddPath(target->path(), /*is_recursive=*/false);
    }
    AddAccessChange(mutation);
    return std::move(change_);
  }

  static const proto::PublishOptions* FindOverwrittenTarget(
      const proto::MutationRequest& mutation) {
    for (const proto::PublishOptions* target :
         {&mutation.commit().create(), &mutation.publish_staging_file().target(),
          &mutation.concatenate().target()}) {
      if (target->overwrite()) return target;
    }
    return nullptr;
  }

 private:
  // AddPath() and AddTrash() return the owner of what they have added.
  std::optional<TeamId> AddPath(const std::string& path, bool is_recursive) {
    const auto resolved = ResolvePath(tables_, caller_, path, proto::ACCESS_LEVEL_WRITE);
    if (!resolved.ok()) return std::nullopt;
    ReadScope scope = {.name = GetTreeName(resolved->components)};
    if (!resolved->components.empty()) scope.team_id = resolved->team_id;
    if (resolved->IsPresent()) {
      const Inode& inode = tables_.inodes[resolved->slot];
      if (!inode.IsDirectory()) scope.file_id = tables_.inodes.GetFileId(resolved->slot);
      scope.has_many_files = is_recursive && inode.IsDirectory();
    }
    change_.scopes.push_back(std::move(scope));
    return resolved->team_id;
  }

  std::optional<TeamId> AddTrash(const std::string& path) {
    const auto ranges = ResolveTrashRanges(tables_, caller_, path, proto::ACCESS_LEVEL_WRITE);
    if (!ranges.ok()) return std::nullopt;
    for (const TrashRange& range : *ranges) {
      if (range.is_whole_trash) {
        AddName(kTrashName, std::nullopt);
      } else {
        AddName(GetTrashName(range.start.team_id, range.start.path), range.start.team_id);
      }
    }
    return ranges->back().start.team_id;
  }

  void AddName(std::string name, std::optional<TeamId> team_id) {
    change_.scopes.push_back({.name = std::move(name), .has_many_files = true, .team_id = team_id});
  }

  void AddRemoval(const proto::Remove& removal) {
    if (!removal.recursive() && removal.expected_kind() == proto::Remove::KIND_DIRECTORY) return;
    const std::optional<TeamId> owner_id = AddPath(removal.path(), removal.recursive());
    if (removal.purge()) change_.ending_team_id = owner_id;
  }

  void AddRename(const proto::Rename& rename) {
    const auto destination =
        ResolvePath(tables_, caller_, rename.destination(), proto::ACCESS_LEVEL_WRITE);
    if (!destination.ok()) return;
    const std::optional<TeamId> owner_id = AddPath(rename.source(), /*is_recursive=*/true);
    if (rename.overwrite()) AddPath(rename.destination(), /*is_recursive=*/false);
    if (owner_id != destination->team_id) change_.ending_team_id = owner_id;
  }

  void AddUndeletion(const proto::Undelete& undeletion) {
    std::optional<TeamId> owner_id;
    if (undeletion.trash_id() == 0) {
      owner_id = AddTrash(undeletion.path());
    } else if (const auto slot = tables_.inodes.FindInode(undeletion.trash_id())) {
      const Inode* top = &tables_.inodes[*slot];
      while (top->parent != kRootSlot) top = &tables_.inodes[top->parent];
      const Inode& entry = *top;
      if (entry.state != InodeState::kTrashed ||
          !tables_.teams.HasAccess(caller_, entry.GetDetachment()->team_id,
                                   proto::ACCESS_LEVEL_WRITE)) {
        return;
      }
      AddName(GetTrashName(entry), entry.GetDetachment()->team_id);
      owner_id = entry.GetDetachment()->team_id;
    }
    const auto destination =
        ResolvePath(tables_, caller_, undeletion.destination(), proto::ACCESS_LEVEL_WRITE);
    if (destination.ok() && owner_id != destination->team_id) change_.ending_team_id = owner_id;
  }

  void AddAccessChange(const proto::MutationRequest& mutation) {
    const auto add_team = [&](const std::string& team, const auto& get_name) {
      const absl::StatusOr<TeamId> team_id = tables_.teams.FindAdministeredTeam(caller_, team);
      if (!team_id.ok()) return;
      AddName(get_name(*team_id), *team_id);
      change_.ending_team_id = *team_id;
    };
    if (mutation.has_set_grant() && mutation.set_grant().level() == proto::ACCESS_LEVEL_NONE) {
      const std::optional<TeamId> grantee_id =
          tables_.teams.FindTeam(mutation.set_grant().grantee());
      if (!grantee_id) return;
      add_team(mutation.set_grant().team(),
               [&](TeamId team_id) { return GetGrantName(team_id, *grantee_id); });
    } else if (mutation.has_revoke_access_key()) {
      add_team(mutation.revoke_access_key().team(), [&](TeamId team_id) {
        return GetKeyName(team_id, mutation.revoke_access_key().key_id());
      });
    } else if (mutation.has_remove_team() && caller_ == kAdministratorTeamId) {
      add_team(mutation.remove_team().name(), GetTeamKeysName);
    }
  }

  const Tables& tables_;
  const TeamId caller_;
  ReadScopeChange change_;
};

}  // namespace

ReadScopeChange FindReadScopeChange(const Tables& tables, TeamId caller,
                                    const proto::MutationRequest& mutation) {
  return ChangeBuilder(tables, caller).BuildChange(mutation);
}

bool IsMove(const proto::MutationRequest& mutation) {
  return (mutation.has_remove() && !mutation.remove().purge()) || mutation.has_rename() ||
         mutation.has_undelete() || ChangeBuilder::FindOverwrittenTarget(mutation) != nullptr;
}

std::vector<std::string> ListReadRightNames(const Tables& tables, const Principal& holder,
                                            FileId file_id) {
  const std::vector<InodeSlot> slots = ListAncestry(tables, file_id);
  if (slots.empty()) return {};
  std::vector<std::string> names = {
      GetKeyName(holder.team_id, holder.key_id),
      GetGrantName(tables.inodes.LocateInode(slots.back()).team_id, holder.team_id)};
  const Inode& top = tables.inodes[slots.back()];
  if (top.state == InodeState::kTrashed) names.push_back(GetTrashName(top));
  if (top.state == InodeState::kLinked) {
    PathComponents components;
    for (const InodeSlot slot : slots) components.push_back(tables.inodes[slot].GetName());
    std::ranges::reverse(components);
    names.push_back(GetTreeName(components));
  }
  return names;
}

bool MayExpire(const Tables& tables, FileId file_id, int64_t deletion_unix_ms) {
  const std::vector<InodeSlot> slots = ListAncestry(tables, file_id);
  if (slots.empty()) return false;
  const Inode& top = tables.inodes[slots.back()];
  return top.state == InodeState::kStaged ||
         (top.state == InodeState::kTrashed &&
          top.GetDetachment()->time_unix_ms <= deletion_unix_ms);
}

}  // namespace rackfs::metadata
