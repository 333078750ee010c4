#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "cli/bench/overload_client.h"
#include "cli/bench/report.h"

namespace rackfs {

inline constexpr std::array kOverloadTeamNames = {"flooding", "steady"};

// The clients of each team that take part in every phase. Only the flooding team has more.
inline constexpr uint64_t kPrimaryClientCount = 2;

using OverloadTeam = std::vector<std::unique_ptr<OverloadClient>>;
using OverloadTeams = std::array<OverloadTeam, kOverloadTeamNames.size()>;

// Runs one task on each client, and returns the first error of a client.
absl::Status RunOnClients(const OverloadTeams& teams,
                          const std::function<Task<>(OverloadClient&, size_t team_index,
                                                     size_t client_index)>& create_task);

// Measures the capacity, offers the load of each phase, and adds the results to `report`.
// `reference_teams` are either empty or equal clients of an equal cluster, which they saturate
// meanwhile to measure the capacity; the offered load then follows that measurement. `duration` is
// that of the first flood.
absl::Status RunOverloadPhases(const OverloadTeams& teams, const OverloadTeams& reference_teams,
                               OverloadOperation operation, Duration duration, Json& report);

}  // namespace rackfs
