#pragma once

#include <google/protobuf/empty.pb.h>

#include "proto/admission.pb.h"
#include "rpc/method.h"

namespace rackfs {

inline constexpr Method<proto::AdmitRequestRequest, proto::AdmitRequestResponse>
    kAdmitRequestMethod{350, "AdmitRequest", MethodAccess::kClientExempt};
inline constexpr Method<proto::ReleaseRequestRequest, google::protobuf::Empty>
    kReleaseRequestMethod{351, "ReleaseRequest", MethodAccess::kClientExempt};

}  // namespace rackfs
