#include "master/control/placement/file_capacity.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(FileCapacityTest, IsAThirdOfTheSpaceOfSimilarRacks) {
  EXPECT_EQ(ComputeFileCapacity({30, 30, 30}), 30);
  EXPECT_EQ(ComputeFileCapacity({20, 40, 30, 30}), 40);
}

TEST(FileCapacityTest, CountsOneCopyPerRack) {
  EXPECT_EQ(ComputeFileCapacity({40, 400, 40}), 40);
  EXPECT_EQ(ComputeFileCapacity({40, 400, 40, 40}), 60);
  EXPECT_EQ(ComputeFileCapacity({10, 400, 400, 10}), 20);
  EXPECT_EQ(ComputeFileCapacity({400, 400, 0}), 0);
  EXPECT_EQ(ComputeFileCapacity({400, 400}), 0);
}

// Each element of `zones` lists the space of its racks.
uint64_t ComputeZonedCapacity(const std::vector<std::vector<uint64_t>>& zones) {
  ServerTable servers;
  std::vector<uint64_t> rack_bytes;
  for (size_t zone = 0; zone < zones.size(); ++zone) {
    for (const uint64_t byte_count : zones[zone]) {
      const ServerIndex index = rack_bytes.size();
      const std::string name = std::to_string(index);
      servers.PutServer(index, {.name = name, .rack = name, .zone = std::to_string(zone)});
      servers.PutDisk(index, {.disk_id = index + 1, .server_index = index});
      rack_bytes.push_back(byte_count);
    }
  }
  return ComputeFileCapacity(servers, rack_bytes);
}

TEST(FileCapacityTest, CountsOnlyTheSpaceThatASecondZoneMatches) {
  EXPECT_EQ(ComputeZonedCapacity({{30, 30}, {30, 30}, {30, 30}}), 60);
  EXPECT_EQ(ComputeZonedCapacity({{30, 30, 30, 30, 30, 30}, {30, 30}, {30, 30}}), 60);
  EXPECT_EQ(ComputeZonedCapacity({{30, 30, 30}, {0}, {0}}), 0);
  EXPECT_EQ(ComputeZonedCapacity({{30, 30}, {30, 30}, {30}}), 50);
  // Writes to a cluster of two zones do not need both.
  EXPECT_EQ(ComputeZonedCapacity({{30, 30, 30}, {0}}), 30);
}

}  // namespace
}  // namespace rackfs
