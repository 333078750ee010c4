#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "common/constants.h"

// These values decide the results of logged commands, so all masters must agree on them.
namespace rackfs::metadata {

// The length of each list in one request: extents, chunks, sources or file ids.
inline constexpr int kMaxRequestItems = 10'000;

inline constexpr size_t kMaxSegmentExtents = 128;
inline constexpr size_t kMaxFileSegments = 131'072;
// The extents that one command of a concatenation may copy; it shares the other ones by segment.
inline constexpr size_t kMaxCopiedExtents = 100'000;
// Each source, and the result of the previous step, contributes at most two segments to that.
inline constexpr size_t kMaxStepSourceCount = kMaxCopiedExtents / (2 * kMaxSegmentExtents) - 1;

inline constexpr size_t kMaxAttributeCount = 256;
inline constexpr size_t kMaxStagingKeyBytes = 2 * kMaxPathBytes;

// Files and directories in the namespace, the trash and staging together. The other half of the
// 32-bit slots remains for purged entries. The memory budget is the limit of a smaller master.
inline constexpr int64_t kMaxEntryCount = 2'000'000'000;
inline constexpr int64_t kMaxLevel3EntryCount = 200'000'000;
inline constexpr int64_t kMaxTeamBytes = int64_t{1} << 61;

inline constexpr size_t kMaxTeamCount = 100'000;
inline constexpr size_t kMaxTeamNameBytes = 63;
inline constexpr size_t kMaxTeamKeys = 64;
inline constexpr size_t kMaxTeamSessions = 65'536;

inline constexpr uint64_t kMaxPendingSequences = 4096;
inline constexpr size_t kMaxSessionResultBytes = 8 * kMiB;
inline constexpr size_t kMaxSessionStagingFiles = 10'000;

inline constexpr size_t kMaxPendingSnapshots = 16;
inline constexpr size_t kMaxPurgedEntries = 1000;

inline constexpr int kMaxPageEntries = 1000;
inline constexpr size_t kMaxPageBytes = 2 * kMiB;
inline constexpr int kMaxLookupExtents = 1024;

// Budgets of deferred work for one command. An inode or an extent costs one unit.
inline constexpr int64_t kChunkRemovalCost = 2;
inline constexpr int64_t kCopyBudget = 1024;
inline constexpr int64_t kReleaseBudget = 512;
inline constexpr int64_t kExpiryBudget = 256;
inline constexpr int64_t kInlineReleaseBudget = 256;

inline constexpr std::chrono::milliseconds kRetryDelay{50};

}  // namespace rackfs::metadata
