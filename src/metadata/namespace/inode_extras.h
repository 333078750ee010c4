#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "common/identifiers.h"

namespace rackfs::metadata {

// How a staging file is charged. Values are part of the snapshot format.
enum class StagingRole : uint8_t {
  kFile = 0,
  // Only the bytes count.
  kPart = 1,
  // Only the bytes count, and as trash.
  kDuplicatePart = 2,
};

// What a staged or trashed inode has instead of a parent.
struct Detachment {
  // The team to whose quota the inode is charged.
  TeamId team_id = kAdministratorTeamId;
  // The time of deletion, or of the last use of a staging file with a key.
  int64_t time_unix_ms = 0;
  // The path at deletion, or the target of a file that was staged at feature level 2 or above.
  std::string path;
  TeamId creator_team_id = kAdministratorTeamId;
  // The owner of a staging file without a key.
  SessionId session_id = 0;
  StagingRole staging_role = StagingRole::kFile;
  // The rest are set from feature level 5 on. The access key that has created a staging file.
  uint64_t creator_key_id = 0;
  // See proto::TrashEntry.
  int64_t previous_change_time_unix_ns = 0;
  std::string renamed_path;
};

// The compact form of proto::StorageRule, which fits into the padding of RareInodeFields.
struct StorageRule {
  bool operator==(const StorageRule&) const = default;

  uint32_t is_set : 1 = false;
  uint32_t is_cold : 1 = false;
  uint32_t min_age_seconds : 30 = 0;
};

// The fields that have their default values in most inodes.
struct RareInodeFields {
  bool operator==(const RareInodeFields&) const = default;

  std::shared_ptr<const Detachment> detachment;
  // For a directory, the latest date of any file that is or was below it.
  int64_t retain_until_unix_ms = 0;
  // The version of a file after its last change other than an append, or zero.
  uint64_t rewrite_version = 0;
  // See proto::Undelete.
  int64_t recovery_time_unix_ms = 0;
  // A serialized proto::LinkHistory, which applies only if `recovery_time_unix_ms` is not zero.
  std::shared_ptr<const std::string> link_history;
  // The team that is charged for the memory of a released inode. Not stored.
  TeamId releasing_team_id = kAdministratorTeamId;
  // Only for a directory.
  StorageRule storage_rule;
};
static_assert(sizeof(RareInodeFields) == 64);

// The attributes and the rare fields of an inode in one immutable allocation, which its copies
// share. An inode with neither has no allocation.
//
// Thread ownership: other threads may read and destroy copies.
class InodeExtras {
 public:
  static constexpr size_t kMaxAttributesBytes = (1 << 14) - 1;

  InodeExtras() = default;
  // `attributes` is a serialized proto::FileInfo that has only attributes, and at most
  // kMaxAttributesBytes.
  InodeExtras(std::string_view attributes, RareInodeFields fields);
  InodeExtras(const InodeExtras& other) : block_(other.block_) {
    if (block_ != nullptr) block_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  InodeExtras(InodeExtras&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  InodeExtras& operator=(InodeExtras other) noexcept {
    std::swap(block_, other.block_);
    return *this;
  }
  ~InodeExtras() {
    if (block_ != nullptr) ReleaseBlock();
  }

  bool HasAttributes() const { return block_ != nullptr && block_->attribute_bytes > 0; }
  std::string GetAttributes() const;
  void SetAttributes(std::string_view attributes) { *this = {attributes, GetFields()}; }

  // Both setters invalidate the reference.
  const RareInodeFields& GetFields() const {
    return block_ != nullptr && block_->has_fields ? *block_->GetFields() : kDefaultFields;
  }
  void SetFields(RareInodeFields fields);

  // The memory of the attributes, which does not depend on the fields.
  size_t GetAttributeMemoryBytes() const {
    return HasAttributes() ? sizeof(Block) + block_->attribute_bytes : 0;
  }

  void Prefetch() const { __builtin_prefetch(block_); }

 private:
  // Followed by the fields, if it has them, and then by the attributes.
  struct Block {
    // Attributes that follow the header directly start in its padding.
    static constexpr size_t kHeaderBytes = 6;

    const RareInodeFields* GetFields() const {
      return reinterpret_cast<const RareInodeFields*>(this + 1);
    }
    size_t GetAttributeOffset() const {
      return has_fields ? sizeof(Block) + sizeof(RareInodeFields) : kHeaderBytes;
    }
    std::string_view GetStoredAttributes() const {
      return {reinterpret_cast<const char*>(this) + GetAttributeOffset(), attribute_bytes};
    }

    std::atomic<uint32_t> reference_count;
    uint16_t attribute_bytes : 14;
    uint16_t is_packed : 1;
    uint16_t has_fields : 1;
  };

  static constinit inline const RareInodeFields kDefaultFields{};

  // Requires that there is no block.
  void CreateBlock(std::string_view stored_attributes, bool is_packed, RareInodeFields fields);
  void ReleaseBlock();

  Block* block_ = nullptr;
};

}  // namespace rackfs::metadata
