#include "protocol/request_batch.h"

#include <absl/strings/str_format.h>
#include <boost/endian/conversion.hpp>

namespace rackfs {
namespace {

constexpr size_t kPrefixBytes = 4;

// Appends the prefix and `length` bytes, and returns the address of those bytes.
char* ExtendBatch(size_t length, std::string& batch) {
  batch.resize(batch.size() + kPrefixBytes + length);
  char* const message = batch.data() + batch.size() - length;
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(message - kPrefixBytes), length);
  return message;
}

}  // namespace

void AppendToBatch(std::string_view serialized_message, std::string& batch) {
  serialized_message.copy(ExtendBatch(serialized_message.size(), batch), serialized_message.size());
}

void AppendToBatch(const google::protobuf::MessageLite& message, std::string& batch) {
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(ExtendBatch(message.ByteSizeLong(), batch)));
}

absl::StatusOr<std::vector<std::string_view>> SplitBatch(std::string_view batch) {
  std::vector<std::string_view> messages;
  while (batch.size() >= kPrefixBytes && messages.size() < kMaxRequestsPerBatch) {
    const size_t length =
        boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(batch.data()));
    if (length > batch.size() - kPrefixBytes) break;
    messages.push_back(batch.substr(kPrefixBytes, length));
    batch.remove_prefix(kPrefixBytes + length);
  }
  if (batch.empty()) return messages;
  return absl::InvalidArgumentError(absl::StrFormat(
      "batch is truncated or too long: message_count=%d max_message_count=%d remaining_bytes=%d",
      messages.size(), kMaxRequestsPerBatch, batch.size()));
}

bool IsBatchable(const proto::MutationRequest& request) {
  using Request = proto::MutationRequest;
  switch (request.operation_case()) {
    case Request::kCommit:
      return !request.commit().create().overwrite();
    case Request::kPublishStagingFile:
      return !request.publish_staging_file().target().overwrite();
    case Request::kOpenOrCreateFile:
    case Request::kCreateStagingFile:
      return true;
    case Request::kCreateDirectory:
      // Below feature level 3, the leader drops these fields only outside a batch.
      return request.create_directory().attributes().empty() &&
             request.create_directory().replaced_attribute_prefix().empty();
    default:
      return false;
  }
}

bool IsBatchable(const proto::QueryRequest& request) {
  return request.has_lookup_extents() ||
         (request.has_get_file_info() && !request.get_file_info().include_verification_time());
}

}  // namespace rackfs
