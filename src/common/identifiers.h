#pragma once

#include <cstdint>

namespace rackfs {

// Never reused. Zero is not a chunk: an extent with chunk id zero is a hole.
using ChunkId = uint64_t;

// Drawn at random when a disk is formatted, so an emptied disk is a new disk.
using DiskId = uint64_t;

// Never reused. Survives renames and deletion to the trash.
using FileId = uint64_t;

using SessionId = uint64_t;
using TeamId = uint32_t;

// Position in the Paxos log. The first entry has index 1.
using LogIndex = uint64_t;

inline constexpr TeamId kAdministratorTeamId = 0;

// Set in the id of a read-only access key, which therefore stays recognizable after its revocation.
// Sequence numbers never reach this bit, and the id remains exact as a JSON number.
inline constexpr uint64_t kReadOnlyKeyFlag = uint64_t{1} << 52;
constexpr bool IsReadOnlyKey(uint64_t key_id) { return (key_id & kReadOnlyKeyFlag) != 0; }

}  // namespace rackfs
