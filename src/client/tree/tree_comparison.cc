#include "client/tree/tree_comparison.h"

#include <deque>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/status.h"

namespace rackfs {
namespace {

// The subdirectories of one directory whose listings are requested ahead, to hide the round trips.
constexpr size_t kPrefetchedDirectoryCount = 16;

struct PendingListings {
  TreeReader::PendingListing source;
  TreeReader::PendingListing destination;
};

bool HasDirectory(const EntryPair& pair) {
  return IsDirectory(pair.source) || IsDirectory(pair.destination);
}

PendingListings StartListings(const TreeComparison& trees, const EntryPair& pair) {
  const auto start_listing = [&](const TreeReader& reader,
                                 const TreeEntry* entry) -> TreeReader::PendingListing {
    if (IsDirectory(entry)) return reader.StartListing(pair.path, *entry);
    return [] { return std::vector<TreeEntry>(); };
  };
  return {start_listing(trees.source, pair.source),
          start_listing(trees.destination, pair.destination)};
}

std::vector<EntryPair> MatchEntries(const std::string& directory_path,
                                    const std::vector<TreeEntry>& sources,
                                    const std::vector<TreeEntry>& destinations) {
  std::vector<EntryPair> pairs;
  absl::flat_hash_map<absl::string_view, size_t> indexes_by_name(sources.size());
  const auto get_pair = [&](const std::string& name) -> EntryPair& {
    const auto [entry, is_new] = indexes_by_name.try_emplace(name, pairs.size());
    if (is_new) pairs.push_back({.path = AppendPathComponent(directory_path, name)});
    return pairs[entry->second];
  };
  for (const TreeEntry& entry : sources) get_pair(entry.file.name).source = &entry;
  for (const TreeEntry& entry : destinations) get_pair(entry.file.name).destination = &entry;
  return pairs;
}

// `listings` is empty unless `pair` has a directory.
absl::Status VisitSubtrees(const TreeComparison& trees, const EntryPair& pair,
                           PendingListings listings, TreePairVisitor& visitor) {
  if (trees.stop_token.stop_requested()) return MakeStoppedError();
  ASSIGN_OR_RETURN(const bool descends, visitor.VisitPair(pair));
  if (!descends || !HasDirectory(pair)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<TreeEntry> sources, listings.source());
  ASSIGN_OR_RETURN(const std::vector<TreeEntry> destinations, listings.destination());
  std::vector<EntryPair> children = MatchEntries(pair.path, sources, destinations);
  std::erase_if(children, [&](const EntryPair& child) {
    const bool is_excluded = trees.filter.IsExcluded(child.path, HasDirectory(child));
    if (is_excluded) visitor.VisitExcludedPair(child);
    return is_excluded;
  });

  std::deque<PendingListings> prefetched;
  auto next_child = children.begin();
  for (const EntryPair& child : children) {
    for (; next_child != children.end() && prefetched.size() < kPrefetchedDirectoryCount;
         ++next_child) {
      if (HasDirectory(*next_child)) prefetched.push_back(StartListings(trees, *next_child));
    }
    PendingListings child_listings;
    if (HasDirectory(child)) {
      child_listings = std::move(prefetched.front());
      prefetched.pop_front();
    }
    RETURN_IF_ERROR(VisitSubtrees(trees, child, std::move(child_listings), visitor));
  }
  visitor.LeaveDirectory(pair);
  return absl::OkStatus();
}

}  // namespace

absl::Status TreeComparison::VisitTrees(const EntryPair& pair, TreePairVisitor& visitor) const {
  return VisitSubtrees(*this, pair, StartListings(*this, pair), visitor);
}

}  // namespace rackfs
