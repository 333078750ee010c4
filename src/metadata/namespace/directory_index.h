#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "common/copy_on_write.h"
#include "metadata/namespace/inode.h"

namespace rackfs::metadata {

using Inodes = CopyOnWriteArray<Inode, 32>;

// Returns the name, plus "/" for a directory.
std::string GetSortKey(const Inode& inode);

// Finds linked inodes by parent and name, and lists them in order of their sort key. It stores only
// slots, so the parent, name and type of an inode must not change while it is indexed.
//
// Lifetime: `inodes` must outlive the index.
class DirectoryIndex {
 public:
  explicit DirectoryIndex(const Inodes& inodes);

  std::optional<InodeSlot> FindChild(InodeSlot parent, std::string_view name) const;

  // For prefetching. Neither reads an inode, so the second can return one with an equal hash.
  void PrefetchChild(InodeSlot parent, std::string_view name) const;
  std::optional<InodeSlot> FindProbableChild(InodeSlot parent, std::string_view name) const;

  // Visits the children of `parent` whose sort key is at least `first_key`, until `visitor` returns
  // false. `visitor` must not change the index.
  void VisitChildren(InodeSlot parent, std::string_view first_key,
                     absl::FunctionRef<bool(InodeSlot)> visitor) const;

  void AddEntry(InodeSlot slot);
  void RemoveEntry(InodeSlot slot);

  // Indexes every linked inode, on all cores if there are many, and passes it to `visitor`. One
  // thread visits all entries of a directory shard. Returns false if two have the same parent and
  // name.
  bool Rebuild(absl::FunctionRef<void(const Inode&)> visitor);

 private:
  struct HashEntry {
    uint32_t hash;
    InodeSlot slot;
  };
  struct HashKey {
    uint32_t hash;
    InodeSlot parent;
    std::string_view name;
  };
  struct HashOnlyKey {
    uint32_t hash;
  };
  // The stored hash lets a shard grow without reading inodes.
  struct Hasher {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return key.hash; }
  };
  struct Equality {
    using is_transparent = void;
    bool operator()(const HashEntry& entry, const HashKey& key) const;
    bool operator()(const HashEntry& entry, HashOnlyKey key) const {
      return entry.hash == key.hash;
    }
    bool operator()(const HashEntry& left, const HashEntry& right) const;
    const Inodes* inodes;
  };
  using HashShard = absl::flat_hash_set<HashEntry, Hasher, Equality>;

  struct OrderEntry {
    InodeSlot parent;
    InodeSlot slot;
  };
  struct OrderKey {
    InodeSlot parent;
    std::string_view sort_key;
  };
  struct Order {
    using is_transparent = void;
    bool operator()(const OrderEntry& left, const OrderEntry& right) const;
    bool operator()(const OrderEntry& entry, const OrderKey& key) const;
    bool operator()(const OrderKey& key, const OrderEntry& entry) const;
    const Inodes* inodes;
  };

  using OrderShard = absl::btree_set<OrderEntry, Order>;

  // Returns the index of the shard and the key within it.
  static std::pair<size_t, HashKey> MakeHashKey(InodeSlot parent, std::string_view name);
  bool RebuildHashShards();
  void RebuildOrderShards(absl::FunctionRef<void(const Inode&)> visitor);

  const Inodes& inodes_;
  // Sharded so that no single rehash stalls a command. Never iterated.
  std::vector<HashShard> shards_;
  // Indexed by GetDirectoryShard().
  std::vector<OrderShard> order_shards_;
};

}  // namespace rackfs::metadata
