#pragma once

#include <google/protobuf/empty.pb.h>

#include "proto/admission.pb.h"
#include "rpc/method.h"

namespace rackfs {

// A few longer reads fill the limit of a disk, and their duration often depends on the client. They
// are therefore refused only in a lasting overload, and never displace shorter ones.
inline constexpr uint64_t kMaxShortReadBytes = uint64_t{16} << 20;

inline constexpr Method<proto::AdmitRequestRequest, proto::AdmitRequestResponse>
    kAdmitRequestMethod{350, "AdmitRequest", MethodAccess::kClientExempt};
inline constexpr Method<proto::ReleaseRequestRequest, google::protobuf::Empty>
    kReleaseRequestMethod{351, "ReleaseRequest", MethodAccess::kClientExempt};

}  // namespace rackfs
