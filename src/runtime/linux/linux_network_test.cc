#include <fcntl.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <limits>

#include <gmock/gmock.h>

#include "common/constants.h"
#include "common/testing.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/testing.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

PresharedKey GetValidKey() { return {.identity = "team", .secret = "correct secret"}; }

std::optional<std::string> FindSecret(const std::string& identity) {
  if (identity != GetValidKey().identity) return std::nullopt;
  return GetValidKey().secret;
}

// Reads `length` bytes in reads of varying size.
Task<absl::StatusOr<Buffer>> ReadInSteps(std::shared_ptr<Stream> stream, size_t length) {
  const Buffer buffer = Buffer::Allocate(length);
  size_t step_bytes = 1;
  for (size_t offset = 0; offset < length; step_bytes = step_bytes * 7 % (2 * kMiB - 1)) {
    const Buffer destination = buffer.Slice(offset, std::min(step_bytes, length - offset));
    CO_ASSIGN_OR_RETURN(const size_t read_bytes,
                        co_await stream->Read(destination, (destination.size() + 1) / 2));
    offset += read_bytes;
  }
  co_return buffer;
}

Task<> SleepFor(Runtime& runtime, Duration duration) { co_await runtime.Sleep(duration); }

// Makes `listener` drop the segments from `source_port`, or all segments if that is zero.
void DropSegments(const FileDescriptor& listener, uint16_t source_port) {
  std::array<sock_filter, 4> instructions = {{{BPF_LD | BPF_H | BPF_ABS, 0, 0, 0},
                                              {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, source_port},
                                              {BPF_RET | BPF_K, 0, 0, 0},
                                              {BPF_RET | BPF_K, 0, 0, source_port == 0 ? 0 : ~0U}}};
  const sock_fprog program = {instructions.size(), instructions.data()};
  ASSERT_EQ(
      setsockopt(listener.GetValue(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
}

class LinuxNetworkTest : public ::testing::Test {
 protected:
  void TearDown() override { runtime_.Shutdown(); }

  template <typename T>
  T Await(Task<T> task) {
    return runtime_.RunUntilComplete(std::move(task));
  }

  void Listen(bool use_encryption) {
    listener_ = network_.Listen(port_.address, FindSecret, use_encryption).value();
  }

  absl::StatusOr<std::shared_ptr<Stream>> Connect(const Address& address,
                                                  PresharedKey key = GetValidKey(),
                                                  bool require_encryption = false) {
    return Await(
        network_.Connect(address, std::move(key), require_encryption, runtime_.GetTime() + 30s));
  }

  Buffer GenerateBytes(size_t length) {
    Buffer buffer = Buffer::Allocate(length);
    runtime_.FillSecureRandom({buffer.data(), buffer.size()});
    return buffer;
  }

  std::string GetPortSuffix() const { return port_.address.substr(port_.address.find(':')); }

  LinuxRuntime runtime_;
  Network& network_ = runtime_.GetNetwork();
  LoopbackSocket port_ = ReserveLoopbackPort();
  std::unique_ptr<Listener> listener_;
};

TEST_F(LinuxNetworkTest, RefusesAnUnknownIdentityAndAWrongSecret) {
  Listen(/*use_encryption=*/false);
  for (const PresharedKey& key : {PresharedKey{"other", "correct secret"}, {"team", "wrong"}}) {
    const absl::Status status = Connect(port_.address, key).status();
    EXPECT_TRUE(absl::IsUnauthenticated(status)) << status;
  }
  ASSERT_OK(Connect(port_.address));
  EXPECT_EQ(Await(listener_->Accept())->GetIdentity(), "team");
}

TEST_F(LinuxNetworkTest, RefusesAPlaintextServerIfEncryptionIsRequired) {
  Listen(/*use_encryption=*/false);
  EXPECT_TRUE(absl::IsFailedPrecondition(
      Connect(port_.address, GetValidKey(), /*require_encryption=*/true).status()));
}

TEST_F(LinuxNetworkTest, ReportsAClosedPortAsUnavailable) {
  Listen(/*use_encryption=*/true);
  listener_.reset();
  const absl::Status status = Connect(port_.address).status();
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(status.ToString(), HasSubstr(port_.address + ": Connection refused"));
}

TEST_F(LinuxNetworkTest, TimesOutIfTheServerNeverAnswersTheHandshake) {
  ASSERT_EQ(listen(port_.descriptor.GetValue(), 1), 0);
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      Await(network_.Connect(port_.address, GetValidKey(), true, runtime_.GetTime() + 50ms))
          .status()));
}

TEST_F(LinuxNetworkTest, ConnectsWithAnotherSocketIfTheSynOfTheFirstIsLost) {
  const int listener = port_.descriptor.GetValue();
  ASSERT_EQ(listen(listener, 8), 0);
  DropSegments(port_.descriptor, 0);
  Await(SleepFor(runtime_, 1ms));
  // A new socket gets the lowest free descriptor.
  const int first_socket = FileDescriptor(dup(listener)).GetValue();
  const auto result = StartTask(
      runtime_, network_.Connect(port_.address, GetValidKey(), true, runtime_.GetTime() + 30s));
  sockaddr_in address = {};
  socklen_t length = sizeof(address);
  for (int count = 0; count < 100 && address.sin_port == 0; ++count) {
    Await(SleepFor(runtime_, 1ms));
    getsockname(first_socket, reinterpret_cast<sockaddr*>(&address), &length);
  }
  ASSERT_NE(address.sin_port, 0);
  DropSegments(port_.descriptor, ntohs(address.sin_port));

  // The connection is established, and then closed before its handshake.
  ASSERT_EQ(fcntl(listener, F_SETFL, O_NONBLOCK), 0);
  bool is_accepted = false;
  while (!result.IsSet()) {
    is_accepted |= FileDescriptor(accept(listener, nullptr, nullptr)).IsValid();
    Await(SleepFor(runtime_, 10ms));
  }
  EXPECT_TRUE(is_accepted);
}

TEST_F(LinuxNetworkTest, OnlyARunningListenerAnswersAProbe) {
  const auto probe_listener = [&](Duration timeout) {
    return Await(network_.ProbeListener(port_.address, runtime_.GetTime() + timeout));
  };
  Listen(/*use_encryption=*/true);
  EXPECT_OK(probe_listener(30s));
  listener_.reset();
  EXPECT_TRUE(absl::IsUnavailable(probe_listener(30s)));
  ASSERT_EQ(listen(port_.descriptor.GetValue(), 1), 0);
  EXPECT_TRUE(absl::IsDeadlineExceeded(probe_listener(50ms)));
}

TEST_F(LinuxNetworkTest, RefusesASecondListenerOnTheSameAddress) {
  Listen(/*use_encryption=*/true);
  EXPECT_THAT(network_.Listen(port_.address, FindSecret, true).status().ToString(),
              HasSubstr("Address already in use"));
}

TEST_F(LinuxNetworkTest, RefusesMalformedAddresses) {
  for (const char* address : {"", "localhost", ":80", "localhost:", "localhost:65536",
                              "localhost:1x", "::1:80", "[localhost]:80"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(Connect(address).status())) << address;
  }
}

TEST_F(LinuxNetworkTest, ResolvesHostNames) {
  Listen(/*use_encryption=*/true);
  EXPECT_OK(Connect("localhost" + GetPortSuffix()));
}

TEST_F(LinuxNetworkTest, ExchangesDatagramsAndDropsOversizedOnes) {
  ASSERT_OK_AND_ASSIGN(const auto server, network_.OpenDatagramSocket(port_.address));
  ASSERT_OK_AND_ASSIGN(const auto client, network_.OpenDatagramSocket(""));
  client->Send(port_.address, std::string(kMaxDatagramBytes + 1, 'x'));
  client->Send(port_.address, std::string(kMaxDatagramBytes, 'x'));
  const Datagram request = Await(server->Receive());
  EXPECT_EQ(request.bytes, std::string(kMaxDatagramBytes, 'x'));

  server->Send(request.peer, "reply");
  const Datagram reply = Await(client->Receive());
  EXPECT_EQ(reply.bytes, "reply");
  EXPECT_EQ(reply.peer, port_.address);
}

TEST_F(LinuxNetworkTest, ReceivesDatagramsDuringAndAfterAHighRate) {
  ASSERT_OK_AND_ASSIGN(const auto server, network_.OpenDatagramSocket(port_.address));
  ASSERT_OK_AND_ASSIGN(const auto client, network_.OpenDatagramSocket(""));
  for (int round = 0; round < 100; ++round) {
    const auto first_datagram = StartTask(runtime_, server->Receive());
    runtime_.RunReady();
    // The pause of the last round ends the batching.
    const TimePoint send_time = runtime_.GetTime() + (round == 99 ? 30ms : 0ms);
    while (runtime_.GetTime() < send_time) runtime_.RunOnce(send_time);
    for (int index = 0; index < 32; ++index) client->Send(port_.address, std::to_string(index));
    ASSERT_EQ(Await(first_datagram.TakeValue()).value().bytes, "0");
    for (int index = 1; index < 32; ++index) {
      ASSERT_EQ(Await(server->Receive()).bytes, std::to_string(index));
    }
  }
}

// The parameter is whether the stream is encrypted.
class TcpStreamTest : public LinuxNetworkTest, public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    Listen(GetParam());
    ASSERT_OK_AND_ASSIGN(client_, Connect(port_.address, GetValidKey(), GetParam()));
    server_ = Await(listener_->Accept());
  }

  std::shared_ptr<Stream> client_;
  std::shared_ptr<Stream> server_;
};

TEST_P(TcpStreamTest, TransfersLargeDataInBothDirectionsAtOnce) {
  const Buffer upload = GenerateBytes(48 * kMiB + 1);
  const Buffer download = GenerateBytes(48 * kMiB + 2);
  const auto upload_status =
      StartTask(runtime_, client_->Write({upload.Slice(0, 5), {}, upload.Slice(5)}));
  const auto download_status = StartTask(runtime_, server_->Write({download}));
  const auto uploaded = StartTask(runtime_, ReadInSteps(server_, upload.size()));

  EXPECT_TRUE(Await(ReadInSteps(client_, download.size())).value().GetView() == download.GetView());
  EXPECT_TRUE(Await(uploaded.TakeValue()).value().value().GetView() == upload.GetView());
  EXPECT_EQ(Await(upload_status.TakeValue()), absl::OkStatus());
  EXPECT_EQ(Await(download_status.TakeValue()), absl::OkStatus());
}

Task<absl::Status> AcceptAndGreet(Listener& listener) {
  const std::shared_ptr<Stream> stream = co_await listener.Accept();
  co_return co_await stream->Write({Buffer::CopyFrom("hello")});
}

TEST_P(TcpStreamTest, DeliversBytesThatDirectlyFollowTheHandshakeAndPrecedeTheClose) {
  for (int attempt = 0; attempt < 50; ++attempt) {
    StartTask(runtime_, AcceptAndGreet(*listener_));
    ASSERT_OK_AND_ASSIGN(const std::shared_ptr<Stream> stream, Connect(port_.address));
    const Buffer buffer = Buffer::Allocate(100);
    ASSERT_OK_AND_ASSIGN(const size_t read_bytes, Await(stream->Read(buffer, 5)));
    EXPECT_EQ(buffer.GetView().substr(0, read_bytes), "hello");
    EXPECT_TRUE(absl::IsUnavailable(Await(stream->Read(buffer, 1)).status()));
  }
}

TEST_P(TcpStreamTest, CloseCompletesPendingOperations) {
  const auto read_result = StartTask(runtime_, client_->Read(Buffer::Allocate(kMiB), kMiB));
  const auto write_status =
      StartTask(runtime_, client_->Write({Buffer::AllocateZeroed(64 * kMiB)}));
  ASSERT_OK(Await(server_->Read(Buffer::Allocate(1), 1)));
  client_->Close();
  EXPECT_TRUE(absl::IsUnavailable(Await(read_result.TakeValue()).value().status()));
  EXPECT_TRUE(absl::IsUnavailable(Await(write_status.TakeValue()).value()));
}

TEST_P(TcpStreamTest, WritingToAClosedPeerFailsWithoutASignal) {
  server_.reset();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(absl::IsUnavailable(Await(client_->Write({Buffer::AllocateZeroed(64 * kMiB)}))));
  }
}

TEST_P(TcpStreamTest, SurvivesShutdownDuringTransfers) {
  const Buffer bytes = Buffer::AllocateZeroed(64 * kMiB);
  const auto write_status = StartTask(runtime_, client_->Write({bytes, bytes, bytes}));
  ASSERT_OK(Await(ReadInSteps(server_, bytes.size())));
  StartTask(runtime_, ReadInSteps(server_, bytes.size()));
  Await(runtime_.Offload([] {}));
  runtime_.Shutdown();
  EXPECT_FALSE(write_status.IsSet());
}

// Returns whether `stream` has echoed `round_count` distinct messages.
Task<bool> CheckEcho(std::shared_ptr<Stream> stream, int round_count) {
  for (int round = 0; round < round_count; ++round) {
    const Buffer message = Buffer::CopyFrom(absl::StrFormat("%p %d", stream.get(), round));
    const Buffer echo = Buffer::Allocate(message.size());
    if (!(co_await stream->Write({message})).ok() ||
        !(co_await stream->Read(echo, echo.size())).ok() || echo.GetView() != message.GetView()) {
      co_return false;
    }
  }
  co_return true;
}

Task<> RunEcho(std::shared_ptr<Stream> stream) {
  const Buffer buffer = Buffer::Allocate(kKiB);
  while (true) {
    const absl::StatusOr<size_t> length = co_await stream->Read(buffer, 1);
    if (!length.ok() || !(co_await stream->Write({buffer.Slice(0, *length)})).ok()) co_return;
  }
}

// The load moves the accepted streams to connection threads. The endless check is destroyed by
// Shutdown(), possibly during a transfer on such a thread.
TEST_P(TcpStreamTest, KeepsTheBytesOfManyBusyStreamsInOrder) {
  runtime_.Spawn(RunEcho(server_));
  StartTask(runtime_, CheckEcho(client_, std::numeric_limits<int>::max()));
  std::vector<Task<bool>> checks;
  for (int index = 0; index < 32; ++index) {
    ASSERT_OK_AND_ASSIGN(const std::shared_ptr<Stream> stream, Connect(port_.address));
    runtime_.Spawn(RunEcho(Await(listener_->Accept())));
    checks.push_back(CheckEcho(stream, 200));
  }
  EXPECT_THAT(Await(WaitForAll(runtime_, std::move(checks))), ::testing::Each(true));
}

INSTANTIATE_TEST_SUITE_P(Encryption, TcpStreamTest, ::testing::Bool());

}  // namespace
}  // namespace rackfs
