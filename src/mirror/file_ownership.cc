#include "mirror/file_ownership.h"

#include <algorithm>

#include "mirror/mirror_attributes.h"

namespace rackfs::mirror {
namespace {

struct Link {
  std::string path;
  // Zero if the masters precede release 0.5.0.
  uint64_t sequence = 0;
};

// Returns the one of `path` and its ancestors below the root that got its name last.
Link FindLatestLink(const PartialTree& tree, std::string path) {
  Link latest = {path};
  for (; !path.empty(); path = GetParentPath(path)) {
    const PartialTree::Entry* entry = tree.FindEntry(path);
    const uint64_t sequence = entry == nullptr ? 0 : entry->DecodeLinkSequence();
    if (sequence > latest.sequence) latest = {path, sequence};
  }
  return latest;
}

// True if a directory above `path` is the destination of a mirror of another directory, which may
// have copied the file.
bool BelongsToOtherMirror(const PartialTree& source, const PartialTree& destination,
                          std::string path, const FileOrigin& origin) {
  while (!(path = GetParentPath(path)).empty()) {
    const std::optional<FileInfo> directory = destination.FindFile(path);
    const auto state = directory ? MirrorState::FindInDirectory(*directory) : std::nullopt;
    if (state && state->destination_directory_id == directory->file_id &&
        origin.version <= std::max(state->source_version, state->publishing_version) &&
        source.FindEntry(path) != nullptr &&
        source.FindFile(path).value_or(FileInfo()).file_id != state->source_directory_id) {
      return true;
    }
  }
  return false;
}

// True if `copy` is an unchanged copy of `file` of `history_id`, whose properties have changed
// since.
bool HasOtherPropertiesThanCopy(const FileInfo& file, const std::optional<FileInfo>& copy,
                                uint64_t history_id) {
  if (history_id == 0 || !copy || copy->is_directory) return false;
  const std::optional<FileOrigin> origin = FileOrigin::FindInFile(*copy);
  return origin && origin->history_id == history_id && origin->file_id == file.file_id &&
         origin->version == file.version && origin->IsUnchanged(*copy) &&
         !HasEqualProperties(file, *copy);
}

}  // namespace

bool FileOwnership::IsOwnCopy(const PartialTree& source, const PartialTree& destination,
                              const std::string& path) const {
  const FileInfo file = *destination.FindFile(path);
  const std::optional<FileOrigin> origin = FileOrigin::FindInFile(file);
  if (!origin || origin->history_id != source_history_id || !origin->IsUnchanged(file) ||
      !origin->HasLocation(FindLocation(destination, path)) ||
      BelongsToOtherMirror(source, destination, path, *origin)) {
    return false;
  }
  const uint64_t known_version =
      std::max(settled_version, replaceable_instant ? replaceable_instant->max_version : 0);
  const Link link = FindLatestLink(destination, path);
  // A file that is newer than that version was published by a run that has not finished.
  if (link.sequence <= known_version || (link.path == path && file.version > known_version)) {
    return true;
  }
  const std::optional<FileOrigin> link_origin =
      FileOrigin::FindInFile(*destination.FindFile(link.path));
  return link_origin && link_origin->IsWrittenAt(settled_version) &&
         link_origin->HasLocation(FindLocation(destination, link.path));
}

bool FileOwnership::IsReplaceable(const PartialTree& source, const PartialTree& destination,
                                  const std::string& path) const {
  if (IsOwnCopy(source, destination, path)) return true;
  if (!replaceable_instant) return false;
  const FileInfo file = *destination.FindFile(path);
  // Change times are too coarse for the first milliseconds after the instant.
  if (HasOtherPropertiesThanCopy(file, source.FindFile(path),
                                 replaceable_instant->copied_history_id)) {
    return false;
  }
  const uint64_t link_sequence = FindLatestLink(destination, path).sequence;
  const uint64_t version = std::max(file.version, link_sequence);
  const int64_t change_time_unix_ns =
      std::max(file.change_time_unix_ns, link_sequence == 0 ? file.ancestor_move_time_unix_ns : 0);
  return version >= replaceable_instant->min_version &&
         version <= replaceable_instant->max_version &&
         change_time_unix_ns <= replaceable_instant->max_change_time_unix_ns;
}

}  // namespace rackfs::mirror
