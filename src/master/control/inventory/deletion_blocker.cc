#include "master/control/inventory/deletion_blocker.h"

#include <cstdlib>

namespace rackfs {

DeletionBlockerText DescribeBlocker(DeletionBlocker blocker) {
  switch (blocker) {
    case DeletionBlocker::kInUse:
      return {"in_use", "for a file"};
    case DeletionBlocker::kBackup:
      return {"backup", "for a backup of the masters, until the next one"};
    case DeletionBlocker::kLaggingMaster:
      return {"lagging_master", "until every master has caught up or is replaced"};
    case DeletionBlocker::kRestoreState:
      return {"restore_state", "while the masters are frozen or unconfirmed"};
    case DeletionBlocker::kPolicy:
      return {"policy", "while the background policy pauses deletion"};
    case DeletionBlocker::kUnreachableDisk:
      return {"unreachable_disk", "on unreachable disks"};
    case DeletionBlocker::kDelay:
      return {"delay", "for gc.deletion_delay"};
    case DeletionBlocker::kOtherBackup:
      return {"other_backup", "for a backup from before the restore, until a new one"};
    case DeletionBlocker::kMissingRedundancy:
      return {"missing_redundancy", "until repair has restored the redundancy"};
    case DeletionBlocker::kVerification:
      return {"verification", "until the other replicas have been verified"};
  }
  std::abort();
}

}  // namespace rackfs
