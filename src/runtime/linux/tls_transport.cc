#include "runtime/linux/tls_transport.h"

#include <algorithm>
#include <utility>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

using namespace std::string_view_literals;

// The bytes per system call. They stay in the L2 cache between the cipher and the kernel.
constexpr size_t kBatchBytes = 256 * kKiB;

// The KeyUpdate messages of RFC 8446 section 4.6.3.
constexpr std::string_view kKeyUpdate = "\x18\0\0\x01\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\x01\x01"sv;

// Unlike Buffer::Slice(), releases the memory if nothing remains.
void RemovePrefix(Buffer& buffer, size_t length) {
  buffer = length < buffer.size() ? buffer.Slice(length) : Buffer();
}

}  // namespace

TlsTransport::TlsTransport(SharedDescriptor descriptor, const TrafficSecret& sending_secret,
                           const TrafficSecret& receiving_secret,
                           const TlsTransportOptions& options)
    : socket_(std::move(descriptor)),
      key_update_interval_bytes_(options.key_update_interval_bytes),
      receiving_cipher_(receiving_secret, options.library.value_or(GetFastestAesLibrary())),
      sending_cipher_(sending_secret, options.library.value_or(GetFastestAesLibrary())) {}

absl::StatusOr<size_t> TlsTransport::ReceiveBytes(std::span<char> destination) {
  std::span<char> rest = destination;
  for (bool is_socket_drained = false;;) {
    if (receive_status_.ok()) receive_status_ = DecryptRecords(rest);
    RETURN_IF_ERROR(receive_status_);
    if (rest.empty()) return destination.size();
    if (is_socket_drained) break;
    const size_t max_bytes = std::min(rest.size() + TlsRecordCipher::kMaxContentBytes, kBatchBytes);
    const absl::StatusOr<size_t> received_bytes = ReceiveCiphertext(max_bytes);
    // Bytes that precede the end of the stream are returned first. The next call fails again.
    if (!received_bytes.ok() && rest.size() == destination.size()) return received_bytes.status();
    is_socket_drained = received_bytes.value_or(0) < max_bytes;
  }
  // A peer that stalls within a record must not hold the memory of a whole batch.
  received_ciphertext_ = Buffer::CopyFrom(received_ciphertext_.GetView());
  return destination.size() - rest.size();
}

absl::StatusOr<size_t> TlsTransport::ReceiveCiphertext(size_t max_bytes) {
  const size_t offset = received_ciphertext_.size();
  const Buffer buffer = Buffer::Allocate(offset + max_bytes);
  ASSIGN_OR_RETURN(const size_t length, socket_.ReceiveBytes({buffer.data() + offset, max_bytes}));
  if (length == 0) return 0;
  std::ranges::copy(received_ciphertext_.GetView(), buffer.data());
  received_ciphertext_ = buffer.Slice(0, offset + length);
  return length;
}

absl::Status TlsTransport::DecryptRecords(std::span<char>& destination) {
  constexpr size_t kHeaderBytes = TlsRecordCipher::kHeaderBytes;
  while (!destination.empty()) {
    if (!received_plaintext_.empty()) {
      const size_t length =
          received_plaintext_.GetView().copy(destination.data(), destination.size());
      RemovePrefix(received_plaintext_, length);
      destination = destination.subspan(length);
      continue;
    }
    if (received_ciphertext_.size() < kHeaderBytes) break;
    ASSIGN_OR_RETURN(const size_t record_bytes,
                     TlsRecordCipher::ParseRecordSize(received_ciphertext_.GetView()));
    if (received_ciphertext_.size() < record_bytes) break;
    const std::string_view record = received_ciphertext_.GetView().substr(0, record_bytes);
    const bool is_in_place = TlsRecordCipher::GetPlaintextBytes(record) > destination.size();
    char* const output =
        is_in_place ? received_ciphertext_.data() + kHeaderBytes : destination.data();
    ASSIGN_OR_RETURN(const TlsRecordCipher::Content content,
                     receiving_cipher_.DecryptRecord(record, output));
    if (content.type != RecordType::kApplicationData) {
      RETURN_IF_ERROR(HandleControlMessage(content.type, {output, content.length}));
    } else if (is_in_place) {
      received_plaintext_ = received_ciphertext_.Slice(kHeaderBytes, content.length);
    } else {
      destination = destination.subspan(content.length);
    }
    RemovePrefix(received_ciphertext_, record_bytes);
  }
  return absl::OkStatus();
}

// No release sends session tickets or divides a KeyUpdate among records.
absl::Status TlsTransport::HandleControlMessage(RecordType type, std::string_view message) {
  if (type != RecordType::kHandshake ||
      (message != kKeyUpdate && message != kKeyUpdateWithRequest)) {
    return absl::UnavailableError(
        absl::StrFormat("TLS read failed: alert or unexpected message: content_type=%d length=%d",
                        static_cast<int>(type), message.size()));
  }
  if (message == kKeyUpdateWithRequest) needs_key_update_ = true;
  receiving_cipher_.UpdateKey();
  return absl::OkStatus();
}

absl::StatusOr<bool> TlsTransport::SendBytes(BufferCursor& cursor) {
  while (true) {
    ASSIGN_OR_RETURN(const bool is_sent, socket_.SendBytes(unsent_ciphertext_));
    if (!is_sent) return false;
    unsent_ciphertext_ = BufferCursor({});
    if (cursor.GetRemainingBytes() == 0) return true;
    unsent_ciphertext_ = BufferCursor({EncryptBatch(cursor)});
  }
}

// Each part starts a record, so the receiver can read a frame's header without its payload.
Buffer TlsTransport::EncryptBatch(BufferCursor& cursor) {
  constexpr size_t kOverheadBytes = TlsRecordCipher::kOverheadBytes;
  // Parts beyond this number of additional records wait for the next batch.
  constexpr size_t kSpareRecordCount = 64;
  // A header part in front of whole batches must not cause a small final batch.
  const size_t remaining_bytes = cursor.GetRemainingBytes();
  size_t batch_bytes = remaining_bytes < kBatchBytes * 5 / 4 ? remaining_bytes : kBatchBytes;
  size_t record_count = batch_bytes / TlsRecordCipher::kMaxContentBytes + kSpareRecordCount;
  const Buffer ciphertext =
      Buffer::Allocate(kKeyUpdate.size() + batch_bytes + (record_count + 1) * kOverheadBytes);
  char* output = ciphertext.data();
  if (needs_key_update_.exchange(false) || bytes_since_key_update_ >= key_update_interval_bytes_) {
    output = sending_cipher_.EncryptRecord(RecordType::kHandshake, kKeyUpdate, output);
    sending_cipher_.UpdateKey();
    bytes_since_key_update_ = 0;
  }
  for (; batch_bytes > 0 && record_count > 0; --record_count) {
    const std::string_view content = cursor.GetCurrentBytes().substr(
        0, std::min(batch_bytes, TlsRecordCipher::kMaxContentBytes));
    output = sending_cipher_.EncryptRecord(RecordType::kApplicationData, content, output);
    cursor.ConsumeBytes(content.size());
    batch_bytes -= content.size();
    bytes_since_key_update_ += content.size();
  }
  return ciphertext.Slice(0, output - ciphertext.data());
}

}  // namespace rackfs
