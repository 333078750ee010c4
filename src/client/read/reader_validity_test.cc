// What a reader or a repeated upload may rely on after publications, expiries and failures.

#include "client/testing.h"

namespace rackfs {
namespace {

class StagingFenceTest : public ClientCoreTest {
 protected:
  FileReference CreateStagingFile(const std::string& key) {
    return FileReference::FromId(
        RunTask(core_.CreateStagingFile({{.path = "/file"}, key})).value().file_id);
  }
};

TEST_F(StagingFenceTest, ReaderReturnsNoOverwrittenBytesAfterThePublication) {
  const FileReference file = CreateStagingFile("");
  ASSERT_OK(RunTask(core_.WriteAt(file, 0, Buffer::CopyFrom("old"))));
  ASSERT_OK_AND_ASSIGN(const auto reader, RunTask(core_.OpenReader(file)));
  ASSERT_OK(RunTask(core_.WriteAt(file, 0, Buffer::CopyFrom("new"))));
  ASSERT_OK(RunTask(core_.PublishStagingFile(file.file_id, 3, {.path = "/file"})));

  EXPECT_TRUE(absl::IsNotFound(RunTask(reader->Read(0, 3)).status()));
  ASSERT_OK(RunTask(core_.Close()));
  ExpectContent("/file", "new");
}

TEST_F(ClientCoreTest, ReaderFailsOnceItsLockSessionHasExpired) {
  WriteRandomFile("/file", 100);
  FileReference file = FileReference::FromId(RunTask(core_.GetFileInfo("/file")).value().file_id);
  file.lock_session_id =
      RunTask(core_.SetLock(file, {.mode = LockMode::kShared})).value().session_id;
  ASSERT_OK_AND_ASSIGN(const auto reader, RunTask(core_.OpenReader(file)));
  client_.process->Pause();
  world_.RunFor(3 * cluster_.GetOptions().master.session_timeout);
  client_.process->Resume();

  EXPECT_TRUE(absl::IsAborted(RunTask(reader->Read(0, 100)).status()));
}

TEST_F(ClientCoreTest, ListingFailsOnceItsLockSessionHasExpired) {
  WriteRandomFile("/file", 100);
  FileReference root =
      FileReference::FromId(RunTask(core_.CreateDirectory("/root")).value().file_id);
  root.lock_session_id =
      RunTask(core_.SetLock("/file", {.mode = LockMode::kShared})).value().session_id;
  ASSERT_OK(RunTask(core_.ListDirectory(root)));
  client_.process->Pause();
  world_.RunFor(3 * cluster_.GetOptions().master.session_timeout);
  client_.process->Resume();

  EXPECT_TRUE(absl::IsAborted(RunTask(core_.ListDirectory(root)).status()));
}

TEST_F(ClientCoreTest, ConcatenationCutsARangeAtTheEndOfItsFile) {
  const Buffer data = WriteRandomFile("/file", 100);

  ASSERT_OK(
      RunTask(core_.Concatenate({{"/file", {60, 60}}, {"/file", {200, 1}}}, {.path = "/cut"})));

  ExpectContent("/cut", data.GetView().substr(60));
}

TEST_F(ClientCoreTest, UndeleteRefusesTheIdOfAnotherPath) {
  WriteRandomFile("/file", 100);
  ASSERT_OK(RunTask(core_.Remove("/file")));
  const uint64_t trash_id = RunTask(core_.ListTrash("/")).value().entries.at(0).trash_id;

  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.Undelete("/other", {trash_id})).status()));
  EXPECT_OK(RunTask(core_.Undelete("/file", {trash_id})));
}

}  // namespace
}  // namespace rackfs
