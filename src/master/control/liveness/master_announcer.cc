#include "master/control/liveness/master_announcer.h"

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kAnnouncementInterval = 1s;
constexpr Duration kCallTimeout = 2s;
constexpr size_t kMaxConcurrentCalls = 256;

Task<> SendAddresses(LeaderContext& context, Address address) {
  proto::GetRegistrationRequest request;
  for (const MemberStatus& status : context.master.GetLog().GetMemberStatuses()) {
    request.add_master_addresses(status.member.address);
  }
  // The next pass repeats a failed call.
  (co_await context.CallAddress(kGetRegistrationMethod, std::move(address), std::move(request),
                                kCallTimeout))
      .IgnoreError();
}

}  // namespace

Task<> AnnounceMasters(LeaderContext& context) {
  while (co_await context.Sleep(kAnnouncementInterval)) {
    TaskGroup calls(context.runtime);
    for (ServerIndex index = 0; context.IsActive() && !context.AllowsChanges() &&
                                index < context.GetServers().GetServerCount();
         ++index) {
      const ServerRecord& server = context.GetServers().GetServer(index);
      if (server.is_removed || context.liveness.GetHeartbeat(index) != nullptr) continue;
      calls.Spawn(SendAddresses(context, server.address));
      co_await calls.WaitForCapacity(kMaxConcurrentCalls);
    }
    co_await calls.Join();
  }
}

}  // namespace rackfs
