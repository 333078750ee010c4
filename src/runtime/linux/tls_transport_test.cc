#include "runtime/linux/tls_transport.h"

#include <sys/socket.h>

#include <array>

#include <gmock/gmock.h>

#include "common/check.h"
#include "common/testing.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

// Both ends of a socket pair, so that a test can observe and alter the bytes on the wire.
class TlsTransportTest : public ::testing::Test {
 protected:
  TlsTransportTest() {
    std::array<int, 2> handles{};
    RACKFS_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, handles.data()) == 0);
    client_socket_ = std::make_shared<FileDescriptor>(handles[0]);
    server_socket_ = std::make_shared<FileDescriptor>(handles[1]);
    client_ = std::make_unique<TlsTransport>(client_socket_,
                                             TlsCredentials{.key = {"team", "secret"}}, true);
    const KeyResolver resolve_key = [](const std::string& /*identity*/) { return "secret"; };
    server_ = std::make_unique<TlsTransport>(server_socket_,
                                             TlsCredentials{.resolve_key = resolve_key}, true);
  }

  // Returns the ciphertext of `plaintext`, and removes it from the connection.
  std::string CaptureCiphertext(std::string_view plaintext) {
    for (int round = 0; round < 3; ++round) {
      EXPECT_OK(client_->ContinueHandshake());
      EXPECT_OK(server_->ContinueHandshake());
    }
    BufferCursor cursor({Buffer::CopyFrom(plaintext)});
    EXPECT_TRUE(client_->SendBytes(cursor).value());
    return ReceiveText(*std::make_unique<PlaintextTransport>(server_socket_)).value();
  }

  void SendToServer(std::string_view bytes) {
    BufferCursor cursor({Buffer::CopyFrom(bytes)});
    EXPECT_TRUE(PlaintextTransport(client_socket_).SendBytes(cursor).value());
  }

  static absl::StatusOr<std::string> ReceiveText(Transport& transport) {
    std::string text(1000, '\0');
    ASSIGN_OR_RETURN(const size_t length, transport.ReceiveBytes(text));
    return text.substr(0, length);
  }

  SharedDescriptor client_socket_;
  SharedDescriptor server_socket_;
  std::unique_ptr<TlsTransport> client_;
  std::unique_ptr<TlsTransport> server_;
};

TEST_F(TlsTransportTest, EncryptsDataAndDecryptsARecordThatArrivesByteByByte) {
  const std::string ciphertext = CaptureCiphertext("confidential");
  EXPECT_THAT(ciphertext, ::testing::Not(HasSubstr("confidential")));
  std::string plaintext;
  for (const char byte : ciphertext) {
    SendToServer({&byte, 1});
    plaintext += ReceiveText(*server_).value();
  }
  EXPECT_EQ(plaintext, "confidential");
}

TEST_F(TlsTransportTest, RejectsACorruptRecord) {
  std::string ciphertext = CaptureCiphertext("confidential");
  ciphertext[8] ^= 1;
  SendToServer(ciphertext);
  EXPECT_THAT(ReceiveText(*server_).status().ToString(), HasSubstr("TLS read failed"));
}

TEST_F(TlsTransportTest, RejectsAClientThatDoesNotSpeakTls) {
  SendToServer("GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(server_->ContinueHandshake().status().ToString(), HasSubstr("TLS handshake failed"));
}

}  // namespace
}  // namespace rackfs
