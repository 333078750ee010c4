#include <unistd.h>

#include <filesystem>
#include <memory>
#include <string>

#include <boost/asio/io_context.hpp>
#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "common/constants.h"
#include "http/server.h"
#include "runtime/linux/resolver.h"

namespace rackfs::http {
namespace {

using ::testing::HasSubstr;

constexpr size_t kBodyBytes = 4 * kMiB;

struct CertificateOptions {
  int64_t serial_number = 1;
  int64_t start_seconds = -3600;
  int64_t end_seconds = 3600;
  bool has_other_key = false;
  bool has_encrypted_key = false;
};

struct Download {
  int64_t serial_number = 0;
  int key_update_count = 0;
  std::string response;
};

class HttpsTest : public ::testing::Test {
 protected:
  ~HttpsTest() override { std::filesystem::remove(pem_path_); }

  void WriteCertificate(const CertificateOptions& options) const {
    const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const std::shared_ptr<EVP_PKEY> other_key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                              EVP_PKEY_free);
    const std::shared_ptr<X509> certificate(X509_new(), X509_free);
    ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), options.serial_number);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), options.start_seconds);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), options.end_seconds);
    X509_set_pubkey(certificate.get(), key.get());
    ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
    const std::shared_ptr<BIO> file(BIO_new_file(pem_path_.c_str(), "w"), BIO_free);
    ASSERT_EQ(PEM_write_bio_X509(file.get(), certificate.get()), 1);
    std::string passphrase = "passphrase";
    ASSERT_EQ(PEM_write_bio_PrivateKey(file.get(), (options.has_other_key ? other_key : key).get(),
                                       options.has_encrypted_key ? EVP_aes_128_cbc() : nullptr,
                                       nullptr, 0, nullptr,
                                       options.has_encrypted_key ? passphrase.data() : nullptr),
              1);
  }

  ServerOptions MakeServerOptions() const {
    return {.address = "127.0.0.1:0",
            .certificate_path = pem_path_,
            .private_key_path = pem_path_,
            .handler = [](Exchange& exchange) {
              exchange.SendResponse(200, {}, std::string(kBodyBytes, 'x')).IgnoreError();
            }};
  }

  static Download DownloadBody(const Server& server) {
    boost::asio::io_context io_context;
    boost::asio::ip::tcp::socket socket(io_context);
    const std::string url = server.GetUrl();
    socket.connect(ResolveAddressBlocking(url.substr(url.rfind('/') + 1))->front());
    const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    const std::shared_ptr<SSL> tls(SSL_new(context.get()), SSL_free);
    SSL_set_fd(tls.get(), socket.native_handle());
    Download download;
    SSL_set_msg_callback_arg(tls.get(), &download);
    SSL_set_msg_callback(tls.get(),
                         [](int, int, int type, const void* message, size_t, SSL*, void* result) {
                           if (type == SSL3_RT_HANDSHAKE &&
                               *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
                             ++static_cast<Download*>(result)->key_update_count;
                           }
                         });
    if (SSL_connect(tls.get()) != 1) return download;
    download.serial_number =
        ASN1_INTEGER_get(X509_get0_serialNumber(SSL_get0_peer_certificate(tls.get())));
    const std::string request = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
    SSL_write(tls.get(), request.data(), request.size());
    std::string buffer(64 * kKiB, '\0');
    for (size_t size = 0; SSL_read_ex(tls.get(), buffer.data(), buffer.size(), &size) == 1;) {
      download.response.append(buffer, 0, size);
    }
    return download;
  }

  const std::string pem_path_ = ::testing::TempDir() + "/https_test_" + std::to_string(getpid());
};

TEST_F(HttpsTest, NewConnectionGetsTheRenewedCertificate) {
  WriteCertificate({.serial_number = 1});
  const auto server = Server::Start(MakeServerOptions()).value();
  EXPECT_EQ(DownloadBody(*server).serial_number, 1);

  WriteCertificate({.serial_number = 2});

  EXPECT_EQ(DownloadBody(*server).serial_number, 2);
}

TEST_F(HttpsTest, UnusableCertificateIsRefusedAtTheStartAndAsARenewal) {
  WriteCertificate({.serial_number = 7});
  const auto server = Server::Start(MakeServerOptions()).value();
  const auto expect_refusal = [&](const std::string& expected_message) {
    EXPECT_THAT(Server::Start(MakeServerOptions()).status().ToString(),
                HasSubstr(expected_message));
    EXPECT_EQ(DownloadBody(*server).serial_number, 7);
  };

  WriteCertificate({.end_seconds = -60});
  expect_refusal("has expired");
  WriteCertificate({.start_seconds = 1800});
  expect_refusal("not yet valid");
  WriteCertificate({.has_other_key = true});
  expect_refusal("key of the certificate");
  WriteCertificate({.has_encrypted_key = true});
  expect_refusal("unencrypted key");
  std::filesystem::remove(pem_path_);
  expect_refusal("No such file");
}

TEST_F(HttpsTest, ServerCanStartWithAnExpiredCertificateIfThatIsAllowed) {
  WriteCertificate({.end_seconds = -60});
  ServerOptions options = MakeServerOptions();
  options.checks_certificate_dates_at_start = false;

  EXPECT_EQ(DownloadBody(*Server::Start(options).value()).serial_number, 1);
}

TEST_F(HttpsTest, LongResponseUpdatesTheKey) {
  WriteCertificate({});
  ServerOptions options = MakeServerOptions();
  options.key_update_interval_bytes = kMiB;

  const Download download = DownloadBody(*Server::Start(options).value());

  EXPECT_THAT(download.key_update_count, ::testing::AnyOf(3, 4));
  EXPECT_TRUE(download.response.ends_with("\r\n\r\n" + std::string(kBodyBytes, 'x')));
}

}  // namespace
}  // namespace rackfs::http
