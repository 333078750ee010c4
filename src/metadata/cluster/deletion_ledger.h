#pragma once

#include <cstdint>

#include <absl/container/btree_map.h>

#include "common/identifiers.h"

namespace rackfs {

// The bytes of removed chunks whose replicas await deletion, by the team that allocated them. A
// snapshot yields it only roughly, and only from feature level 3 on. It therefore differs between
// masters, and no result of a command may depend on it.
class DeletionLedger {
 public:
  void AddChunk(ChunkId chunk_id, TeamId owner, uint32_t length) {
    if (chunks_.try_emplace(chunk_id, owner, length).second) team_bytes_[owner] += length;
  }

  // Called for the first deletion that ends, because that of a dead disk may never end. Ignores an
  // unknown chunk.
  void RemoveChunk(ChunkId chunk_id) {
    const auto chunk = chunks_.find(chunk_id);
    if (chunk == chunks_.end()) return;
    team_bytes_[chunk->second.owner] -= chunk->second.length;
    chunks_.erase(chunk);
  }

  int64_t GetTeamBytes(TeamId team_id) const {
    const auto team = team_bytes_.find(team_id);
    return team == team_bytes_.end() ? 0 : team->second;
  }

 private:
  struct Chunk {
    TeamId owner = 0;
    uint32_t length = 0;
  };

  absl::btree_map<ChunkId, Chunk> chunks_;
  absl::btree_map<TeamId, int64_t> team_bytes_;
};

}  // namespace rackfs
