#include "metadata/namespace/directory_index.h"

#include <algorithm>
#include <atomic>

#include <absl/hash/hash.h>

#include "common/parallel_ranges.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kShardCount = 4096;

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

// Calls `build_shard(index, entries)` for each shard, with the entries in slot order. For each
// linked inode, `make_entry(slot)` returns its shard and its entry. Both run on several threads.
template <typename Entry>
void BuildShards(const Inodes& inodes, size_t shard_count, auto make_entry, auto build_shard) {
  auto ranges =
      MapParallelRanges(inodes.GetSize(), kMinParallelElementCount, [&](size_t begin, size_t end) {
        std::vector<std::vector<Entry>> shards(shard_count);
        for (InodeSlot slot = std::max<InodeSlot>(begin, kRootSlot + 1); slot < end; ++slot) {
          if (inodes[slot].state != InodeState::kLinked) continue;
          const auto [shard_index, entry] = make_entry(slot);
          shards[shard_index].push_back(entry);
        }
        return shards;
      });
  // Shards differ in size, so each thread takes the next one.
  std::atomic<size_t> next_index = 0;
  RunParallelRanges(ranges.size(), 1, [&](size_t /*begin*/, size_t /*end*/) {
    std::vector<Entry> entries;
    for (size_t index = next_index++; index < shard_count; index = next_index++) {
      entries.clear();
      for (auto& shards : ranges) {
        const std::vector<Entry> part = std::move(shards[index]);
        entries.insert(entries.end(), part.begin(), part.end());
      }
      build_shard(index, entries);
    }
  });
}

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
      order_shards_(kDirectoryShardCount, OrderShard(Order{&inodes})) {}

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
  const OrderShard& entries = order_shards_[GetDirectoryShard(parent)];
  auto entry = entries.lower_bound(OrderKey{parent, first_key});
  while (entry != entries.end() && entry->parent == parent && visitor(entry->slot)) {
    ++entry;
  }
}

void DirectoryIndex::AddEntry(InodeSlot slot) {
  const Inode& inode = inodes_[slot];
  const auto [shard_index, key] = MakeHashKey(inode.parent, inode.GetName());
  shards_[shard_index].insert(HashEntry{key.hash, slot});
  order_shards_[GetDirectoryShard(inode.parent)].insert({inode.parent, slot});
}

void DirectoryIndex::RemoveEntry(InodeSlot slot) {
  const Inode& inode = inodes_[slot];
  const auto [shard_index, key] = MakeHashKey(inode.parent, inode.GetName());
  shards_[shard_index].erase(key);
  order_shards_[GetDirectoryShard(inode.parent)].erase(OrderEntry{inode.parent, slot});
}

bool DirectoryIndex::Rebuild(absl::FunctionRef<void(const Inode&)> visitor) {
  if (!RebuildHashShards()) return false;
  RebuildOrderShards(visitor);
  return true;
}

bool DirectoryIndex::RebuildHashShards() {
  std::atomic<bool> is_unique = true;
  const auto make_entry = [&](InodeSlot slot) {
    const auto [shard_index, key] = MakeHashKey(inodes_[slot].parent, inodes_[slot].GetName());
    return std::pair(shard_index, HashEntry{key.hash, slot});
  };
  const auto build_shard = [&](size_t index, const std::vector<HashEntry>& entries) {
    shards_[index].reserve(entries.size());
    shards_[index].insert(entries.begin(), entries.end());
    if (shards_[index].size() != entries.size()) is_unique = false;
  };
  BuildShards<HashEntry>(inodes_, kShardCount, make_entry, build_shard);
  return is_unique;
}

void DirectoryIndex::RebuildOrderShards(absl::FunctionRef<void(const Inode&)> visitor) {
  const auto make_entry = [&](InodeSlot slot) {
    const InodeSlot parent = inodes_[slot].parent;
    return std::pair(GetDirectoryShard(parent), OrderEntry{parent, slot});
  };
  const auto build_shard = [&](size_t index, std::vector<OrderEntry>& entries) {
    // Sorting one directory at a time keeps its inodes in the cache.
    std::ranges::sort(entries, {},
                      [](OrderEntry entry) { return uint64_t{entry.parent} << 32 | entry.slot; });
    OrderShard& shard = order_shards_[index];
    for (auto first = entries.begin(); first != entries.end();) {
      const auto last =
          std::ranges::upper_bound(first, entries.end(), first->parent, {}, &OrderEntry::parent);
      if (!std::is_sorted(first, last, Order{&inodes_})) std::sort(first, last, Order{&inodes_});
      for (; first != last; ++first) {
        shard.insert(shard.end(), *first);
        visitor(inodes_[first->slot]);
      }
    }
  };
  BuildShards<OrderEntry>(inodes_, kDirectoryShardCount, make_entry, build_shard);
}

std::pair<size_t, DirectoryIndex::HashKey> DirectoryIndex::MakeHashKey(InodeSlot parent,
                                                                       std::string_view name) {
  const uint64_t hash = absl::HashOf(parent, name);
  // x (4 - x) / 3 makes the last shard twice as large as the first. The shards then double their
  // capacity at different times, so the memory of an entry is the same at any number of entries.
  const uint64_t x = hash >> 48;
  const uint64_t position = x * ((4 << 16) - x) / 3;
  return {position * kShardCount >> 32, {static_cast<uint32_t>(hash), parent, name}};
}

}  // namespace rackfs::metadata
