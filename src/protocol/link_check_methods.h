#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/link_check.pb.h"
#include "rpc/method.h"

namespace rackfs {

inline constexpr int kMaxCheckedDiskCount = 16;

// A link that carries fewer bytes per second although transfers wait is far below its `bandwidth`.
// The maximum allows for a bandwidth that is configured too high, and for a single connection.
constexpr uint64_t GetMinLinkRate(uint64_t bandwidth) {
  return std::min<uint64_t>(bandwidth / 8, 16'000'000);
}

inline constexpr Method<proto::CheckLinksRequest, proto::CheckLinksResponse> kCheckLinksMethod{
    253, "CheckLinks", MethodAccess::kClient};
inline constexpr Method<proto::MeasureLinkRequest, proto::MeasureLinkResponse> kMeasureLinkMethod{
    370, "MeasureLink", MethodAccess::kServer};
// Returns the payload. Unlike kEchoPayloadMethod, it does not wait behind the requests of clients.
inline constexpr Method<google::protobuf::Empty, google::protobuf::Empty> kEchoPeerPayloadMethod{
    371, "EchoPeerPayload", MethodAccess::kServerUnassured};

}  // namespace rackfs
