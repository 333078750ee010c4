#pragma once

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

}  // namespace rackfs
