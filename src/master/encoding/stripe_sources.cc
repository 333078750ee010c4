#include "master/encoding/stripe_sources.h"

#include <algorithm>

namespace rackfs {

proto::ReplicaLocation LocateDisk(const ServerTable& servers, DiskIndex disk) {
  const ServerRecord& server = servers.GetServerOfDisk(disk);
  proto::ReplicaLocation location;
  location.set_disk_id(servers.GetDisk(disk).disk_id);
  location.set_address(server.address);
  location.set_rack(server.rack);
  return location;
}

proto::StripeLayout BuildStripeLayout(const ClusterState& state, const Stripe& stripe,
                                      absl::FunctionRef<DiskList(ChunkId)> select_sources) {
  proto::StripeLayout layout;
  layout.set_data_position_count(stripe.data_position_count);
  layout.set_parity_count(stripe.parity_count);
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    const ChunkRecord* record = state.GetChunks().FindChunk(chunk_id);
    proto::StripeLayout::Member& member = *layout.add_members();
    member.mutable_chunk()->set_chunk_id(chunk_id);
    if (record == nullptr) {
      // The bytes after the end of a member count as zeros, so an unknown one must not be shorter.
      member.mutable_chunk()->set_length(
          state.GetChunks().FindChunk(stripe.chunk_ids.back())->length);
      continue;
    }
    member.mutable_chunk()->set_length(record->length);
    member.mutable_chunk()->set_crc32c(record->crc32c);
    for (const DiskIndex disk : select_sources(chunk_id)) {
      *member.add_sources() = LocateDisk(state.GetServers(), disk);
    }
  }
  return layout;
}

bool CanDecodeMember(const proto::StripeLayout& layout, ChunkId chunk_id) {
  return std::ranges::count_if(layout.members(), [&](const proto::StripeLayout::Member& member) {
           return member.chunk().chunk_id() == chunk_id || member.sources().empty();
         }) <= layout.parity_count();
}

}  // namespace rackfs
