#include "metadata/namespace/directory_index.h"

#include <algorithm>

#include <absl/hash/hash.h>

namespace rackfs::metadata {
namespace {

constexpr size_t kShardCount = 1024;

// A sort key without the concatenation.
struct SortKey {
  explicit SortKey(const Inode& inode) : text(inode.GetName()), has_slash(inode.IsDirectory()) {}
  explicit SortKey(std::string_view key) : text(key) {}

  // Returns -1 beyond the end.
  int GetByte(size_t index) const {
    if (index < text.size()) return static_cast<unsigned char>(text[index]);
    return has_slash && index == text.size() ? '/' : -1;
  }

  bool operator<(const SortKey& other) const {
    const size_t length = std::min(text.size(), other.text.size());
    const int order = text.substr(0, length).compare(other.text.substr(0, length));
    if (order != 0) return order < 0;
    return std::pair(GetByte(length), GetByte(length + 1)) <
           std::pair(other.GetByte(length), other.GetByte(length + 1));
  }

  std::string_view text;
  bool has_slash = false;
};

}  // namespace

std::string GetSortKey(const Inode& inode) {
  return std::string(inode.GetName()) + (inode.IsDirectory() ? "/" : "");
}

bool DirectoryIndex::Equality::operator()(const HashEntry& entry, const HashKey& key) const {
  if (entry.hash != key.hash) return false;
  const Inode& inode = (*inodes)[entry.slot];
  return inode.parent == key.parent && inode.GetName() == key.name;
}

bool DirectoryIndex::Equality::operator()(const HashEntry& left, const HashEntry& right) const {
  const Inode& inode = (*inodes)[right.slot];
  return (*this)(left, HashKey{right.hash, inode.parent, inode.GetName()});
}

bool DirectoryIndex::Order::operator()(const OrderEntry& left, const OrderEntry& right) const {
  if (left.parent != right.parent) return left.parent < right.parent;
  return SortKey((*inodes)[left.slot]) < SortKey((*inodes)[right.slot]);
}

bool DirectoryIndex::Order::operator()(const OrderEntry& entry, const OrderKey& key) const {
  if (entry.parent != key.parent) return entry.parent < key.parent;
  return SortKey((*inodes)[entry.slot]) < SortKey(key.sort_key);
}

bool DirectoryIndex::Order::operator()(const OrderKey& key, const OrderEntry& entry) const {
  if (entry.parent != key.parent) return key.parent < entry.parent;
  return SortKey(key.sort_key) < SortKey((*inodes)[entry.slot]);
}

DirectoryIndex::DirectoryIndex(const Inodes& inodes)
    : inodes_(inodes),
      shards_(kShardCount, HashShard(0, Hasher(), Equality{&inodes})),
      ordered_entries_(Order{&inodes}) {}

std::optional<InodeSlot> DirectoryIndex::FindChild(InodeSlot parent, std::string_view name) const {
  const auto [shard_index, key] = MakeHashKey(parent, name);
  const HashShard& shard = shards_[shard_index];
  const auto entry = shard.find(key);
  if (entry == shard.end()) return std::nullopt;
  return entry->slot;
}

void DirectoryIndex::PrefetchChild(InodeSlot parent, std::string_view name) const {
  const auto [shard_index, key] = MakeHashKey(parent, name);
  shards_[shard_index].prefetch(key);
}

std::optional<InodeSlot> DirectoryIndex::FindProbableChild(InodeSlot parent,
                                                           std::string_view name) const {
  const auto [shard_index, key] = MakeHashKey(parent, name);
  const auto entry = shards_[shard_index].find(HashOnlyKey{key.hash});
  if (entry == shards_[shard_index].end()) return std::nullopt;
  return entry->slot;
}

void DirectoryIndex::VisitChildren(InodeSlot parent, std::string_view first_key,
                                   absl::FunctionRef<bool(InodeSlot)> visitor) const {
  auto entry = ordered_entries_.lower_bound(OrderKey{parent, first_key});
  while (entry != ordered_entries_.end() && entry->parent == parent && visitor(entry->slot)) {
    ++entry;
  }
}

void DirectoryIndex::AddEntry(InodeSlot slot) {
  AddHashEntry(slot);
  ordered_entries_.insert({inodes_[slot].parent, slot});
}

void DirectoryIndex::RemoveEntry(InodeSlot slot) {
  const Inode& inode = inodes_[slot];
  const auto [shard_index, key] = MakeHashKey(inode.parent, inode.GetName());
  shards_[shard_index].erase(key);
  ordered_entries_.erase(OrderEntry{inode.parent, slot});
}

bool DirectoryIndex::Rebuild() {
  std::vector<OrderEntry> entries;
  for (InodeSlot slot = kRootSlot + 1; slot < inodes_.GetSize(); ++slot) {
    if (inodes_[slot].state != InodeState::kLinked) continue;
    if (!AddHashEntry(slot)) return false;
    entries.push_back({inodes_[slot].parent, slot});
  }
  // Sorting one directory at a time keeps its inodes in the cache.
  std::ranges::sort(entries, {}, &OrderEntry::parent);
  for (auto first = entries.begin(); first != entries.end();) {
    const auto last =
        std::ranges::upper_bound(first, entries.end(), first->parent, {}, &OrderEntry::parent);
    std::sort(first, last, Order{&inodes_});
    for (; first != last; ++first) ordered_entries_.insert(ordered_entries_.end(), *first);
  }
  return true;
}

std::pair<size_t, DirectoryIndex::HashKey> DirectoryIndex::MakeHashKey(InodeSlot parent,
                                                                       std::string_view name) {
  const uint64_t hash = absl::HashOf(parent, name);
  return {(hash >> 32) % kShardCount, {static_cast<uint32_t>(hash), parent, name}};
}

bool DirectoryIndex::AddHashEntry(InodeSlot slot) {
  const auto [shard_index, key] = MakeHashKey(inodes_[slot].parent, inodes_[slot].GetName());
  return shards_[shard_index].insert(HashEntry{key.hash, slot}).second;
}

}  // namespace rackfs::metadata
