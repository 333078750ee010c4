#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/identifiers.h"
#include "proto/common.pb.h"
#include "rpc/credentials.h"

// A receipt is a signed proto::ChunkSummary. It proves that a replica has received that prefix.

namespace rackfs {

std::string SignReceipt(const ClusterKeys& keys, ChunkId chunk_id, uint64_t length,
                        uint32_t crc32c);

// Returns true if `receipt` states the id, length and CRC of `chunk`.
bool HasValidReceipt(const ClusterKeys& keys, std::string_view receipt,
                     const proto::ChunkSummary& chunk);

}  // namespace rackfs
