#include "mirror/partial_tree.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "client/proto_conversion.h"
#include "common/check.h"

namespace rackfs::mirror {
namespace {

proto::FileInfo ParseFile(const std::string& file) {
  proto::FileInfo encoded;
  RACKFS_CHECK(encoded.ParseFromString(file));
  return encoded;
}

}  // namespace

std::string GetParentPath(std::string_view path) {
  const size_t separator_index = path.rfind('/');
  return std::string(path.substr(0, separator_index == std::string::npos ? 0 : separator_index));
}

bool IsBelow(std::string_view path, std::string_view ancestor) {
  return path.size() > ancestor.size() && path.starts_with(ancestor) &&
         (ancestor.empty() || path[ancestor.size()] == '/');
}

bool DepthFirstOrder::operator()(std::string_view left, std::string_view right) const {
  const auto [left_end, right_end] = std::ranges::mismatch(left, right);
  if (left_end == left.end() || right_end == right.end()) return right_end != right.end();
  const auto get_rank = [](unsigned char byte) { return byte == '/' ? 0 : byte; };
  return get_rank(*left_end) < get_rank(*right_end);
}

std::optional<FileInfo> PartialTree::Entry::DecodeFile() const {
  if (file.empty()) return std::nullopt;
  proto::FileInfo encoded = ParseFile(file);
  if (encoded.is_read_only_snapshot()) encoded.clear_retain_until_unix_ms();
  return DecodeFileInfo(encoded);
}

uint64_t PartialTree::Entry::DecodeLinkSequence() const { return ParseFile(file).link_sequence(); }

bool PartialTree::Entry::IsImmutableAt(int64_t time_unix_ns) const {
  return ParseFile(file).retain_until_unix_ms() > time_unix_ns / 1'000'000;
}

const PartialTree::Entry* PartialTree::FindEntry(std::string_view path) const {
  static const Entry kAbsentEntry;
  if (const auto entry = entries_.find(path); entry != entries_.end()) return &entry->second;
  if (path.empty()) return nullptr;
  const Entry* parent = FindEntry(GetParentPath(path));
  return parent != nullptr && parent->IsComplete() ? &kAbsentEntry : nullptr;
}

std::optional<FileInfo> PartialTree::FindFile(std::string_view path) const {
  const auto entry = entries_.find(path);
  return entry == entries_.end() ? std::nullopt : entry->second.DecodeFile();
}

void PartialTree::SetEntry(const std::string& path, Entry entry, bool is_replaced) {
  const auto [position, is_new] = entries_.try_emplace(path);
  const bool keeps_subtree = entry.is_directory && !is_replaced;
  if (keeps_subtree) entry.is_listed = position->second.is_listed;
  position->second = std::move(entry);
  const auto next = std::next(position);
  if (!keeps_subtree && next != entries_.end() && IsBelow(next->first, path)) {
    entries_.erase(next, FindSubtreeEnd(path));
  }
}

void PartialTree::MoveSubtree(const std::string& old_path, const std::string& new_path) {
  std::vector<std::pair<std::string, Entry>> moved_entries;
  for (auto entry = entries_.find(old_path), end = FindSubtreeEnd(old_path); entry != end;
       ++entry) {
    moved_entries.emplace_back(new_path + entry->first.substr(old_path.size()),
                               std::move(entry->second));
  }
  SetEntry(old_path, {}, /*is_replaced=*/true);
  for (auto& [path, entry] : moved_entries) SetEntry(path, std::move(entry), /*is_replaced=*/true);
}

PartialTree::Entries::iterator PartialTree::FindSubtreeEnd(const std::string& path) {
  // No UTF-8 text has this byte.
  return entries_.lower_bound(path + (path.empty() ? "\xff" : "/\xff"));
}

}  // namespace rackfs::mirror
