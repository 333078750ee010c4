#pragma once

#include "cli/command.h"

// Each function adds one group of commands to the root command.

namespace rackfs {

// put, get, cat
void AddTransferCommands(Command& root);
// append, write, truncate, concat
void AddContentCommands(Command& root);
// ls, stat, du
void AddListingCommands(Command& root);
// mkdir, mv, snapshot, attributes, lock
void AddNamespaceCommands(Command& root);
void AddStorageClassCommand(Command& root);
// rm, undelete, trash
void AddTrashCommands(Command& root);
// uploads list, abort
void AddUploadCommands(Command& root);
// diff, checksum, locate
void AddInspectionCommands(Command& root);
void AddDiffCommand(Command& root);
void AddSyncCommand(Command& root);
void AddChecksumCommand(Command& root);
void AddFsckCommand(Command& root);
void AddAuditCommand(Command& root);
void AddStatusCommand(Command& root);
void AddWaitHealthyCommand(Command& root);
// drain, maintenance, background, remove-server, add-master, replace-master, accept-restore
void AddAdministrationCommands(Command& root);
void AddTeamCommands(Command& root);
void AddMountCommand(Command& root);
void AddS3Command(Command& root);
// cluster up, ps, down
void AddClusterCommands(Command& root);
void AddInitCommand(Command& root);
// cluster-key add, activate, retire
void AddClusterKeyCommands(Command& root);
// master, chunkserver, format, settings
void AddServerCommands(Command& root);
void AddSettingsCommands(Command& root);
// master-state backup, restore, inspect, recover
void AddMasterStateCommands(Command& root);

}  // namespace rackfs
