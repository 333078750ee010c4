#include "protocol/write_receipt.h"

#include "protocol/signed_message.h"

namespace rackfs {

std::string SignReceipt(const ClusterKeys& keys, ChunkId chunk_id, uint64_t length,
                        uint32_t crc32c) {
  proto::ChunkSummary chunk;
  chunk.set_chunk_id(chunk_id);
  chunk.set_length(length);
  chunk.set_crc32c(crc32c);
  return keys.Sign(SignaturePurpose::kWriteReceipt, chunk.SerializeAsString());
}

bool HasValidReceipt(const ClusterKeys& keys, std::string_view receipt,
                     const proto::ChunkSummary& chunk) {
  const auto signed_chunk =
      ParseSignedMessage<proto::ChunkSummary>(keys, SignaturePurpose::kWriteReceipt, receipt);
  return signed_chunk && signed_chunk->chunk_id() == chunk.chunk_id() &&
         signed_chunk->length() == chunk.length() && signed_chunk->crc32c() == chunk.crc32c();
}

}  // namespace rackfs
