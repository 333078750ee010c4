#include "runtime/linux/tls_transport.h"

#include <sys/socket.h>

#include <array>
#include <random>
#include <thread>

#include <gmock/gmock.h>

#include "common/check.h"
#include "common/testing.h"
#include "runtime/linux/tls_handshake.h"

namespace rackfs {
namespace {

using ::testing::HasSubstr;

std::string GenerateText(size_t length) {
  std::string text(length, '\0');
  std::ranges::generate(text, [generator = std::mt19937(length)]() mutable {
    // Runs of zeros resemble the padding of a record.
    return generator() % 4 == 0 ? '\0' : static_cast<char>(generator());
  });
  return text;
}

absl::StatusOr<std::string> ReceiveText(Transport& transport, size_t max_length = 100'000) {
  std::string text(max_length, '\0');
  ASSIGN_OR_RETURN(const size_t length, transport.ReceiveBytes(text));
  return text.substr(0, length);
}

void SendText(Transport& transport, std::string_view text) {
  BufferCursor cursor({Buffer::CopyFrom(text)});
  EXPECT_TRUE(transport.SendBytes(cursor).value());
}

// The server's end of a socket pair. A test supplies the client, and can alter its bytes.
class TlsTransportTest : public ::testing::TestWithParam<AesLibrary> {
 protected:
  void SetUp() override {
    if (GetParam() == AesLibrary::kIpsecMb && GetFastestAesLibrary() != GetParam()) {
      GTEST_SKIP() << "the processor lacks AVX-512 with VAES";
    }
    CreateSockets();
  }

  void CreateSockets() {
    std::array<int, 2> handles{};
    RACKFS_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, handles.data()) == 0);
    client_socket_ = std::make_shared<FileDescriptor>(handles[0]);
    server_socket_ = std::make_shared<FileDescriptor>(handles[1]);
    const KeyResolver resolve_key = [](const std::string& /*identity*/) { return "secret"; };
    handshake_.emplace(server_socket_, TlsCredentials{.resolve_key = resolve_key}, true);
  }

  void CompleteHandshake(const std::function<void()>& run_client_step) {
    for (int round = 0; round < 3; ++round) {
      run_client_step();
      EXPECT_OK(handshake_->ContinueHandshake());
    }
    server_ = handshake_->TakeTransport(options_);
  }

  std::shared_ptr<Transport> ConnectClient() {
    TlsHandshake client(client_socket_, client_credentials_, true);
    CompleteHandshake([&] { EXPECT_OK(client.ContinueHandshake()); });
    return client.TakeTransport(options_);
  }

  // Releases up to 0.3.0 use the record layer of OpenSSL.
  SslPointer ConnectOpenSslClient() {
    SslPointer ssl = CreateTlsConnection(client_credentials_);
    SSL_set_fd(ssl.get(), client_socket_->GetValue());
    CompleteHandshake([&] { SSL_do_handshake(ssl.get()); });
    return ssl;
  }

  void ExpectRoundTrip(SSL* client, size_t length) {
    const std::string text = GenerateText(length);
    ASSERT_EQ(SSL_write(client, text.data(), static_cast<int>(length)), length);
    EXPECT_EQ(ReceiveText(*server_).value(), text);
    SendText(*server_, text);
    std::string reply(length, '\0');
    for (size_t offset = 0, read_bytes = 0; offset < length; offset += read_bytes) {
      ASSERT_EQ(SSL_read_ex(client, &reply[offset], length - offset, &read_bytes), 1);
    }
    EXPECT_EQ(reply, text);
  }

  // Returns the ciphertext of `plaintext`, and removes it from the connection.
  std::string CaptureCiphertext(Transport& client, std::string_view plaintext) {
    SendText(client, plaintext);
    PlaintextTransport socket(server_socket_);
    return ReceiveText(socket).value();
  }

  void SendToServer(std::string_view bytes) {
    PlaintextTransport socket(client_socket_);
    SendText(socket, bytes);
  }

  void ExpectReadFailure() {
    EXPECT_THAT(ReceiveText(*server_).status().ToString(), HasSubstr("TLS read failed"));
  }

  TlsTransportOptions options_ = {.library = GetParam()};
  TlsCredentials client_credentials_ = {.key = {"team", "secret"}};
  SharedDescriptor client_socket_;
  SharedDescriptor server_socket_;
  std::optional<TlsHandshake> handshake_;
  std::shared_ptr<Transport> server_;
};

INSTANTIATE_TEST_SUITE_P(Libraries, TlsTransportTest,
                         ::testing::Values(AesLibrary::kOpenSsl, AesLibrary::kIpsecMb),
                         [](const auto& test) {
                           return test.param == AesLibrary::kOpenSsl ? "OpenSsl" : "IpsecMb";
                         });

TEST_P(TlsTransportTest, EncryptsDataAndDecryptsARecordThatArrivesByteByByte) {
  const std::string ciphertext = CaptureCiphertext(*ConnectClient(), "confidential");
  EXPECT_THAT(ciphertext, ::testing::Not(HasSubstr("confidential")));
  std::string plaintext;
  for (const char byte : ciphertext) {
    SendToServer({&byte, 1});
    plaintext += ReceiveText(*server_).value();
  }
  EXPECT_EQ(plaintext, "confidential");
}

TEST_P(TlsTransportTest, ExchangesRecordsOfEverySizeWithOpenSsl) {
  const SslPointer client = ConnectOpenSslClient();
  for (size_t length = 1; length < 1700; ++length) ExpectRoundTrip(client.get(), length);
  for (size_t length = 16'350; length < 16'420; ++length) ExpectRoundTrip(client.get(), length);
  ExpectRoundTrip(client.get(), 90'000);
}

TEST_P(TlsTransportTest, RemovesThePaddingOfOpenSsl) {
  const SslPointer client = ConnectOpenSslClient();
  ASSERT_EQ(SSL_set_block_padding(client.get(), 4096), 1);
  for (const size_t length : {1, 4095, 4096, 16'000, 16'384, 20'000}) {
    ExpectRoundTrip(client.get(), length);
  }
}

TEST_P(TlsTransportTest, UpdatesKeysTogetherWithOpenSsl) {
  options_.key_update_interval_bytes = 1000;
  const SslPointer client = ConnectOpenSslClient();
  static constexpr auto kCountKeyUpdates = [](int is_sent, int /*version*/, int type,
                                              const void* /*message*/, size_t /*length*/,
                                              SSL* /*ssl*/, void* count) {
    if (is_sent == 0 && type == SSL3_RT_HANDSHAKE) ++*static_cast<int*>(count);
  };
  int update_count = 0;
  SSL_set_msg_callback(client.get(), kCountKeyUpdates);
  SSL_set_msg_callback_arg(client.get(), &update_count);

  ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  ExpectRoundTrip(client.get(), 10);
  EXPECT_EQ(update_count, 0);
  ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_REQUESTED), 1);
  ExpectRoundTrip(client.get(), 10);
  EXPECT_EQ(update_count, 1);
  for (int round = 0; round < 3; ++round) ExpectRoundTrip(client.get(), 1000);
  EXPECT_EQ(update_count, 3);
}

TEST_P(TlsTransportTest, AlertFailsTheRead) {
  const SslPointer client = ConnectOpenSslClient();
  SSL_shutdown(client.get());
  ExpectReadFailure();
}

TEST_P(TlsTransportTest, ReturnsNoByteOfARecordWithAnyFlippedBit) {
  const std::string_view plaintext = "secret";
  for (size_t bit = 0; bit < 8 * (plaintext.size() + TlsRecordCipher::kOverheadBytes); ++bit) {
    CreateSockets();
    std::string ciphertext = CaptureCiphertext(*ConnectClient(), plaintext);
    ciphertext[bit / 8] = static_cast<char>(ciphertext[bit / 8] ^ (1U << bit % 8));
    // The suffix completes a record whose length has grown.
    SendToServer(ciphertext + std::string(TlsRecordCipher::kMaxContentBytes, 'x'));
    ExpectReadFailure();
  }
}

TEST_P(TlsTransportTest, RejectsARepeatedRecord) {
  const std::string ciphertext = CaptureCiphertext(*ConnectClient(), "first");
  SendToServer(ciphertext);
  EXPECT_EQ(ReceiveText(*server_).value(), "first");
  SendToServer(ciphertext);
  ExpectReadFailure();
}

TEST_P(TlsTransportTest, RejectsAllRecordsAfterAnOmittedOne) {
  const std::shared_ptr<Transport> client = ConnectClient();
  CaptureCiphertext(*client, "first");
  for (int round = 0; round < 3; ++round) {
    SendText(*client, "later");
    ExpectReadFailure();
  }
}

TEST_P(TlsTransportTest, RejectsItsOwnRecord) {
  ConnectClient();
  SendText(*server_, "reflected");
  PlaintextTransport socket(client_socket_);
  SendToServer(ReceiveText(socket).value());
  ExpectReadFailure();
}

TEST_P(TlsTransportTest, RejectsAuthenticRecordsWithoutAValidType) {
  for (const int type : {0, 20, 22, 24}) {
    CreateSockets();
    ConnectOpenSslClient();
    std::string record(TlsRecordCipher::kOverheadBytes, '\0');
    TlsRecordCipher(client_credentials_.client_secret.value(), GetParam())
        .EncryptRecord(static_cast<RecordType>(type), "", record.data());
    SendToServer(record);
    ExpectReadFailure();
  }
}

TEST_P(TlsTransportTest, CarriesPartsOfAnySizeInBothDirectionsAtOnce) {
  options_.key_update_interval_bytes = 500'000;
  const std::shared_ptr<Transport> client = ConnectClient();
  const Buffer content = Buffer::CopyFrom(GenerateText(4'000'000));
  const auto choose_length = [](std::mt19937& generator) -> size_t {
    return 1 + generator() % (generator() % 200 == 0 ? 600'000 : 300);
  };
  std::vector<std::jthread> threads;
  for (Transport* transport : {client.get(), server_.get()}) {
    threads.emplace_back([&, transport, generator = std::mt19937(threads.size())]() mutable {
      std::vector<Buffer> parts;
      for (size_t offset = 0; offset < content.size(); offset += parts.back().size()) {
        parts.push_back(
            content.Slice(offset, std::min(choose_length(generator), content.size() - offset)));
      }
      BufferCursor cursor(std::move(parts));
      while (!transport->SendBytes(cursor).value()) std::this_thread::yield();
    });
    threads.emplace_back([&, transport, generator = std::mt19937(threads.size())]() mutable {
      std::string text;
      while (text.size() < content.size()) {
        text += ReceiveText(*transport, choose_length(generator)).value();
      }
      EXPECT_TRUE(text == content.GetView());
    });
  }
}

TEST_P(TlsTransportTest, RejectsAClientThatDoesNotSpeakTls) {
  SendToServer("GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(handshake_->ContinueHandshake().status().ToString(),
              HasSubstr("TLS handshake failed"));
}

}  // namespace
}  // namespace rackfs
