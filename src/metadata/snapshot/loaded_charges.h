#pragma once

#include "metadata/tables.h"

namespace rackfs::metadata {

// Derives the memory totals of the directories and teams of a state that has just been loaded, and
// whose links are valid. The administrator is charged for what has been purged.
void ChargeLoadedInodes(Tables& tables);

}  // namespace rackfs::metadata
