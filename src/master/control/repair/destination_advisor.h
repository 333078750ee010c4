#pragma once

#include <optional>
#include <span>
#include <utility>

#include "master/control/repair/chunk_assessment.h"
#include "metadata/cluster/chunk_table.h"

namespace rackfs {

// Restricts the destinations of single chunks, beyond the request that they share with others.
class DestinationAdvisor {
 public:
  virtual ~DestinationAdvisor() = default;

  // Returns those of `candidates` that should not receive a copy of the chunk beside `kept_disks`.
  // They are never all.
  virtual DiskList FindConflicts(ChunkId chunk_id, const DiskList& kept_disks,
                                 const DiskList& candidates) const = 0;

  // Reports a copy that is about to start, which can change the conflicts of other chunks.
  virtual void RecordCopy(ChunkId chunk_id, DiskIndex destination) = 0;
};

// Chooses the disk of a chunk with the copy count one, which its cold stripe restricts, and the
// replicas that any member of a stripe keeps.
class SingleCopyAdvisor {
 public:
  virtual ~SingleCopyAdvisor() = default;

  // Returns a writable disk other than `avoided_disk` for a copy from `source`, which counts for
  // the other members of the stripe from now on.
  virtual std::optional<DiskIndex> ReserveDestination(ChunkId chunk_id, DiskIndex source,
                                                      std::optional<DiskIndex> avoided_disk) = 0;

  // The chunk is no longer to be copied. Ignores one without a reserved or recorded destination.
  virtual void ReleaseDestination(ChunkId chunk_id) = 0;

  // True if the chunk would exceed the limits of a current or retired stripe further
  // on `destination`.
  virtual bool WeakensSpread(ChunkId chunk_id, DiskIndex source, DiskIndex destination) const = 0;

  // For a chunk that no disk suits, returns the move of another member of its current stripe away
  // from a position that the chunk's retired stripes allow. Reserves the destination of that move.
  virtual std::optional<std::pair<ChunkId, ReplicaMove>> PlanDisplacement(ChunkId chunk_id) = 0;

  // Moves the replica that gives the stripe its best spread to the front.
  virtual void SortReplicas(ChunkId chunk_id, ReplicaList& replicas) const = 0;

  // ChunkCopies::choose_kept_disks for a chunk with several copies. With `ends_move`, the first
  // choice is the result of a move.
  virtual DiskList ChooseKeptDisks(ChunkId chunk_id, bool ends_move,
                                   std::span<const DiskList> choices) const = 0;

  // Reports a trim that is about to be proposed. Until the chunk changes, only `kept_disks` count
  // for the other members of its stripes.
  virtual void RecordTrim(ChunkId chunk_id, const DiskList& kept_disks) = 0;
};

}  // namespace rackfs
