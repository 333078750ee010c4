#include "cli/status_report.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <nlohmann/json.hpp>

namespace rackfs {
namespace {

using testing::HasSubstr;

TEST(StatusReportTest, FirstLineStatesWorstRedundancy) {
  proto::ClusterStatus status;
  status.set_feature_level(1);
  EXPECT_THAT(FormatStatus(status).front(), HasSubstr("any 2 rack failures"));
  status.mutable_chunks()->set_under_replicated(5);
  EXPECT_THAT(FormatStatus(status).front(), HasSubstr("1 more rack failure"));
  status.mutable_chunks()->set_single_replica(2);
  EXPECT_THAT(FormatStatus(status).front(), HasSubstr("AT RISK"));
  status.mutable_chunks()->set_lost(1);
  EXPECT_THAT(FormatStatus(status).front(), HasSubstr("UNAVAILABLE"));
}

TEST(StatusReportTest, UnavailableAndUncountedChunksAreNotSafe) {
  proto::ClusterStatus status;
  status.set_feature_level(1);
  status.mutable_chunks()->set_under_replicated(5);
  status.mutable_chunks()->set_max_missing_racks(3);
  EXPECT_THAT(FormatSafety(status), HasSubstr("MAY BE UNAVAILABLE"));
  EXPECT_EQ(ConvertStatusToJson(status).at("safety").at("is_all_data_readable"), false);
  EXPECT_EQ(ConvertStatusToJson(status).at("safety").at("tolerated_rack_failures"), 0);
  status.mutable_chunks()->set_unavailable(5);
  EXPECT_THAT(FormatSafety(status), HasSubstr("IS UNAVAILABLE"));
}

proto::ClusterStatus ParseStatus(const std::string& text) {
  proto::ClusterStatus status;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &status));
  return status;
}

TEST(StatusReportTest, FirstLineStatesTheWeakestDataOfBothClasses) {
  const proto::ClusterStatus status = ParseStatus(R"(
      chunks { under_replicated: 2 } cold { stripes: 1 min_margin: 7 }
      failure_tolerance { is_checked: true servers: 1 racks: 1 })");
  EXPECT_THAT(FormatSafety(status), testing::EndsWith("It survives 1 more rack failure."));
  EXPECT_EQ(ConvertStatusToJson(status).at("safety").at("level"), "degraded");
}

TEST(StatusReportTest, UnexaminedColdStripesAssureNothing) {
  // The second status is from release 0.4.0.
  for (const char* text :
       {"cold { stripes: 1 scan_age_ms: 1 } failure_tolerance {}", "cold { stripes: 1 }"}) {
    EXPECT_THAT(FormatSafety(ParseStatus(text)), HasSubstr("NOT CHECKED"));
    EXPECT_EQ(ConvertStatusToJson(ParseStatus(text)).at("safety").at("tolerated_rack_failures"), 0);
  }
}

TEST(StatusReportTest, MentionsAMissingBackup) {
  EXPECT_THAT(FormatStatus({}), testing::Contains(testing::StartsWith("Backup        NONE")));
  EXPECT_THAT(FormatStatus(ParseStatus("backup_age_seconds: 5")),
              testing::Contains(HasSubstr("5s old")));
}

TEST(StatusReportTest, WarnsOfZonesThatWritesNeed) {
  proto::ClusterStatus status = ParseStatus(R"(
      writable_racks: 5
      racks { name: "1" zone: "a" is_writable: true } racks { name: "2" zone: "a" is_writable: true }
      racks { name: "3" zone: "b" is_writable: true } racks { name: "4" zone: "b" is_writable: true }
      racks { name: "5" zone: "c" is_writable: true })");
  EXPECT_THAT(ListStatusWarnings(status), testing::IsEmpty());
  status.mutable_racks(4)->set_is_writable(false);
  EXPECT_THAT(ListStatusWarnings(status), testing::ElementsAre(HasSubstr("stop writes: a, b.")));
}

TEST(StatusReportTest, UnconfirmedMastersAssureNothing) {
  proto::ClusterStatus status;
  status.set_is_awaiting_server_quorum(true);
  EXPECT_THAT(FormatSafety(status), HasSubstr("NOT CHECKED"));
  EXPECT_THAT(ListStatusWarnings(status), testing::Contains(HasSubstr("too few chunkservers")));
  EXPECT_EQ(ConvertStatusToJson(status).at("safety").at("is_all_data_readable"), false);
}

TEST(StatusReportTest, FrozenClusterAssuresNothing) {
  proto::ClusterStatus status;
  status.set_freeze_reason("restored");
  EXPECT_THAT(FormatSafety(status), HasSubstr("NOT CHECKED"));
  EXPECT_EQ(ConvertStatusToJson(status).at("safety").at("is_all_data_readable"), false);
}

TEST(StatusReportTest, WarningsNameServersDisksMastersAndMaintenance) {
  proto::ClusterStatus status;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(R"(
      writable_racks: 2 chunkservers { dead: 1 } faulty_disks: 1
      masters { name: "master1" is_reachable: true is_recovered: true }
      masters { name: "master2" is_reachable: true is_recovered: true }
      masters { name: "master3" }
      faults { server: "store1" state: "dead" }
      faults { server: "store2" disk_path: "/mnt/disk1" state: "failed" }
      racks { name: "rack7" servers_in_maintenance: 2 })",
                                                            &status));
  EXPECT_THAT(ListStatusWarnings(status),
              testing::ElementsAre(
                  HasSubstr("WRITES ARE REFUSED"), testing::ContainsRegex("STOPS SERVICE.*master3"),
                  HasSubstr("Too few masters"), HasSubstr("store1"), HasSubstr("store2:/mnt/disk1"),
                  HasSubstr("2 servers in rack7")));
}

TEST(StatusReportTest, ListsBlockedDeletions) {
  proto::ClusterStatus status;
  auto& blocked = *status.add_blocked_deletions();
  blocked.set_description("for a test");
  blocked.set_replicas(2);
  EXPECT_THAT(FormatStatus(status),
              testing::Contains("Deletion      2 unused replicas kept for a test"));
}

TEST(StatusReportTest, WarnsOfFreezeFaultyDisksAndOverdueScrub) {
  proto::ClusterStatus status;
  status.set_writable_racks(3);
  EXPECT_THAT(ListStatusWarnings(status), testing::IsEmpty());
  status.set_freeze_reason("restored");
  status.set_faulty_disks(2);
  status.mutable_scrub()->set_oldest_unverified_age_seconds(1);
  EXPECT_THAT(
      ListStatusWarnings(status),
      testing::ElementsAre(HasSubstr("FROZEN"), HasSubstr("2 disks"), HasSubstr("overdue")));
}

TEST(StatusReportTest, RepairWithoutProgressHasReasonInsteadOfEstimate) {
  proto::ClusterStatus status;
  status.mutable_repair()->set_remaining_bytes(1);
  EXPECT_THAT(FormatStatus(status), testing::Contains(HasSubstr("waiting for a source")));
  status.mutable_background_policy()->set_repair_rate(0);
  EXPECT_THAT(FormatStatus(status), testing::Contains(HasSubstr("PAUSED")));
  status.set_freeze_reason("restored");
  EXPECT_THAT(FormatStatus(status), testing::Contains(HasSubstr("stopped while")));
}

TEST(StatusReportTest, JsonHasZeroFieldsAndNumbers) {
  proto::ClusterStatus status;
  status.mutable_chunks()->set_total(uint64_t{1} << 40);
  status.add_servers()->add_disks()->set_disk_id(255);

  const Json report = ConvertStatusToJson(status);

  EXPECT_EQ(report.at("chunks").at("total"), uint64_t{1} << 40);
  EXPECT_EQ(report.at("chunks").at("lost"), 0);
  EXPECT_EQ(report.at("chunkservers").at("dead"), 0);
  EXPECT_EQ(report.at("background_policy").at("repair_rate"), 1);
  EXPECT_EQ(report.at("servers").at(0).at("disks").at(0).at("disk_id"), "00000000000000ff");
}

TEST(StatusReportTest, JsonHasNullForAnUnknownBackupAge) {
  proto::ClusterStatus status;
  status.set_feature_level(3);
  EXPECT_EQ(ConvertStatusToJson(status).at("backup_age_seconds"), nullptr);
  status.set_backup_age_seconds(0);
  EXPECT_EQ(ConvertStatusToJson(status).at("backup_age_seconds"), 0);
}

TEST(StatusReportTest, OnlyAnUnknownValueIsReportedAsNull) {
  const proto::ClusterStatus status;
  EXPECT_EQ(ConvertStatusToJson(status).at("backup_age_seconds"), nullptr);
  EXPECT_EQ(ConvertStatusToJson(status).at("available_file_bytes"), 0);
  EXPECT_THAT(FormatStatus(status), testing::Contains(HasSubstr("enough for 0")));
}

TEST(StatusReportTest, UnrecoveredMasterReducesToleratedFailures) {
  proto::ClusterStatus status;
  for (int index = 0; index < 5; ++index) {
    auto& master = *status.add_masters();
    master.set_is_reachable(true);
    master.set_is_recovered(index > 0);
  }
  EXPECT_EQ(ConvertStatusToJson(status).at("safety").at("tolerated_master_failures"), 1);
}

}  // namespace
}  // namespace rackfs
