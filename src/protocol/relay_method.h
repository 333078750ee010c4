#pragma once

#include "proto/relay.pb.h"
#include "rpc/method.h"

namespace rackfs {

// Carries a request that only the leader serves. Masters before release 0.3.0 lack it.
inline constexpr Method<proto::RelayRequest, proto::RelayResponse> kRelayMethod{
    208, "Relay", MethodAccess::kClient};

}  // namespace rackfs
