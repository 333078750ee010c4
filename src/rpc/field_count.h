#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include <absl/status/status.h>
#include <google/protobuf/descriptor.h>

namespace rackfs {

// Above what the largest valid request has: 10,000 sources and as many discarded ids.
inline constexpr size_t kMaxRequestFieldCount = 1 << 18;

// Returns InvalidArgument if the serialized `messages` of `type` have more than
// kMaxRequestFieldCount values in all, at any depth. A value of two bytes can take a hundred once
// it is parsed, so their size does not bound that work. Each byte of a packed field counts as a
// value.
absl::Status CheckFieldCount(const google::protobuf::Descriptor& type,
                             std::span<const std::string_view> messages);

}  // namespace rackfs
