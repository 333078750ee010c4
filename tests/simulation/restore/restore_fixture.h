#pragma once

#include <string>

#include "simulation/harness/control_fixture.h"
#include "simulation/harness/recovery_procedures.h"

namespace rackfs {

// A cluster whose masters are backed up and restored while `client_` keeps running.
class RestoreTest : public ControlTest {
 protected:
  void CreateBackup(const std::string& name = "backup") {
    ASSERT_OK(CreateMasterBackup(*cluster_, name));
  }

  void WaitUntilFrozen() {
    GetWorld().RunFor(5s);
    ASSERT_TRUE(WaitForStatus([](const auto& status) { return !status.freeze_reason().empty(); }));
  }

  // Both return once the cluster is frozen.
  void RestoreBackup(const std::string& name = "backup", uint64_t min_restore_epoch = 0) {
    ASSERT_OK(RestoreMasterBackup(*cluster_, name, min_restore_epoch));
    WaitUntilFrozen();
  }
  void RecoverFrom(ServerNode& survivor) {
    ASSERT_OK(RecoverMasters(*cluster_, survivor));
    WaitUntilFrozen();
  }

  absl::Status AcceptRestore() {
    return Administer([](auto& request) { request.mutable_accept_restore(); });
  }

  // Also accepts a state that is older than the last backup.
  absl::Status AcceptOlderRestore() {
    return Administer(
        [&](auto& request) { request.mutable_accept_restore()->set_discards_later_backup(true); });
  }

  absl::Status AcceptWithoutQuorum() {
    return Administer(
        [](auto& request) { request.mutable_accept_restore()->set_skips_quorum(true); });
  }

  // Returns the content of `path`, or the text of the error.
  std::string ReadText(const std::string& path) const {
    const absl::StatusOr<Buffer> bytes = client_.RunTask(client_.core->ReadFile(path));
    return bytes.ok() ? std::string(bytes->GetView()) : bytes.status().ToString();
  }

  absl::Status WriteText(const std::string& path, const std::string& text) const {
    return client_.RunTask(client_.core->WriteFile({.path = path}, Buffer::CopyFrom(text)))
        .status();
  }

  absl::Status AppendText(const std::string& path, const std::string& text) const {
    return client_.RunTask(client_.core->AppendRecord(path, Buffer::CopyFrom(text))).status();
  }
};

}  // namespace rackfs
