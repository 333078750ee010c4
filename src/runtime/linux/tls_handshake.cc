#include "runtime/linux/tls_handshake.h"

#include <utility>

#include <openssl/err.h>

#include "common/check.h"
#include "common/status.h"

namespace rackfs {
namespace {

// Consumes the error queue of this thread.
absl::Status TakeTlsError() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return absl::UnavailableError(absl::StrFormat("TLS handshake failed: %s",
                                                reason != nullptr ? reason : "connection closed"));
}

absl::Status TakeHandshakeError() {
  switch (ERR_GET_REASON(ERR_peek_error())) {
    // The alerts of a server for an unknown identity and for a wrong secret.
    case SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE:
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    // The same causes at the server, which has no certificate to fall back on.
    case SSL_R_NO_SUITABLE_SIGNATURE_ALGORITHM:
    case SSL_R_BINDER_DOES_NOT_VERIFY:
    // The server does not know the key and offers a certificate.
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
      return absl::UnauthenticatedError(absl::StrFormat(
          "the key is unknown or its secret is wrong (%s)", TakeTlsError().message()));
    default:
      return TakeTlsError();
  }
}

long ControlBio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {  // NOLINT(*-int)
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

}  // namespace

TlsHandshake::TlsHandshake(SharedDescriptor descriptor, TlsCredentials credentials,
                           bool use_encryption)
    : descriptor_(std::move(descriptor)),
      socket_(descriptor_),
      credentials_(std::move(credentials)),
      ssl_(CreateTlsConnection(credentials_)) {
  credentials_.protocol = use_encryption ? kEncryptedProtocol : kPlaintextProtocol;
  BIO* bio = CreateBio(*this);
  SSL_set_bio(ssl_.get(), bio, bio);
}

absl::StatusOr<std::optional<IoDirection>> TlsHandshake::ContinueHandshake() {
  while (true) {
    absl::StatusOr<bool> step_result = true;
    if (!is_handshake_complete_) step_result = RunHandshakeStep();
    // After a failed step, this sends the alert.
    const absl::StatusOr<bool> is_flushed = FlushOutput();
    ASSIGN_OR_RETURN(is_handshake_complete_, step_result);
    RETURN_IF_ERROR(is_flushed.status());
    if (!*is_flushed) return IoDirection::kWrite;
    if (is_handshake_complete_) return std::nullopt;
    ASSIGN_OR_RETURN(const bool has_input, ReceiveInput());
    if (!has_input) return IoDirection::kRead;
  }
}

absl::StatusOr<bool> TlsHandshake::RunHandshakeStep() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) {
    if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
    return TakeHandshakeError();
  }
  if (SSL_session_reused(ssl_.get()) != 1) {
    return absl::UnauthenticatedError("the peer did not authenticate with the pre-shared key");
  }
  const unsigned char* name = nullptr;
  unsigned int name_bytes = 0;
  SSL_get0_alpn_selected(ssl_.get(), &name, &name_bytes);
  const std::string_view protocol(reinterpret_cast<const char*>(name), name_bytes);
  if (protocol != kEncryptedProtocol && protocol != kPlaintextProtocol) {
    return absl::UnavailableError("the peer did not negotiate a known application protocol");
  }
  use_encryption_ = protocol == kEncryptedProtocol;
  return true;
}

std::shared_ptr<Transport> TlsHandshake::TakeTransport(const TlsTransportOptions& options) {
  // A second transport would repeat the nonces of the first.
  RACKFS_CHECK(is_handshake_complete_ && descriptor_ != nullptr);
  if (!use_encryption_) return std::make_shared<PlaintextTransport>(std::move(descriptor_));
  const auto& client_secret = credentials_.client_secret;
  const auto& server_secret = credentials_.server_secret;
  RACKFS_CHECK(client_secret && server_secret);
  return std::make_shared<TlsTransport>(std::move(descriptor_),
                                        IsAccepting() ? *server_secret : *client_secret,
                                        IsAccepting() ? *client_secret : *server_secret, options);
}

absl::StatusOr<bool> TlsHandshake::ReceiveInput() {
  const Buffer buffer = Buffer::Allocate(requested_input_bytes_);
  ASSIGN_OR_RETURN(const size_t length, socket_.ReceiveBytes({buffer.data(), buffer.size()}));
  input_ = buffer.Slice(0, length);
  return length > 0;
}

absl::StatusOr<bool> TlsHandshake::FlushOutput() {
  while (true) {
    ASSIGN_OR_RETURN(const bool is_sent, socket_.SendBytes(unsent_output_));
    if (!is_sent || new_output_.empty()) return is_sent;
    unsent_output_ = BufferCursor({Buffer::CopyFrom(std::exchange(new_output_, {}))});
  }
}

BIO* TlsHandshake::CreateBio(TlsHandshake& handshake) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rackfs");
    RACKFS_CHECK(result != nullptr && BIO_meth_set_read_ex(result, ReadBio) == 1 &&
                 BIO_meth_set_write_ex(result, WriteBio) == 1 &&
                 BIO_meth_set_ctrl(result, ControlBio) == 1);
    return result;
  }();
  BIO* bio = BIO_new(method);
  RACKFS_CHECK(bio != nullptr);
  BIO_set_data(bio, &handshake);
  BIO_set_init(bio, 1);
  return bio;
}

int TlsHandshake::ReadBio(BIO* bio, char* data, size_t capacity, size_t* read_bytes) {
  auto& handshake = *static_cast<TlsHandshake*>(BIO_get_data(bio));
  Buffer& input = handshake.input_;
  BIO_clear_retry_flags(bio);
  *read_bytes = input.GetView().copy(data, capacity);
  input = *read_bytes < input.size() ? input.Slice(*read_bytes) : Buffer();
  if (*read_bytes > 0) return 1;
  // Without read-ahead, OpenSSL requests exactly the rest of the current record or record header.
  handshake.requested_input_bytes_ = capacity;
  BIO_set_retry_read(bio);
  return 0;
}

int TlsHandshake::WriteBio(BIO* bio, const char* data, size_t length, size_t* written_bytes) {
  static_cast<TlsHandshake*>(BIO_get_data(bio))->new_output_.append(data, length);
  *written_bytes = length;
  return 1;
}

}  // namespace rackfs
