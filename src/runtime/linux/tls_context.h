#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include <openssl/ssl.h>

#include "runtime/linux/tls_record_cipher.h"
#include "runtime/network.h"

namespace rackfs {

using SslPointer = std::unique_ptr<SSL, decltype(&SSL_free)>;

// The application protocols (RFC 7301). With the second, both sides continue without TLS.
inline constexpr std::string_view kEncryptedProtocol = "rackfs/1";
inline constexpr std::string_view kPlaintextProtocol = "rackfs/1-plaintext";

// The keys of one handshake. A server sets `resolve_key`, and the handshake sets `key.identity` to
// the identity that the client offered last. A client sets `key`.
struct TlsCredentials {
  PresharedKey key;
  KeyResolver resolve_key;
  // The application protocol that a server selects. A client offers both.
  std::string_view protocol = kEncryptedProtocol;
  // The handshake sets these.
  std::optional<TrafficSecret> client_secret;
  std::optional<TrafficSecret> server_secret;
};

// Returns a TLS 1.3 connection that authenticates only with external pre-shared keys, with an
// ephemeral key exchange and AES-128-GCM. `credentials` must outlive it. Thread-safe.
SslPointer CreateTlsConnection(TlsCredentials& credentials);

}  // namespace rackfs
