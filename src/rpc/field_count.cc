#include "rpc/field_count.h"

#include <absl/strings/str_format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace rackfs {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;

constexpr int kMaxDepth = 32;

// Returns false if `bytes` is malformed, or once `field_count` exceeds the limit.
bool CountFields(const Descriptor& type, std::string_view bytes, int depth, size_t& field_count) {
  if (depth > kMaxDepth) return false;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  while (!input.ExpectAtEnd()) {
    const uint32_t tag = input.ReadTag();
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    // No message has a group, whose content SkipField() would not count.
    if (++field_count > kMaxRequestFieldCount ||
        wire_type == WireFormatLite::WIRETYPE_START_GROUP) {
      return false;
    }
    if (wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      continue;
    }
    int length = 0;
    if (!input.ReadVarintSizeAsInt(&length)) return false;
    const std::string_view value = bytes.substr(input.CurrentPosition(), length);
    if (!input.Skip(length)) return false;
    const FieldDescriptor* field = type.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    if (field == nullptr) continue;
    if (field->is_packable()) field_count += value.size();
    if (field->message_type() != nullptr &&
        !CountFields(*field->message_type(), value, depth + 1, field_count)) {
      return false;
    }
  }
  return field_count <= kMaxRequestFieldCount;
}

}  // namespace

absl::Status CheckFieldCount(const Descriptor& type, std::span<const std::string_view> messages) {
  size_t byte_count = 0;
  for (const std::string_view message : messages) byte_count += message.size();
  if (byte_count <= kMaxRequestFieldCount) return absl::OkStatus();
  size_t field_count = 0;
  for (const std::string_view message : messages) {
    if (CountFields(type, message, /*depth=*/0, field_count)) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("request is malformed or has too many fields: type=%s max_field_count=%d",
                        type.name(), kMaxRequestFieldCount));
  }
  return absl::OkStatus();
}

}  // namespace rackfs
