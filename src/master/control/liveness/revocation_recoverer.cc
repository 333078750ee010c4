#include "master/control/liveness/revocation_recoverer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kCallTimeout = 2s;

}  // namespace

RevocationRecoverer::RevocationRecoverer(LeaderContext& context) : context_(context) {
  context_.Spawn(RecoverContinuously());
}

absl::Status RevocationRecoverer::CheckComplete() const {
  const Heartbeats heartbeats = ListServersWithUnknownRevocation();
  if (heartbeats.empty()) return absl::OkStatus();
  return MakeOverloadedError(
      "the keys that were revoked after this state have not been read yet: chunkserver=" +
          heartbeats.front()->name(),
      kPollInterval);
}

RevocationRecoverer::Heartbeats RevocationRecoverer::ListServersWithUnknownRevocation() const {
  const ClusterState& state = context_.GetState();
  if (state.GetFreezeReason().empty() || !state.HasFeatureLevel(kFeatureLevel5)) return {};
  Heartbeats heartbeats = context_.liveness.GetUnregisteredHeartbeats();
  for (ServerIndex index = 0; index < state.GetServers().GetServerCount(); ++index) {
    const std::string& name = state.GetServers().GetServer(index).name;
    if (auto heartbeat = context_.liveness.FindRecentHeartbeat(name)) {
      heartbeats.push_back(std::move(heartbeat));
    }
  }
  std::erase_if(heartbeats, [&](const auto& heartbeat) {
    const proto::LeaderStamp& stamp = heartbeat->highest_stamp();
    if (stamp.history_id() != state.GetHistoryId() || stamp.revoked_key_ids().empty()) return true;
    const uint64_t key_id = *stamp.revoked_key_ids().rbegin();
    return repeated_key_ids_.contains(key_id) ||
           std::ranges::count(context_.master.GetRevokedKeyIds(), key_id) > 0;
  });
  return heartbeats;
}

Task<> RevocationRecoverer::RecoverContinuously() {
  while (co_await context_.Sleep(kPollInterval)) {
    const Heartbeats heartbeats = ListServersWithUnknownRevocation();
    if (heartbeats.empty()) continue;
    // After a failure, the next iteration probably chooses another server.
    (co_await RepeatRevocations(heartbeats[context_.runtime.GetRandomBelow(heartbeats.size())]))
        .IgnoreError();
  }
}

Task<absl::Status> RevocationRecoverer::RepeatRevocations(
    std::shared_ptr<const proto::Heartbeat> heartbeat) {
  CO_ASSIGN_OR_RETURN(const proto::GetRegistrationResponse registration,
                      co_await context_.CallAddress(kGetRegistrationMethod, heartbeat->address(),
                                                    proto::GetRegistrationRequest(), kCallTimeout));
  const proto::LeaderStamp& stamp = registration.highest_stamp();
  if (stamp.history_id() != context_.GetState().GetHistoryId()) co_return absl::OkStatus();
  const std::vector<uint64_t> key_ids(stamp.revoked_key_ids().begin(),
                                      stamp.revoked_key_ids().end());
  CO_RETURN_IF_ERROR(co_await context_.master.RevokeKeys(key_ids));
  spdlog::warn("repeated the last revocations of keys: key_count={} chunkserver={}", key_ids.size(),
               registration.name());
  repeated_key_ids_.insert(key_ids.begin(), key_ids.end());
  co_return absl::OkStatus();
}

}  // namespace rackfs
