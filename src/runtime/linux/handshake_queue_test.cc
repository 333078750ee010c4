#include "runtime/linux/handshake_queue.h"

#include <sys/socket.h>

#include <array>
#include <map>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "common/server_identity.h"
#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;

class HandshakeQueueTest : public ::testing::Test {
 protected:
  void TearDown() override { runtime_.Shutdown(); }

  // Adds a connection whose peer has sent `message`.
  void AddConnection(const std::string& message) {
    std::array<int, 2> handles{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, handles.data()), 0);
    peers_.emplace(message, handles[1]);
    ASSERT_EQ(send(handles[1], message.data(), message.size(), 0), std::ssize(message));
    runtime_.Spawn(HoldPermit(Socket::Adopt(loop_, FileDescriptor(handles[0])).value(), message));
    runtime_.RunReady();
  }

  Task<> HoldPermit(std::shared_ptr<Socket> socket, std::string message) {
    auto permit = co_await queue_.AcquirePermit(socket, kNoDeadline);
    if (!permit.ok()) co_return;
    started_messages_.push_back(message);
    permits_.push_back(*std::move(permit));
  }

  void ReleasePermits() {
    reactor_.WaitForEvents(TimePoint::min());
    permits_.clear();
    runtime_.RunReady();
  }

  LinuxRuntime runtime_;
  std::shared_ptr<CallbackQueue> callbacks_ = std::make_shared<CallbackQueue>();
  Reactor reactor_{*callbacks_};
  EventLoop loop_{runtime_, reactor_, callbacks_};
  HandshakeQueue queue_{runtime_, 1};
  std::map<std::string, FileDescriptor> peers_;
  std::vector<std::string> started_messages_;
  std::vector<HandshakeQueue::Permit> permits_;
};

TEST_F(HandshakeQueueTest, ServerWaitsForNoClientAndSilentPeerHoldsNoPermit) {
  AddConnection("");
  AddConnection("running");
  AddConnection("waiting");
  AddConnection(std::string(kServerIdentityPrefix));
  EXPECT_THAT(started_messages_, ElementsAre("running", kServerIdentityPrefix));
}

TEST_F(HandshakeQueueTest, ServesTheNewestClientThatHasNotClosed) {
  for (const char* message : {"running", "old", "new", "closed"}) AddConnection(message);
  peers_.erase("closed");
  ReleasePermits();
  ReleasePermits();
  EXPECT_THAT(started_messages_, ElementsAre("running", "new", "old"));
}

}  // namespace
}  // namespace rackfs
