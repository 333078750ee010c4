#include "chunkserver/service/chunk_token.h"

#include <optional>
#include <utility>

#include "protocol/signed_message.h"

namespace rackfs {
namespace {

// Only a server without masters, as in chunkserver_benchmark, uses its own clock.
absl::StatusOr<int64_t> GetMasterTimeMs(ServerContext& server) {
  if (server.options.master_addresses.empty()) return server.runtime.GetUnixTimeMs();
  const std::optional<int64_t> offset_ms = server.exchange.GetMasterView().clock_offset_ms;
  if (!offset_ms)
    return absl::UnavailableError("no master has sent the time by which tokens expire");
  return ToMilliseconds(server.runtime.GetTime().time_since_epoch()) + *offset_ms;
}

}  // namespace

absl::StatusOr<proto::ChunkGrant> CheckToken(ServerContext& server, const std::string& token,
                                             proto::ChunkGrant::Operation operation,
                                             uint64_t offset, uint64_t length) {
  auto grant =
      ParseSignedMessage<proto::ChunkGrant>(server.keys, SignaturePurpose::kChunkToken, token);
  if (!grant) return absl::PermissionDeniedError("chunk token has an invalid signature");
  if (grant->format_version() != kChunkTokenFormatVersion) {
    return absl::UnimplementedError(
        absl::StrFormat("unknown chunk token format: expected_version=%d actual_version=%d",
                        kChunkTokenFormatVersion, grant->format_version()));
  }
  if (grant->operation() != operation || offset < grant->offset() ||
      offset + length - grant->offset() > grant->length()) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "chunk token does not cover the request: chunk_id=%016x operation=%d offset=%d length=%d "
        "token_operation=%d token_offset=%d token_length=%d",
        grant->chunk_id(), operation, offset, length, grant->operation(), grant->offset(),
        grant->length()));
  }
  ASSIGN_OR_RETURN(const int64_t time_ms, GetMasterTimeMs(server));
  if (time_ms > grant->expiry_unix_ms()) {
    return WithReason(
        absl::PermissionDeniedError(absl::StrFormat(
            "chunk token has expired: chunk_id=%016x expiry_unix_ms=%d time_unix_ms=%d",
            grant->chunk_id(), grant->expiry_unix_ms(), time_ms)),
        ErrorReason::kTokenExpired);
  }
  return *std::move(grant);
}

}  // namespace rackfs
