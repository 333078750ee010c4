#pragma once

#include <cstdint>

#include "master/command_log.h"
#include "master/control/liveness/liveness.h"
#include "master/master_options.h"
#include "metadata/metadata_state.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"
#include "runtime/disk.h"

namespace rackfs {

// Completes the state machine's answers with what it cannot know: addresses, liveness, free space
// and signed tokens. Works on every master.
//
// Thread ownership: belongs to `runtime`. Lifetime: the constructor's arguments must outlive it.
class ChunkLocator {
 public:
  ChunkLocator(Runtime& runtime, const ClusterKeys& keys, const CommandLog& log,
               const LivenessMonitor& liveness, const MasterSettings& settings)
      : runtime_(runtime),
        keys_(keys),
        log_(log),
        state_(log.GetState()),
        liveness_(liveness),
        settings_(settings) {}

  // Adds the settings by which the state machine limits a team's open chunks.
  void AddLimits(proto::AllocateChunks& request) const;

  // Adds addresses, the capacity and a write token.
  void CompleteAllocation(proto::AllocatedChunk& chunk) const;

  // Returns Unavailable until the cluster time, which dates the tokens, is known.
  absl::Status CheckCanSignTokens() const;

  // Adds the replicas and a read token for the range of the extent, unless it is a hole.
  // With `stripe`, it also lists decoders as suspect replicas.
  void LocateExtent(proto::LocatedExtent& extent, bool include_details,
                    const Stripe* stripe = nullptr) const;
  // Also sets the parity state. Ends the page early if many extents need their stripe examined.
  void LocateExtents(const proto::LookupExtents& request, proto::QueryResponse& response) const;

  void LocateStripe(const proto::LocateStripe& request, proto::QueryResponse& response) const;

  // Sets FileInfo.is_intact for the entries of a listing. Ends the page early if they have many
  // extents.
  void MarkIntactFiles(proto::QueryResponse& response) const;

  // Returns a time since which every replica of the file has been written or scrubbed.
  int64_t GetVerificationTimeMs(FileId file_id) const;

  void AddCapacity(proto::QueryResponse& response);

  // True if readers should avoid the server.
  bool IsServerSilent(ServerIndex server_index) const;

 private:
  const ServerTable& GetServers() const { return state_.GetClusterState().GetServers(); }
  DiskSpace ComputeFileSpace() const;
  void FillLocation(DiskIndex disk_index, proto::ReplicaLocation& location) const;
  // Returns the disks that probably answer and have a replica of the chunk in `state`.
  DiskList ListResponsiveDisks(ChunkId chunk_id, ReplicaState state) const;
  // True for a good replica on a healthy disk. A member of a stripe without one is absent.
  bool IsPresent(Replica replica) const;
  // True if a report must mention the stripe: more members are absent than it has parity, or any
  // member of a cold stripe is.
  bool IsImpaired(const Stripe& stripe) const;
  // Sets the parity state of `extent`.
  void ExamineStripe(const Stripe& stripe, bool include_details,
                     proto::LocatedExtent& extent) const;
  void AddDecoders(const Stripe& stripe, proto::LocatedExtent& extent,
                   proto::ChunkGrant& grant) const;
  // True if the chunk has healthy replicas in enough racks, and no other replica on a live server.
  bool HasIntactReplicas(ChunkId chunk_id) const;
  const char* DescribeReplica(Replica replica) const;
  std::string SignGrant(proto::ChunkGrant grant) const;

  Runtime& runtime_;
  const ClusterKeys& keys_;
  const CommandLog& log_;
  const MetadataState& state_;
  const LivenessMonitor& liveness_;
  const MasterSettings& settings_;

  DiskSpace file_space_;
  TimePoint file_space_expiry_ = TimePoint::min();
};

}  // namespace rackfs
