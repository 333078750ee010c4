#pragma once

#include <string>
#include <vector>

#include "metadata/state_driver.h"
#include "simulation/repair/parity_fixture.h"

namespace rackfs {

// Ten racks of three chunkservers, whose cold code is RS(12,6) with two members in a rack.
class ColdTest : public ParityTest {
 protected:
  ColdTest() {
    options_.rack_count = 10;
    options_.chunkservers_per_rack = 3;
  }

  absl::Status SetRule(const std::string& path,
                       const std::string& rule = "storage_class: STORAGE_CLASS_COLD") {
    return client_
        .RunTask(client_.core->ApplyMutation(metadata::ParseText<proto::MutationRequest>(
            absl::StrFormat("set_storage_class {path: '%s' rule {%s}}", path, rule))))
        .status();
  }

  const Stripe* FindColdStripe(ChunkId chunk_id) {
    return GetState().GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
  }

  // Asks as `wait-healthy --encoded` does, until a scan that has started since satisfies
  // `predicate`.
  bool WaitForColdStatus(const std::function<bool(const proto::ColdStatus&)>& predicate,
                         Duration timeout = 10min) {
    proto::GetClusterStatusRequest request;
    request.set_starts_encoding(true);
    for (const TimePoint start_time = GetWorld().GetTime();
         GetWorld().GetTime() < start_time + timeout; GetWorld().RunFor(200ms)) {
      const proto::ColdStatus cold =
          client_.RunTask(client_.core->GetClusterStatus(request)).value().cold();
      if (cold.has_scan_age_ms() &&
          std::chrono::milliseconds(cold.scan_age_ms()) < GetWorld().GetTime() - start_time &&
          predicate(cold)) {
        return true;
      }
    }
    ADD_FAILURE() << FetchStatus().cold().ShortDebugString();
    return false;
  }

  // Does not wait for the reduction of the copies.
  bool WaitForColdStripes() {
    return WaitForColdStatus([](const proto::ColdStatus& cold) {
      return cold.bytes_to_encode() + cold.bytes_to_restore() + cold.stripes_to_replace() == 0;
    });
  }
};

}  // namespace rackfs
