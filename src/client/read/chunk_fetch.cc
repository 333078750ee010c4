#include "client/read/chunk_fetch.h"

#include "protocol/chunkserver_methods.h"

namespace rackfs {

Task<absl::StatusOr<VerifiedRange>> FetchChunkRange(RpcClient& rpc, ChunkFetch fetch) {
  const uint64_t offset = fetch.request.offset();
  const uint64_t length = fetch.request.length();
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await rpc.Call(kReadChunkMethod, std::move(fetch.address),
                                        std::move(fetch.request), std::move(fetch.options)));
  co_return VerifyReadReply(reply.header, reply.payload, fetch.chunk_id, offset, length);
}

}  // namespace rackfs
