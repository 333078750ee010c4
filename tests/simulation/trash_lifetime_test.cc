// A shorter trash.lifetime in the configuration files applies only to later deletions.
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

class TrashLifetimeTest : public RestoreTest {
 protected:
  void RestartMasters(Duration trash_lifetime) {
    options_.master.trash_lifetime = trash_lifetime;
    cluster_->SetMasterSettings(options_.master);
    CutPower(SelectNodes("master"));
    StartNodes(SelectNodes("master"));
    GetWorld().RunFor(20s);
  }

  void CreateTrashEntry(const std::string& path) {
    ASSERT_OK(WriteText(path, "content"));
    ASSERT_OK(client_.RunTask(client_.core->Remove(path)));
    GetWorld().RunFor(5s);
  }

  size_t CountTrashEntries(const std::string& path) {
    return client_.RunTask(client_.core->ListTrash(path)).value().entries.size();
  }
};

TEST_F(TrashLifetimeTest, ShorterLifetimeInTheFilesKeepsThePresentTrash) {
  options_.master.trash_lifetime = 3min;
  StartCluster(1);
  CreateTrashEntry("/earlier");
  RestartMasters(2s);
  RestartMasters(1s);

  CreateTrashEntry("/later");

  EXPECT_EQ(CountTrashEntries("/earlier"), 1U);
  EXPECT_EQ(CountTrashEntries("/later"), 0U);
  GetWorld().RunFor(3min);
  EXPECT_EQ(CountTrashEntries("/earlier"), 0U);
}

}  // namespace
}  // namespace rackfs
