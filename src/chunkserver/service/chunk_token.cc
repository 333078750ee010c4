#include "chunkserver/service/chunk_token.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/signed_message.h"

namespace rackfs {
namespace {

absl::Status CheckExpiry(ChunkId chunk_id, int64_t expiry_unix_ms, int64_t time_unix_ms) {
  if (time_unix_ms <= expiry_unix_ms) return absl::OkStatus();
  return WithReason(absl::PermissionDeniedError(absl::StrFormat(
                        "chunk token has expired: chunk_id=%016x expiry_unix_ms=%d time_unix_ms=%d",
                        chunk_id, expiry_unix_ms, time_unix_ms)),
                    ErrorReason::kTokenExpired);
}

absl::Status CheckLifetime(ServerContext& server, const proto::ChunkGrant& grant) {
  // Only a server without masters, as in chunkserver_benchmark, uses its own clock.
  if (server.options.master_addresses.empty()) {
    return CheckExpiry(grant.chunk_id(), grant.expiry_unix_ms(), server.runtime.GetUnixTimeMs());
  }
  const MasterView view = server.exchange.GetMasterView();
  if (!view.clock_offset_ms)
    return absl::UnavailableError("no master has sent the time by which tokens expire");
  const int64_t now_ms = ToMilliseconds(server.runtime.GetTime().time_since_epoch());
  RETURN_IF_ERROR(
      CheckExpiry(grant.chunk_id(), grant.expiry_unix_ms(), now_ms + *view.clock_offset_ms));
  if (!grant.has_latest_expiry_unix_ms() || !view.latest_clock_offset_ms) return absl::OkStatus();
  return CheckExpiry(grant.chunk_id(), grant.latest_expiry_unix_ms(),
                     now_ms + *view.latest_clock_offset_ms);
}

}  // namespace

absl::StatusOr<proto::ChunkGrant> CheckToken(ServerContext& server, const Principal& caller,
                                             const std::string& token,
                                             proto::ChunkGrant::Operation operation,
                                             uint64_t offset, uint64_t length) {
  const auto& revoked_key_ids = server.fence.GetState().highest_stamp().revoked_key_ids();
  if (!caller.is_server && std::ranges::count(revoked_key_ids, caller.key_id) > 0) {
    // The client then asks the masters for another token, and reports their refusal.
    return WithReason(absl::PermissionDeniedError(
                          absl::StrFormat("the access key is revoked: key_id=%d", caller.key_id)),
                      ErrorReason::kTokenExpired);
  }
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
  RETURN_IF_ERROR(CheckLifetime(server, *grant));
  return *std::move(grant);
}

}  // namespace rackfs
