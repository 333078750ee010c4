#include <unistd.h>

#include <filesystem>
#include <functional>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/exit_status.h"
#include "cli/node/node_setup.h"
#include "cli/output.h"
#include "client/transfer/local_file.h"
#include "common/identifiers.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

const std::map<std::string, AccessLevel> kAccessLevels = {
    {"none", AccessLevel::kNone}, {"read", AccessLevel::kRead}, {"write", AccessLevel::kWrite}};

using KeyCreator = std::function<absl::StatusOr<AccessKey>(Client&, const std::string& team)>;

// Runs before the key is created, so that a mistyped path does not lose the secret.
absl::Status ValidateKeyDestination(const std::string& path) {
  if (fs::exists(path) && !(fs::is_regular_file(path) && fs::is_empty(path))) {
    return absl::AlreadyExistsError(path + " already exists; choose another --client-config");
  }
  if (access(fs::absolute(path).parent_path().c_str(), W_OK) != 0) {
    return MakeLocalError("cannot create", path);
  }
  return absl::OkStatus();
}

// Makes `command` call `create_key` and write a client configuration with the new key.
void SetKeyCreationAction(Command& command, const KeyCreator& create_key) {
  const auto& team = command.AddArgument("NAME", "Team");
  const auto& path = command.AddOption(
      "--client-config", "FILE", "New file for the key (mode 0600), or - for standard output");
  command.RequireOption("--client-config");
  const auto write_key = [&, create_key](ClientConfig config) -> absl::Status {
    if (*path != "-") RETURN_IF_ERROR(ValidateKeyDestination(*path));
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
    ASSIGN_OR_RETURN(const AccessKey key, create_key(*client, team));
    config.access_key = key.access_key;
    config.secret_key = key.secret_key;
    const std::string text = FormatClientConfig(config);
    if (*path == "-") return WriteAllBytes(STDOUT_FILENO, text, "standard output");
    RETURN_IF_ERROR(AddHint(ReplaceLocalFile(*path, text, kPrivateFileMode),
                            "`rackfs team key create` issues another key"));
    PrintLine(absl::StrFormat("Wrote key %d of team %s to %s", key.key_id, team, *path));
    return absl::OkStatus();
  };
  SetClientConfigAction(command, write_key, LoadClientOrMasterConfig);
}

std::map<std::string, std::string> FormatGrants(const TeamInfo& team) {
  std::map<std::string, std::string> grants;
  for (const auto& [grantee, granted_level] : team.grants) {
    for (const auto& [name, level] : kAccessLevels) {
      if (level == granted_level) grants[grantee] = name;
    }
  }
  return grants;
}

Json ConvertKeyIdsToJson(const std::vector<uint64_t>& key_ids) {
  Json array = Json::array();
  for (const uint64_t key_id : key_ids) array.push_back(ConvertToExactJson(key_id));
  return array;
}

void PrintTeamsAsJson(const std::vector<TeamInfo>& teams) {
  JsonArrayPrinter printer;
  for (const TeamInfo& team : teams) {
    printer.PrintElement({{"name", team.name},
                          {"used_bytes", team.used_bytes},
                          {"max_bytes", team.max_bytes},
                          {"used_files", team.used_files},
                          {"max_files", team.max_files},
                          {"trash_bytes", team.trash_bytes},
                          {"trash_files", team.trash_files},
                          {"unreferenced_bytes", team.unreferenced_bytes},
                          {"cold_bytes", team.cold_bytes},
                          {"key_ids", ConvertKeyIdsToJson(team.key_ids)},
                          {"read_only_key_ids", ConvertKeyIdsToJson(team.read_only_key_ids)},
                          {"grants", FormatGrants(team)}});
  }
  printer.FinishArray();
}

void AppendKeyId(std::string* output, uint64_t key_id) {
  absl::StrAppend(output, key_id, IsReadOnlyKey(key_id) ? ":read" : "");
}

void PrintTeams(const std::vector<TeamInfo>& teams) {
  std::vector<std::vector<std::string>> rows = {{"NAME", "SIZE", "MAX SIZE", "FILES", "MAX FILES",
                                                 "TRASH SIZE", "TRASH FILES", "COLD SIZE", "KEYS",
                                                 "GRANTS"}};
  for (const TeamInfo& team : teams) {
    rows.push_back({team.name, FormatSize(team.used_bytes),
                    team.max_bytes == 0 ? "-" : FormatSize(team.max_bytes),
                    absl::StrCat(team.used_files),
                    team.max_files == 0 ? "-" : absl::StrCat(team.max_files),
                    FormatSize(team.trash_bytes), absl::StrCat(team.trash_files),
                    FormatSize(team.cold_bytes), absl::StrJoin(team.key_ids, ",", AppendKeyId),
                    absl::StrJoin(FormatGrants(team), ",", absl::PairFormatter(":"))});
  }
  PrintTable(rows);
}

void AddRemoveCommand(Command& parent) {
  Command& command =
      parent.AddCommand("remove", "Remove a team that has no files, trash or uploads");
  const auto& team = command.AddArgument("NAME", "Team");
  SetClientAction(command, [&](Client& client) { return client.RemoveTeam(team).Get(); });
}

void AddListCommand(Command& parent) {
  Command& command = parent.AddCommand("list", "Show usage, quotas, keys and grants");
  const auto& team = command.AddArgument("NAME", "Team (default: all)", "");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<TeamInfo> teams, client.ListTeams(team).Get());
    is_json ? PrintTeamsAsJson(teams) : PrintTeams(teams);
    return absl::OkStatus();
  });
}

void AddQuotaCommand(Command& parent) {
  Command& command = parent.AddCommand("quota", "Limit the bytes or files of a team");
  const auto& team = command.AddArgument("NAME", "Team");
  const auto& max_bytes = command.AddSizeOption("--bytes", "Maximum total size; 0 is unlimited");
  const auto& max_files = command.AddCountOption("--files", "Maximum file count; 0 is unlimited");
  SetClientAction(command, [&](Client& client) {
    if (!max_bytes && !max_files) {
      return absl::InvalidArgumentError(
          "expected --bytes or --files; `rackfs team list` shows the quotas");
    }
    return client.SetQuota(team, {max_bytes, max_files}).Get();
  });
}

void AddGrantCommand(Command& parent) {
  Command& command = parent.AddCommand("grant", "Set another team's access to a team's directory");
  const auto& team = command.AddArgument("NAME", "Team that owns the directory");
  const auto& grantee = command.AddArgument("GRANTEE", "Team that gets the access");
  const auto& level = command.AddArgument("LEVEL", "read, write or none");
  SetClientAction(command, [&](Client& client) {
    if (!kAccessLevels.contains(level)) {
      return absl::InvalidArgumentError(
          absl::StrCat("LEVEL: expected read, write or none, got \"", level, "\""));
    }
    return client.SetGrant(team, grantee, kAccessLevels.at(level)).Get();
  });
}

void AddKeyListCommand(Command& parent) {
  Command& command = parent.AddCommand("list", "Show the keys of a team and their restrictions");
  const auto& team = command.AddArgument("NAME", "Team");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    if (team.empty()) return absl::InvalidArgumentError("NAME must not be empty");
    ASSIGN_OR_RETURN(const std::vector<TeamInfo> teams, client.ListTeams(team).Get());
    Json keys = Json::array();
    std::vector<std::vector<std::string>> rows = {{"ID", "ACCESS", "PATH", "EXPIRES", "LABEL"}};
    for (const auto& [key_id, options, expiry_time_unix_ms] : teams.front().keys) {
      const char* write_access = options.forbids_purge ? "no-purge" : "write";
      const char* access = options.is_read_only ? "read" : write_access;
      const std::string expiry =
          expiry_time_unix_ms == 0 ? "" : FormatUnixTime(expiry_time_unix_ms);
      keys.push_back({{"id", ConvertToExactJson(key_id)},
                      {"access", access},
                      {"path", options.path.empty() ? Json() : Json(options.path)},
                      {"expires", expiry.empty() ? Json() : Json(expiry)},
                      {"label", options.label}});
      rows.push_back({absl::StrCat(key_id), access, options.path.empty() ? "-" : options.path,
                      expiry.empty() ? "-" : expiry, options.label});
    }
    is_json ? PrintJson(keys) : PrintTable(rows);
    return absl::OkStatus();
  });
}

void AddKeyCommands(Command& parent) {
  Command& key = parent.AddCommand("key", "Create, list or revoke access keys");
  Command& create = key.AddCommand("create", "Create another key of a team, or of \"admin\"");
  const auto& is_read_only = create.AddFlag("--read-only", "The key cannot change anything");
  const auto& forbids_purge =
      create.AddFlag("--no-purge", "What the key deletes or changes stays in the trash");
  const auto& path =
      create.AddOption("--path", "PATH", "The key has access only to this directory");
  const auto& lifetime = create.AddDurationOption("--expires", "Revoke the key after this time");
  const auto& label = create.AddOption("--label", "TEXT", "Shown by `rackfs team key list`");
  SetKeyCreationAction(
      create, [&](Client& client, const std::string& team) -> absl::StatusOr<AccessKey> {
        if (!forbids_purge && !path && !lifetime && !label) {
          return (is_read_only ? client.CreateReadOnlyKey(team) : client.CreateAccessKey(team))
              .Get();
        }
        // Either would give the key no such restriction.
        if (path == "" || (lifetime && *lifetime < 1ms)) {
          return absl::InvalidArgumentError(
              "--path must not be empty, and --expires must be positive");
        }
        return client
            .CreateKeyWithOptions(
                team, {is_read_only, forbids_purge, path.value_or(""),
                       std::chrono::ceil<std::chrono::milliseconds>(lifetime.value_or(0s)),
                       label.value_or("")})
            .Get();
      });
  AddKeyListCommand(key);

  Command& command = key.AddCommand("revoke", "Revoke a key");
  const auto& team = command.AddArgument("NAME", "Team");
  const auto& key_id = command.AddCountOption("--id", "Key, as `rackfs team list` shows it");
  command.RequireOption("--id");
  SetClientAction(command,
                  [&](Client& client) { return client.RevokeAccessKey(team, *key_id).Get(); });
}

}  // namespace

void AddTeamCommands(Command& root) {
  Command& team = root.AddCommand("team", "Manage teams, quotas, grants and keys");
  SetKeyCreationAction(
      team.AddCommand("add", "Create a team, its directory /NAME and its first key"),
      [](Client& client, const std::string& name) { return client.CreateTeam(name).Get(); });
  AddRemoveCommand(team);
  AddListCommand(team);
  AddQuotaCommand(team);
  AddGrantCommand(team);
  AddKeyCommands(team);
}

}  // namespace rackfs
