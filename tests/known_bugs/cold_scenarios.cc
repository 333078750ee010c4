// Each test asserts only its preconditions, and records a measurement as a property.
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class ColdScenario : public SingleCopyTest {
 protected:
  // Stores two files that each fill half of one stripe.
  void StartWithSharedStripe() {
    StartCluster(kDataCount / 2);
    ASSERT_OK(WriteFile("/data/other"));
    GetWorld().RunFor(15s);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForConversion());
    ASSERT_TRUE(WaitUntil([&] { return ListReplicas(SelectNodes()).size() == kMemberCount; }));
  }

  void RecordFreedMembers() {
    ASSERT_OK(Purge("/data/other"));
    GetWorld().RunFor(5min);
    ExpectContent();
    RecordProperty("freed_count", static_cast<int>(kMemberCount) -
                                      static_cast<int>(ListReplicas(SelectNodes()).size()));
  }
};

TEST_F(ColdScenario, PartialPurgeWithFreeSpace) {
  ASSERT_NO_FATAL_FAILURE(StartWithSharedStripe());
  RecordFreedMembers();
}

TEST_F(ColdScenario, PartialPurgeInAFullCluster) {
  ASSERT_NO_FATAL_FAILURE(StartWithSharedStripe());
  FillDisks(SelectNodes());
  ASSERT_EQ(FetchStatus().writable_racks(), 0);
  RecordFreedMembers();
}

}  // namespace
}  // namespace rackfs
