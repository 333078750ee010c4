#include "cli/restart_safety.h"

#include <gmock/gmock.h>

namespace rackfs {
namespace {

using testing::HasSubstr;
using testing::Optional;

proto::ClusterStatus BuildHealthyStatus(int rack_count) {
  proto::ClusterStatus status;
  status.set_writable_racks(rack_count);
  for (int index = 0; index < rack_count; ++index) {
    proto::ClusterStatus::Rack& rack = *status.add_racks();
    rack.set_name("rack" + std::to_string(index));
    rack.set_is_writable(true);
    rack.mutable_chunkservers()->set_live(1);
    proto::ClusterStatus::Master& master = *status.add_masters();
    master.set_is_reachable(true);
    master.set_is_recovered(true);
  }
  return status;
}

TEST(RestartSafetyTest, RequiresAFourthWritableRack) {
  proto::ClusterStatus status = BuildHealthyStatus(4);
  EXPECT_EQ(FindRestartObstacle(status, /*allows_write_outage=*/false), std::nullopt);
  status.set_writable_racks(3);
  status.mutable_racks(2)->set_is_writable(false);
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/false),
              Optional(HasSubstr("full or faulty: rack2")));
  EXPECT_EQ(FindRestartObstacle(status, /*allows_write_outage=*/true), std::nullopt);
}

TEST(RestartSafetyTest, RequiresAMajorityOfMastersOutsideEachRack) {
  proto::ClusterStatus status = BuildHealthyStatus(4);
  status.mutable_masters(1)->set_rack("rack1");
  EXPECT_EQ(FindRestartObstacle(status, /*allows_write_outage=*/false), std::nullopt);
  status.mutable_masters(2)->set_rack("rack1");
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/false),
              Optional(HasSubstr("no majority")));
}

TEST(RestartSafetyTest, RequiresTwoWritableZonesWithoutEachRack) {
  proto::ClusterStatus status = BuildHealthyStatus(5);
  for (int index = 0; const char* zone : {"a", "a", "a", "b", "c"}) {
    status.mutable_racks(index++)->set_zone(zone);
  }
  EXPECT_EQ(FindRestartObstacle(status, /*allows_write_outage=*/false), std::nullopt);
  status.set_writable_racks(4);
  status.mutable_racks(4)->set_is_writable(false);
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/false),
              Optional(HasSubstr("only one zone is writable without rack3")));
}

TEST(RestartSafetyTest, RequiresColdStripesThatAreKnownToSurviveARack) {
  proto::ClusterStatus status = BuildHealthyStatus(5);
  status.mutable_cold()->set_stripes(1);
  status.mutable_failure_tolerance();
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/true),
              Optional(HasSubstr("not checked")));
  status.mutable_failure_tolerance()->set_is_checked(true);
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/true),
              Optional(HasSubstr("does not survive")));
  status.mutable_failure_tolerance()->set_racks(1);
  EXPECT_EQ(FindRestartObstacle(status, /*allows_write_outage=*/true), std::nullopt);
}

TEST(RestartSafetyTest, RepairedRackIsAnObstacleUntilItIsDrained) {
  proto::ClusterStatus status = BuildHealthyStatus(5);
  status.set_writable_racks(4);
  status.mutable_racks(1)->mutable_chunkservers()->set_live(0);
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/false),
              Optional(HasSubstr("rack1")));
  status.mutable_racks(1)->set_is_draining(true);
  EXPECT_EQ(FindRestartObstacle(status, /*allows_write_outage=*/false), std::nullopt);
}

TEST(RestartSafetyTest, UnderReplicationNamesTheFaultyDisk) {
  proto::ClusterStatus status = BuildHealthyStatus(5);
  status.mutable_chunks()->set_under_replicated(7);
  proto::ClusterStatus::Fault& fault = *status.add_faults();
  fault.set_server("store2");
  fault.set_disk_path("/mnt/disk1");
  EXPECT_THAT(FindRestartObstacle(status, /*allows_write_outage=*/false),
              Optional(HasSubstr("store2:/mnt/disk1")));
}

}  // namespace
}  // namespace rackfs
