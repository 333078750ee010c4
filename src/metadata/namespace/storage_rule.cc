#include "metadata/namespace/storage_rule.h"

#include <absl/strings/str_format.h>

namespace rackfs::metadata {
namespace {

constexpr uint64_t kMaxAgeDays = 10'000;
constexpr uint64_t kMaxAgeSeconds = kMaxAgeDays * 24 * 3600;
static_assert(StorageRule{.min_age_seconds = kMaxAgeSeconds}.min_age_seconds == kMaxAgeSeconds);

}  // namespace

absl::StatusOr<StorageRule> DecodeStorageRule(const proto::StorageRule& rule) {
  if (!proto::StorageClass_IsValid(rule.storage_class())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("unknown storage class: storage_class=%d", rule.storage_class()));
  }
  const bool is_cold = rule.storage_class() == proto::STORAGE_CLASS_COLD;
  if (rule.min_age_seconds() > (is_cold ? kMaxAgeSeconds : 0)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "only the cold class has a minimum age, of at most %d days: min_age_seconds=%d",
        kMaxAgeDays, rule.min_age_seconds()));
  }
  return StorageRule{.is_set = true,
                     .is_cold = is_cold,
                     .min_age_seconds = static_cast<uint32_t>(rule.min_age_seconds())};
}

proto::StorageRule EncodeStorageRule(StorageRule rule) {
  proto::StorageRule encoded;
  if (rule.is_cold) encoded.set_storage_class(proto::STORAGE_CLASS_COLD);
  encoded.set_min_age_seconds(rule.min_age_seconds);
  return encoded;
}

InodeSlot FindRuleDirectory(const InodeTable& inodes, InodeSlot slot) {
  while (slot != kRootSlot && !inodes[slot].extras.GetFields().storage_rule.is_set) {
    slot = inodes[slot].parent;
  }
  return slot;
}

}  // namespace rackfs::metadata
