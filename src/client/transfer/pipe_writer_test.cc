#include "client/transfer/pipe_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <future>
#include <string>

#include "common/constants.h"
#include "common/testing.h"

namespace rackfs {
namespace {

class PipeWriterTest : public testing::Test {
 protected:
  PipeWriterTest() {
    std::array<int, 2> descriptors = {};
    EXPECT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
    read_end_ = std::make_unique<FileDescriptor>(descriptors[0]);
    write_end_ = std::make_unique<FileDescriptor>(descriptors[1]);
    for (size_t index = 0; data_.size() < 3 * kMiB; ++index) data_ += std::to_string(index);
  }

  std::unique_ptr<FileDescriptor> read_end_;
  std::unique_ptr<FileDescriptor> write_end_;
  std::string data_;
};

TEST_F(PipeWriterTest, SmallAndLargeWritesStayInOrder) {
  const LocalFile input(read_end_->GetValue(), "input");
  auto received = std::async([&] { return input.ReadBytes(2 * data_.size(), std::nullopt); });
  const LocalFile output(write_end_->GetValue(), "output");
  PipeWriter writer(output);

  EXPECT_OK(writer.WriteBytes("first"));
  EXPECT_OK(writer.WriteBytes(data_));
  EXPECT_OK(writer.WriteBytes("last"));
  write_end_.reset();

  EXPECT_TRUE(received.get().value().GetView() == "first" + data_ + "last");
}

TEST_F(PipeWriterTest, StopRequestEndsAWriteToAFullPipe) {
  std::stop_source stop_source;
  const LocalFile output(write_end_->GetValue(), "output", stop_source.get_token());
  auto status = std::async([&] { return PipeWriter(output).WriteBytes(data_); });
  EXPECT_OK(LocalFile(read_end_->GetValue(), "input").ReadBytes(1, std::nullopt));

  stop_source.request_stop();

  EXPECT_TRUE(absl::IsCancelled(status.get()));
}

TEST_F(PipeWriterTest, ClosedPipeIsAnError) {
  const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  read_end_.reset();
  const LocalFile output(write_end_->GetValue(), "output");

  EXPECT_FALSE(PipeWriter(output).WriteBytes(data_).ok());

  std::signal(SIGPIPE, previous_handler);
}

}  // namespace
}  // namespace rackfs
