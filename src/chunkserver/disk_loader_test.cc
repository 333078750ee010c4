#include "chunkserver/testing.h"

namespace rackfs {
namespace {

class DiskLoaderTest : public ChunkserverTest {
 protected:
  bool IsUnhealthy() { return AwaitHeartbeat(first_).disks(0).is_unhealthy(); }

  void ExpectRepairSource() { EXPECT_EQ(Await(Repair(second_, chunk_, {&first_})), kOk); }

  const TestChunk chunk_ = WriteSealedChunk({&first_}, 1000);
  const DiskId initial_disk_id_ = first_.disk_id;
};

TEST_F(DiskLoaderTest, UnopenableFenceIsReplaced) {
  ASSERT_OK(first_.disk->SetFileFaults("fence", {.is_unopenable = true}));
  ASSERT_NO_FATAL_FAILURE(RestartNode(first_));
  EXPECT_EQ(first_.disk_id, initial_disk_id_);
  EXPECT_EQ(Await(Seal(first_, chunk_)), kOk);
  world_.RunFor(15s);
  EXPECT_FALSE(IsUnhealthy());
}

TEST_F(DiskLoaderTest, UnopenableIdentityIsReplaced) {
  ASSERT_OK(first_.disk->SetFileFaults("identity", {.is_unopenable = true}));
  ASSERT_NO_FATAL_FAILURE(RestartNode(first_));
  EXPECT_NE(first_.disk_id, initial_disk_id_);
  EXPECT_FALSE(IsUnhealthy());
  ExpectRepairSource();
}

TEST_F(DiskLoaderTest, ReadOnlyDiskWithoutAnIdIsAnUnhealthySource) {
  ASSERT_OK(first_.disk->SetFileFaults("identity", {.is_unopenable = true}));
  first_.disk->GetConditions().is_read_only = true;
  ASSERT_NO_FATAL_FAILURE(RestartNode(first_));
  EXPECT_TRUE(IsUnhealthy());
  ExpectRepairSource();
}

TEST_F(DiskLoaderTest, ReadOnlyCloneGetsAnIdThatIsStoredOnceItIsWritable) {
  first_.disk->GetConditions().is_read_only = true;
  proto::RenewDiskIdRequest request;
  request.set_boot_id(GetRegistration(first_).boot_id());
  request.set_disk_id(first_.disk_id);
  ASSERT_OK(Await(Call(kRenewDiskIdMethod, first_, request)));
  const DiskId new_disk_id = first_.disk_id = GetRegistration(first_).disks(0).disk_id();
  EXPECT_NE(new_disk_id, initial_disk_id_);
  EXPECT_TRUE(IsUnhealthy());
  ExpectRepairSource();

  first_.disk->GetConditions().is_read_only = false;
  world_.RunFor(2s);
  EXPECT_FALSE(IsUnhealthy());
  CyclePower(first_);
  EXPECT_EQ(first_.disk_id, new_disk_id);
}

}  // namespace
}  // namespace rackfs
