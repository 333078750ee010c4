#include "metadata/queries/file_prefetching.h"

#include <optional>
#include <string_view>
#include <vector>

namespace rackfs::metadata {
namespace {

// Fewer files have too few misses to overlap.
constexpr size_t kMinFileCount = 4;
constexpr int kMaxPrefetchedDepth = 8;
constexpr size_t kCacheLineBytes = 64;

struct Cursor {
  // The part of the path below `slot`. Unless it is empty, it begins with "/".
  std::string_view path;
  InodeSlot slot = kRootSlot;

  std::string_view GetNextName() const { return path.substr(1, path.find('/', 1) - 1); }
};

void PrefetchInode(const Inode& inode) {
  for (size_t offset = 0; offset < sizeof(Inode); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(&inode) + offset);
  }
}

// Moves each cursor one name down. Returns false once no path has a further name.
bool AdvanceCursors(const InodeTable& inodes, std::vector<Cursor>& cursors) {
  const DirectoryIndex& entries = inodes.GetEntries();
  for (const Cursor& cursor : cursors) {
    if (!cursor.path.empty()) entries.PrefetchChild(cursor.slot, cursor.GetNextName());
  }
  bool has_further_name = false;
  for (Cursor& cursor : cursors) {
    if (cursor.path.empty()) continue;
    const std::string_view name = cursor.GetNextName();
    const std::optional<InodeSlot> child = entries.FindProbableChild(cursor.slot, name);
    cursor = child ? Cursor{cursor.path.substr(1 + name.size()), *child} : Cursor();
    PrefetchInode(inodes[cursor.slot]);
    has_further_name |= !cursor.path.empty();
  }
  return has_further_name;
}

}  // namespace

void PrefetchFiles(const Tables& tables, std::span<const proto::FileReference* const> files) {
  if (files.size() < kMinFileCount) return;
  const InodeTable& inodes = tables.inodes;
  std::vector<Cursor> cursors;
  cursors.reserve(files.size());
  for (const proto::FileReference* file : files) {
    const auto slot = static_cast<InodeSlot>(file->file_id());
    if (file->file_id() == 0 && file->path().starts_with('/')) {
      cursors.push_back({.path = file->path()});
    } else if (slot < inodes.GetSlotCount()) {
      cursors.push_back({.slot = slot});
      PrefetchInode(inodes[slot]);
    }
  }
  for (int depth = 0; depth < kMaxPrefetchedDepth; ++depth) {
    if (!AdvanceCursors(inodes, cursors)) break;
  }

  const ExtentStore::Segments& segments = tables.extents.GetSegments();
  std::vector<const ExtentList*> lists;
  lists.reserve(cursors.size());
  for (const Cursor& cursor : cursors) {
    const Inode& inode = inodes[cursor.slot];
    inode.extras.Prefetch();
    if (inode.IsDirectory() || inode.GetFile().extents.GetSize() == 0) continue;
    lists.push_back(&inode.GetFile().extents);
    __builtin_prefetch(&segments[lists.back()->segments.GetLast().slot]);
  }
  for (const ExtentList* list : lists) {
    __builtin_prefetch(segments[list->segments.GetLast().slot].extents.GetView().data());
    tables.extents.PrefetchLastSegment(*list);
  }
}

}  // namespace rackfs::metadata
