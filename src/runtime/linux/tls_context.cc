#include "runtime/linux/tls_context.h"

#include <array>

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "common/check.h"

namespace rackfs {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherSuiteId = {0x13, 0x01};

TlsCredentials& GetCredentials(const SSL* ssl) {
  return *static_cast<TlsCredentials*>(SSL_get_app_data(ssl));
}

SSL_SESSION* CreateKeySession(SSL* ssl, const std::string& secret) {
  // OpenSSL limits the length of the key, and secrets have any length.
  std::array<unsigned char, SHA256_DIGEST_LENGTH> key{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), key.data());
  SSL_SESSION* session = SSL_SESSION_new();
  RACKFS_CHECK(session != nullptr &&
               SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuiteId.data())) == 1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int OfferClientKey(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                   size_t* identity_bytes, SSL_SESSION** session) {
  const PresharedKey& key = GetCredentials(ssl).key;
  *identity = reinterpret_cast<const unsigned char*>(key.identity.data());
  *identity_bytes = key.identity.size();
  *session = CreateKeySession(ssl, key.secret);
  return 1;
}

// OpenSSL stops at the first identity for which this returns a session, and verifies its binder.
int FindServerKey(SSL* ssl, const unsigned char* identity, size_t identity_bytes,
                  SSL_SESSION** session) {
  TlsCredentials& credentials = GetCredentials(ssl);
  credentials.key.identity.assign(reinterpret_cast<const char*>(identity), identity_bytes);
  const std::optional<std::string> secret = credentials.resolve_key(credentials.key.identity);
  *session = secret ? CreateKeySession(ssl, *secret) : nullptr;
  return 1;
}

// Returns the wire format of one entry of a protocol list.
std::string EncodeProtocol(std::string_view protocol) {
  return static_cast<char>(protocol.size()) + std::string(protocol);
}

int SelectProtocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_bytes,
                   const unsigned char* offered, unsigned int offered_bytes, void* /*argument*/) {
  const std::string_view protocol = GetCredentials(ssl).protocol;
  const std::string supported = EncodeProtocol(protocol);
  const int result = SSL_select_next_proto(
      const_cast<unsigned char**>(selected), selected_bytes, offered, offered_bytes,
      reinterpret_cast<const unsigned char*>(supported.data()), supported.size());
  // The result may point into either list, and `supported` does not outlive this call.
  *selected = reinterpret_cast<const unsigned char*>(protocol.data());
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

// OpenSSL exposes traffic secrets only as key log lines: "LABEL CLIENT_RANDOM SECRET", in hex.
void StoreTrafficSecret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  TlsCredentials& credentials = GetCredentials(ssl);
  TrafficSecret& secret =
      (is_client ? credentials.client_secret : credentials.server_secret).emplace();
  size_t length = 0;
  RACKFS_CHECK(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &length,
                                     line + text.rfind(' ') + 1, '\0') == 1 &&
               length == secret.bytes.size());
}

SSL_CTX* CreateContext() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  RACKFS_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(context, kCipherSuiteName) == 1 &&
               SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
               SSL_CTX_set_num_tickets(context, 0) == 1);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_keylog_callback(context, StoreTrafficSecret);
  SSL_CTX_set_psk_use_session_callback(context, OfferClientKey);
  SSL_CTX_set_psk_find_session_callback(context, FindServerKey);
  const std::string protocols =
      EncodeProtocol(kEncryptedProtocol) + EncodeProtocol(kPlaintextProtocol);
  RACKFS_CHECK(SSL_CTX_set_alpn_protos(context,
                                       reinterpret_cast<const unsigned char*>(protocols.data()),
                                       protocols.size()) == 0);
  SSL_CTX_set_alpn_select_cb(context, SelectProtocol, nullptr);
  return context;
}

}  // namespace

SslPointer CreateTlsConnection(TlsCredentials& credentials) {
  static SSL_CTX* const context = CreateContext();
  SslPointer ssl(SSL_new(context), SSL_free);
  RACKFS_CHECK(ssl && SSL_set_app_data(ssl.get(), &credentials) == 1);
  if (credentials.resolve_key) {
    SSL_set_accept_state(ssl.get());
  } else {
    SSL_set_connect_state(ssl.get());
    // No certificate authority is loaded, so this rejects a server that answers with a certificate.
    SSL_set_verify(ssl.get(), SSL_VERIFY_PEER, nullptr);
  }
  return ssl;
}

}  // namespace rackfs
