#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "simulation/harness/control_fixture.h"
#include "simulation/harness/reader_crowd.h"

namespace rackfs {

// 32 readers of four files fill the 100 Mbit/s links of 20 servers.
class SilentRackTest : public ControlTest {
 protected:
  // Pauses the chunkservers of `rack_index` after 5 s, and returns the longest wait of a reader.
  double MeasureMaxWaitSeconds(int rack_index) {
    options_ = {.chunkservers_per_rack = 4, .master = MasterSettings()};
    options_.bandwidth.host_bandwidth = 12'500'000;
    StartCluster(128);
    const std::array paths = {"/0", "/1", "/2", "/3"};
    for (const char* path : paths) EXPECT_OK(WriteFile(path));
    std::deque<ReaderCrowd> crowds;
    for (const char* path : paths) crowds.emplace_back(*cluster_, 8, path, content_);

    GetWorld().RunFor(5s);
    for (ServerNode* node : SelectNodes(absl::StrFormat("chunkserver%d-", rack_index))) {
      node->process->Pause();
    }

    Duration max_wait = 0s;
    for (ReaderCrowd& crowd : crowds) {
      const ReaderCrowd::Outcome outcome = crowd.WaitForReaders();
      EXPECT_OK(outcome.status);
      max_wait = std::max(max_wait, outcome.max_wait);
    }
    return ToSeconds(max_wait);
  }
};

}  // namespace rackfs
