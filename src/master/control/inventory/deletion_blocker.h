#pragma once

#include <cstdint>

namespace rackfs {

// The reasons for which a replica is kept, in the order in which DeletionChecker tests them.
enum class DeletionBlocker : uint8_t {
  // The log has scheduled no deletion.
  kInUse,
  kBackup,
  kLaggingMaster,
  // The deletion cannot be sent yet.
  kRestoreState,
  kPolicy,
  kUnreachableDisk,
  kDelay,
  // The bytes may still be needed.
  kOtherBackup,
  kMissingRedundancy,
  kVerification,
};

// See ClusterStatus.BlockedDeletions.
struct DeletionBlockerText {
  const char* reason;
  const char* description;
};

DeletionBlockerText DescribeBlocker(DeletionBlocker blocker);

}  // namespace rackfs
