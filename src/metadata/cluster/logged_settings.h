#pragma once

#include "proto/cluster.pb.h"

namespace rackfs {

// Interprets neither keys nor values, so that every release computes the same state.
void UpdateLoggedSettings(const proto::UpdateSettings& update, proto::LoggedSettings& settings);

}  // namespace rackfs
