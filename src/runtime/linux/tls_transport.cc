#include "runtime/linux/tls_transport.h"

#include <algorithm>

#include <openssl/err.h>

#include "common/check.h"
#include "common/constants.h"
#include "common/status.h"
#include "runtime/linux/tls_limits.h"

namespace rackfs {
namespace {

// The bytes per system call. They stay in the L2 cache between the cipher and the kernel.
constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kRecordOverheadAllowanceBytes = 1 * kKiB;

// Consumes the error queue of this thread.
absl::Status TakeTlsError(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return absl::UnavailableError(absl::StrFormat("TLS %s failed: %s", operation,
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
          "the key is unknown or its secret is wrong (%s)", TakeTlsError("handshake").message()));
    default:
      return TakeTlsError("handshake");
  }
}

long ControlBio(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {  // NOLINT(*-int)
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

}  // namespace

TlsTransport::TlsTransport(SharedDescriptor descriptor, TlsCredentials credentials,
                           bool use_encryption)
    : socket_(std::move(descriptor)),
      credentials_(std::move(credentials)),
      ssl_(CreateTlsConnection(credentials_)) {
  credentials_.protocol = use_encryption ? kEncryptedProtocol : kPlaintextProtocol;
  BIO* bio = CreateBio(*this);
  SSL_set_bio(ssl_.get(), bio, bio);
}

absl::StatusOr<std::optional<IoDirection>> TlsTransport::ContinueHandshake() {
  while (true) {
    absl::StatusOr<bool> step_result = true;
    if (!is_handshake_complete_) step_result = RunHandshakeStep();
    // After a failed step, this sends the alert.
    const absl::StatusOr<bool> is_flushed = FlushCiphertext();
    ASSIGN_OR_RETURN(is_handshake_complete_, step_result);
    RETURN_IF_ERROR(is_flushed.status());
    if (!*is_flushed) return IoDirection::kWrite;
    if (is_handshake_complete_) return std::nullopt;
    ASSIGN_OR_RETURN(const bool has_input, ReceiveCiphertext(requested_ciphertext_bytes_));
    if (!has_input) return IoDirection::kRead;
  }
}

absl::StatusOr<bool> TlsTransport::RunHandshakeStep() {
  const MutexLock lock(mutex_);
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

absl::StatusOr<size_t> TlsTransport::ReceiveBytes(std::span<char> destination) {
  // SSL_get_error() requires an empty error queue.
  ERR_clear_error();
  size_t total_bytes = 0;
  bool is_socket_drained = false;
  while (total_bytes < destination.size()) {
    ASSIGN_OR_RETURN(const size_t record_bytes, DecryptRecord(destination.subspan(total_bytes)));
    total_bytes += record_bytes;
    if (record_bytes > 0) continue;
    if (is_socket_drained) break;
    const size_t max_bytes =
        std::min<size_t>(destination.size() - total_bytes + SSL3_RT_MAX_PLAIN_LENGTH, kBatchBytes);
    const absl::StatusOr<bool> has_input = ReceiveCiphertext(max_bytes);
    // Bytes that precede the end of the stream are returned first. The next call fails again.
    if (!has_input.ok() && total_bytes == 0) return has_input.status();
    is_socket_drained = received_ciphertext_.size() < max_bytes;
  }
  return total_bytes;
}

absl::StatusOr<bool> TlsTransport::SendBytes(BufferCursor& cursor) {
  while (true) {
    ASSIGN_OR_RETURN(const bool is_flushed, FlushCiphertext());
    if (!is_flushed || cursor.GetRemainingBytes() == 0) return is_flushed;
    RETURN_IF_ERROR(EncryptBatch(cursor));
  }
}

absl::StatusOr<bool> TlsTransport::ReceiveCiphertext(size_t max_bytes) {
  const Buffer buffer = Buffer::Allocate(max_bytes);
  ASSIGN_OR_RETURN(const size_t received_bytes, socket_.ReceiveBytes({buffer.data(), max_bytes}));
  if (received_bytes > 0) received_ciphertext_ = buffer.Slice(0, received_bytes);
  return received_bytes > 0;
}

absl::StatusOr<size_t> TlsTransport::DecryptRecord(std::span<char> destination) {
  const MutexLock lock(mutex_);
  if (received_ciphertext_.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  size_t read_bytes = 0;
  if (SSL_read_ex(ssl_.get(), destination.data(), destination.size(), &read_bytes) == 1) {
    return read_bytes;
  }
  if (SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return 0;
  return TakeTlsError("read");
}

absl::Status TlsTransport::EncryptBatch(BufferCursor& cursor) {
  const MutexLock lock(mutex_);
  if (bytes_since_key_update_ >= kKeyUpdateIntervalBytes) {
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
      return TakeTlsError("key update");
    }
    bytes_since_key_update_ = 0;
  }
  // A header part in front of whole batches must not cause a small final batch.
  const size_t remaining_bytes = cursor.GetRemainingBytes();
  size_t batch_bytes = remaining_bytes < kBatchBytes * 5 / 4 ? remaining_bytes : kBatchBytes;
  bytes_since_key_update_ += batch_bytes;
  new_ciphertext_.reserve(batch_bytes + kRecordOverheadAllowanceBytes);
  while (batch_bytes > 0) {
    const std::string_view plaintext = cursor.GetCurrentBytes().substr(0, batch_bytes);
    size_t written_bytes = 0;
    if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_bytes) != 1) {
      return TakeTlsError("write");
    }
    cursor.ConsumeBytes(written_bytes);
    batch_bytes -= written_bytes;
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> TlsTransport::FlushCiphertext() {
  while (true) {
    ASSIGN_OR_RETURN(const bool is_sent, socket_.SendBytes(unsent_ciphertext_));
    if (!is_sent) return false;
    unsent_ciphertext_ = BufferCursor({});
    const MutexLock lock(mutex_);
    if (new_ciphertext_.empty()) return true;
    const auto storage = std::make_shared<std::string>(std::move(new_ciphertext_));
    new_ciphertext_.clear();
    unsent_ciphertext_ =
        BufferCursor({Buffer(std::shared_ptr<char>(storage, storage->data()), storage->size())});
  }
}

BIO* TlsTransport::CreateBio(TlsTransport& transport) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rackfs");
    RACKFS_CHECK(result != nullptr && BIO_meth_set_read_ex(result, ReadBio) == 1 &&
                 BIO_meth_set_write_ex(result, WriteBio) == 1 &&
                 BIO_meth_set_ctrl(result, ControlBio) == 1);
    return result;
  }();
  BIO* bio = BIO_new(method);
  RACKFS_CHECK(bio != nullptr);
  BIO_set_data(bio, &transport);
  BIO_set_init(bio, 1);
  return bio;
}

int TlsTransport::ReadBio(BIO* bio, char* data, size_t capacity, size_t* read_bytes) {
  auto& transport = *static_cast<TlsTransport*>(BIO_get_data(bio));
  Buffer& ciphertext = transport.received_ciphertext_;
  BIO_clear_retry_flags(bio);
  *read_bytes = ciphertext.GetView().copy(data, capacity);
  ciphertext = *read_bytes < ciphertext.size() ? ciphertext.Slice(*read_bytes) : Buffer();
  if (*read_bytes > 0) return 1;
  // Without read-ahead, OpenSSL requests exactly the rest of the current record or record header.
  transport.requested_ciphertext_bytes_ = capacity;
  BIO_set_retry_read(bio);
  return 0;
}

int TlsTransport::WriteBio(BIO* bio, const char* data, size_t length, size_t* written_bytes) {
  static_cast<TlsTransport*>(BIO_get_data(bio))->new_ciphertext_.append(data, length);
  *written_bytes = length;
  return 1;
}

}  // namespace rackfs
