#include "metadata/namespace/inode_extras.h"

#include <algorithm>
#include <new>

#include "common/check.h"
#include "metadata/namespace/attribute_packing.h"

namespace rackfs::metadata {

InodeExtras::InodeExtras(std::string_view attributes, RareInodeFields fields) {
  RACKFS_CHECK(attributes.size() <= kMaxAttributesBytes);
  const std::string packed_bytes = attributes.empty() ? "" : PackAttributes(attributes);
  const bool is_packed = packed_bytes.size() < attributes.size();
  CreateBlock(is_packed ? packed_bytes : attributes, is_packed, std::move(fields));
}

std::string InodeExtras::GetAttributes() const {
  if (block_ == nullptr) return "";
  const std::string_view bytes = block_->GetStoredAttributes();
  return block_->is_packed ? UnpackAttributes(bytes) : std::string(bytes);
}

void InodeExtras::SetFields(RareInodeFields fields) {
  if (fields == GetFields()) return;
  const InodeExtras previous = std::move(*this);
  if (previous.block_ == nullptr) return CreateBlock("", /*is_packed=*/false, std::move(fields));
  CreateBlock(previous.block_->GetStoredAttributes(), previous.block_->is_packed,
              std::move(fields));
}

void InodeExtras::CreateBlock(std::string_view stored_attributes, bool is_packed,
                              RareInodeFields fields) {
  static_assert(sizeof(Block) % alignof(RareInodeFields) == 0);
  const bool has_fields = fields != kDefaultFields;
  if (!has_fields && stored_attributes.empty()) return;
  const size_t offset = has_fields ? sizeof(Block) + sizeof(fields) : Block::kHeaderBytes;
  auto* const bytes =
      static_cast<char*>(operator new(std::max(offset + stored_attributes.size(), sizeof(Block))));
  block_ = new (bytes) Block{.reference_count = 1,
                             .attribute_bytes = static_cast<uint16_t>(stored_attributes.size()),
                             .is_packed = is_packed,
                             .has_fields = has_fields};
  if (has_fields) new (bytes + sizeof(Block)) RareInodeFields(std::move(fields));
  std::ranges::copy(stored_attributes, bytes + offset);
}

void InodeExtras::ReleaseBlock() {
  if (block_->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  if (block_->has_fields) std::destroy_at(block_->GetFields());
  operator delete(block_);
}

}  // namespace rackfs::metadata
