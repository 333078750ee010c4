#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/chunk_generation.h"
#include "common/constants.h"
#include "common/copy_on_write.h"
#include "common/identifiers.h"
#include "metadata/cluster/server_table.h"

namespace rackfs {

// A chunk id is slot (32 bits), epoch (8 bits), generation (24 bits). The slot indexes the table
// and is reused under a higher generation or epoch, so ids sort by slot and never repeat.
using ChunkSlot = uint32_t;

inline ChunkSlot GetChunkSlot(ChunkId chunk_id) { return static_cast<ChunkSlot>(chunk_id >> 32); }

inline constexpr uint32_t kMaxEpoch = 255;

// The owner of the parity and vacant members of stripes, for which no team is charged.
inline constexpr TeamId kStripeOwner = UINT32_MAX;

// Marks an unused entry of ChunkRecord::first_replicas.
inline constexpr DiskIndex kUnusedDiskIndex = (1 << 24) - 1;

enum class ReplicaState : uint8_t { kGood, kDamaged, kMissing };

struct Replica {
  DiskIndex disk_index : 24 = 0;
  ReplicaState state : 8 = ReplicaState::kGood;
};

using ReplicaList = absl::InlinedVector<Replica, kReplicaCount + 1>;
using DiskList = absl::InlinedVector<DiskIndex, kReplicaCount + 1>;

struct ChunkRecord {
  // The total length of the extents that refer to the chunk, which serves as its reference count.
  uint64_t referenced_bytes : 63 = 0;
  // The copy count is one instead of three, because a committed cold stripe protects the chunk.
  bool is_single_copy : 1 = false;
  // The low 32 bits of the id of the latest chunk in this slot.
  uint32_t tag = 0;
  uint32_t crc32c = 0;
  uint32_t length : 31 = 0;
  bool is_sealed : 1 = false;
  // A chunk lists at least as many replicas as its copy count, except after RestoreCopies. Unused
  // entries come last. In a free slot all three have disk index zero.
  std::array<Replica, kReplicaCount> first_replicas = {};

  bool IsFree() const { return first_replicas[0].disk_index == first_replicas[1].disk_index; }
  size_t GetCopyCount() const { return is_single_copy ? 1 : kReplicaCount; }
};
static_assert(sizeof(ChunkRecord) == 32);

// The replicas that the table lists on one disk. Derived from the chunk records.
struct DiskInventory {
  absl::btree_set<ChunkSlot> slots;
  // The subsets whose replica is damaged or missing, and whose chunk is open.
  absl::btree_set<ChunkSlot> bad_slots;
  absl::btree_set<ChunkSlot> open_slots;
  // Over the sealed chunks whose replica is not missing: the XOR of HashReplica(), and the bytes.
  uint64_t digest = 0;
  uint64_t sealed_bytes = 0;
};

// The chunks that one team has allocated, and the space in them that the size of no file accounts
// for.
struct ChunkOverhead {
  bool operator==(const ChunkOverhead&) const = default;

  int64_t chunk_count = 0;
  int64_t open_chunk_count = 0;
  // Committed bytes that exceed the referenced bytes of their chunk.
  int64_t unreferenced_bytes = 0;
  // The length of the referenced chunks that have one copy.
  int64_t single_copy_bytes = 0;
};

// The length, checksum, reference count and replica locations of every chunk, with an index by
// disk. It enforces no policy; ClusterState does.
class ChunkTable {
 public:
  using Records = CopyOnWriteArray<ChunkRecord, 1024>;
  // For each slot, the team that allocated its chunk, or kStripeOwner.
  using Owners = CopyOnWriteArray<TeamId, 32768>;
  // The fourth and later replicas, sharded by slot.
  using ExtraReplicaShard = absl::btree_map<ChunkSlot, absl::InlinedVector<Replica, 2>>;
  using ExtraReplicas = CopyOnWritePages<ExtraReplicaShard>;

  uint64_t GetChunkCount() const { return records_.GetSize() - unused_slot_count_; }

  // Returns null if the chunk does not exist. Any change of the table invalidates the pointer.
  const ChunkRecord* FindChunk(ChunkId chunk_id) const;

  // Lets the cache misses of a scan over one disk overlap. `slot` may be out of range.
  void PrefetchRecord(ChunkSlot slot) const {
    if (slot < records_.GetSize()) __builtin_prefetch(&records_[slot]);
  }

  const Records& GetRecords() const { return records_; }

  bool IsSlotUsed(ChunkSlot slot) const {
    return slot < records_.GetSize() && !records_[slot].IsFree();
  }

  // `slot` must hold a chunk.
  ChunkId GetChunkId(ChunkSlot slot) const { return ChunkId{slot} << 32 | records_[slot].tag; }

  // In chain order for an original placement. The chunk must exist.
  ReplicaList GetReplicas(ChunkId chunk_id) const;
  std::optional<ReplicaState> FindReplica(ChunkId chunk_id, DiskIndex disk_index) const;

  const DiskInventory& GetInventory(DiskIndex disk_index) const;

  // The chunk must exist.
  TeamId GetOwner(ChunkId chunk_id) const { return owners_[GetChunkSlot(chunk_id)]; }
  ChunkOverhead GetOverhead(TeamId team_id) const;
  // The sum over all teams, which excludes kStripeOwner.
  int64_t CountUnreferencedBytes() const;

  // The chunks that list more than three replicas. Each has an entry in one shard.
  const ExtraReplicas& GetExtraReplicas() const { return extra_replicas_; }

  // The other chunks whose replica count differs from their copy count.
  const absl::btree_set<ChunkSlot>& GetIrregularSlots() const { return irregular_slots_; }

  // True if the table has issued `chunk_id` in `epoch`, whether or not the chunk still exists.
  bool WasIssued(ChunkId chunk_id, uint32_t epoch) const;

  // Creates an open, empty chunk on one or three distinct disks, which is its copy count. With a
  // `seed`, its id is cluster-specific.
  ChunkId CreateChunk(std::span<const DiskIndex> disks, uint32_t epoch, TeamId owner,
                      std::optional<uint64_t> seed);
  void RemoveChunk(ChunkId chunk_id);
  void SetCommittedPrefix(ChunkId chunk_id, uint32_t length, uint32_t crc32c);
  void SealChunk(ChunkId chunk_id);
  void SetOwner(ChunkId chunk_id, TeamId owner);
  // Changes only the copy count.
  void SetSingleCopy(ChunkId chunk_id, bool is_single_copy);

  // Adds `byte_delta` to the referenced bytes and returns the new value.
  uint64_t ChangeReferencedBytes(ChunkId chunk_id, int64_t byte_delta);

  // `replicas` must name distinct disks, and must not be empty.
  void SetReplicas(ChunkId chunk_id, const ReplicaList& replicas);

  Records::Capture CaptureRecords() { return records_.CaptureElements(); }
  Owners::Capture CaptureOwners() { return owners_.CaptureElements(); }
  ExtraReplicas::Capture CaptureExtraReplicas() { return extra_replicas_.CapturePages(); }

  // To load a snapshot, append every slot and every owner, set the fourth and later replicas, and
  // then call BuildInventories(), which uses all cores for a large table.
  void LoadRecord(const ChunkRecord& record);
  void LoadOwner(TeamId owner);
  size_t GetOwnerCount() const { return owners_.GetSize(); }
  void SetExtraReplicas(ChunkSlot slot, std::span<const Replica> replicas);
  void BuildInventories(size_t disk_count);

 private:
  static constexpr size_t kExtraReplicaShardCount = 256;

  // What an inventory needs to know of one replica.
  struct IndexEntry {
    ChunkId chunk_id;
    uint32_t length : 31;
    bool is_sealed : 1;
    Replica replica;
  };

  void ReleaseSlot(ChunkSlot slot);
  void UpdateIrregularSlots(ChunkSlot slot);

  // Updates the overhead of the owner of `slot`, whose record has changed from `old_record`.
  void ChargeOwner(ChunkSlot slot, const ChunkRecord& old_record);

  template <typename Visitor>
  void VisitIndexEntries(ChunkSlot slot, Visitor visitor) const;
  void IndexReplica(const IndexEntry& entry, bool is_addition);

  // Adds the replicas of a chunk to the inventories of their disks, or removes them.
  void IndexReplicas(ChunkSlot slot, bool is_addition);

  Records records_;
  Owners owners_;
  absl::flat_hash_map<TeamId, ChunkOverhead> overheads_;
  ExtraReplicas extra_replicas_{kExtraReplicaShardCount};
  std::vector<DiskInventory> inventories_;
  // Excludes slots whose generation is exhausted.
  absl::btree_set<ChunkSlot> reusable_slots_;
  absl::btree_set<ChunkSlot> irregular_slots_;
  uint64_t unused_slot_count_ = 0;
};

}  // namespace rackfs
