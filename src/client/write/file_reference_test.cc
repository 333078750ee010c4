// The conditions of a FileReference apply to every commit of a stream.
#include <memory>

#include "client/testing.h"

namespace rackfs {
namespace {

// The parameter selects an appender instead of a writer at an offset.
class FileReferenceTest : public ClientCoreTest, public ::testing::WithParamInterface<bool> {
 protected:
  std::shared_ptr<StreamWriter> OpenWriter() {
    return GetParam() ? RunTask(core_.OpenAppender(file_)).value() : core_.OpenWriterAt(file_, 0);
  }

  absl::Status CommitByte(StreamWriter& writer) {
    RETURN_IF_ERROR(RunTask(writer.Write(GenerateData(1))));
    return RunTask(writer.Flush()).status();
  }

  uint64_t GetFileSize() {
    return RunTask(core_.GetFileInfo(FileReference::FromId(file_.file_id))).value().size;
  }

  FileReference file_ =
      FileReference::FromId(RunTask(core_.OpenOrCreateFile("/file")).value().file_id);
};

TEST_P(FileReferenceTest, EndOfTheLockSessionFencesARunningStream) {
  const ClientNode holder = cluster_.StartClient("holder");
  ASSERT_OK_AND_ASSIGN(const LockResult lock,
                       holder.RunTask(holder.core->SetLock(file_, {.mode = LockMode::kExclusive})));
  file_.lock_session_id = lock.session_id;
  const auto writer = OpenWriter();
  ASSERT_OK(CommitByte(*writer));
  ASSERT_OK(holder.RunTask(holder.core->Close()));
  EXPECT_EQ(CommitByte(*writer).code(), absl::StatusCode::kAborted);
  EXPECT_EQ(GetFileSize(), 1);
}

TEST_P(FileReferenceTest, StreamContinuesAfterAnAllowedDeletion) {
  file_.allows_deleted = true;
  const auto writer = OpenWriter();
  ASSERT_OK(CommitByte(*writer));
  ASSERT_OK(RunTask(core_.Remove("/file")));
  EXPECT_OK(CommitByte(*writer));
  EXPECT_EQ(GetFileSize(), 2);
}

INSTANTIATE_TEST_SUITE_P(Writers, FileReferenceTest, ::testing::Bool());

}  // namespace
}  // namespace rackfs
