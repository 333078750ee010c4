#include "runtime/simulated/simulated_file_system.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

#include <absl/strings/str_split.h>

#include "common/status.h"

namespace rackfs {
namespace {

using DirectoryChange = SimulatedFileSystem::DirectoryChange;
using Entries = SimulatedFileSystem::Entries;
using Node = SimulatedFileSystem::Node;
using NodePointer = SimulatedFileSystem::NodePointer;

void ApplyChange(const DirectoryChange& change, Entries& entries) {
  entries.erase(change.removed_name);
  if (!change.added_name.empty()) entries[change.added_name] = change.node;
}

void AddChange(Node& directory, DirectoryChange change) {
  ApplyChange(change, directory.entries);
  directory.changes.push_back(std::move(change));
}

// Copies the durable entries of `node`, and the content of each file with its unsynced changes.
NodePointer CopyDurableEntries(const Node& node) {
  auto copy = std::make_shared<Node>(Node{.is_directory = node.is_directory, .inode = node.inode});
  for (const auto& [name, child] : node.durable_entries) {
    copy->durable_entries[name] = CopyDurableEntries(*child);
  }
  return copy;
}

void CollectFiles(const Node& directory, const std::string& prefix, Entries& files) {
  for (const auto& [name, node] : directory.entries) {
    if (node->is_directory) {
      CollectFiles(*node, prefix + name + "/", files);
    } else {
      files[prefix + name] = node;
    }
  }
}

}  // namespace

absl::Status MakeSimulatedDiskError(int error_number, const std::string& path) {
  const std::string message =
      absl::StrFormat("%s: path=%s", std::generic_category().message(error_number), path);
  absl::Status status = absl::InternalError(message);
  if (error_number == ENOENT) status = absl::NotFoundError(message);
  if (error_number == EEXIST) status = absl::AlreadyExistsError(message);
  if (error_number == EMFILE) status = absl::UnavailableError(message);
  if (error_number == ENOSPC) {
    status = WithReason(absl::ResourceExhaustedError(message), ErrorReason::kNoSpace);
  }
  return WithDetail(status, ErrorDetail::kErrno, error_number);
}

SimulatedFileSystem::SimulatedFileSystem(uint64_t seed)
    : random_(seed), root_(std::make_shared<Node>(Node{.is_directory = true})) {}

SimulatedFileSystem SimulatedFileSystem::CopyDurableState() const {
  SimulatedFileSystem copy = *this;
  copy.root_ = CopyDurableEntries(*root_);
  copy.CutPower(0);
  return copy;
}

void SimulatedFileSystem::CutPower(double survival_probability) {
  used_bytes_ = 0;
  RecoverNode(*root_, survival_probability);
}

void SimulatedFileSystem::RecoverNode(Node& node, double survival_probability) {
  node.is_linked = true;
  node.inode.CutPower(random_, survival_probability);
  used_bytes_ += node.inode.GetSize();
  for (const DirectoryChange& change : std::exchange(node.changes, {})) {
    if (change.survival_threshold < survival_probability) ApplyChange(change, node.durable_entries);
  }
  node.entries = node.durable_entries;
  for (const auto& [name, child] : node.entries) RecoverNode(*child, survival_probability);
}

absl::StatusOr<SimulatedFileSystem::Location> SimulatedFileSystem::ResolvePath(
    const std::string& path) const {
  Location location{.node = root_};
  for (const absl::string_view component : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    if (component == ".") continue;
    if (!location.node) return MakeSimulatedDiskError(ENOENT, path);
    if (!location.node->is_directory) return MakeSimulatedDiskError(ENOTDIR, path);
    location = {.directory = location.node, .name = std::string(component)};
    const auto entry = location.directory->entries.find(location.name);
    if (entry != location.directory->entries.end()) location.node = entry->second;
  }
  return location;
}

absl::StatusOr<SimulatedFileSystem::Location> SimulatedFileSystem::ResolveFile(
    const std::string& path) const {
  ASSIGN_OR_RETURN(Location location, ResolvePath(path));
  if (!location.node) return MakeSimulatedDiskError(ENOENT, path);
  if (location.node->is_directory) return MakeSimulatedDiskError(EISDIR, path);
  return location;
}

absl::StatusOr<NodePointer> SimulatedFileSystem::FindFile(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, ResolveFile(path));
  return location.node;
}

absl::StatusOr<NodePointer> SimulatedFileSystem::FindDirectory(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, ResolvePath(path));
  if (!location.node) return MakeSimulatedDiskError(ENOENT, path);
  if (!location.node->is_directory) return MakeSimulatedDiskError(ENOTDIR, path);
  return location.node;
}

absl::StatusOr<NodePointer> SimulatedFileSystem::CreateNode(const std::string& path,
                                                            bool is_directory) {
  ASSIGN_OR_RETURN(const Location location, ResolvePath(path));
  if (location.node) return MakeSimulatedDiskError(EEXIST, path);
  auto node = std::make_shared<Node>(Node{.is_directory = is_directory});
  AddChange(*location.directory, {"", location.name, node, random_.GetFraction()});
  return node;
}

absl::Status SimulatedFileSystem::RenameFile(const std::string& source,
                                             const std::string& destination) {
  ASSIGN_OR_RETURN(const Location from, ResolveFile(source));
  ASSIGN_OR_RETURN(const Location to, ResolvePath(destination));
  if (to.node == from.node) return absl::OkStatus();
  if (to.node && to.node->is_directory) return MakeSimulatedDiskError(EISDIR, destination);
  if (to.node) UnlinkNode(*to.node);
  const double threshold = random_.GetFraction();
  if (from.directory == to.directory) {
    AddChange(*to.directory, {from.name, to.name, from.node, threshold});
  } else {
    // A power cut keeps the unsynced removal only if it also keeps the new entry.
    AddChange(*to.directory, {"", to.name, from.node, threshold});
    AddChange(*from.directory,
              {from.name, "", nullptr, std::max(threshold, random_.GetFraction())});
  }
  return absl::OkStatus();
}

absl::Status SimulatedFileSystem::RemoveFile(const std::string& path) {
  ASSIGN_OR_RETURN(const Location location, ResolveFile(path));
  UnlinkNode(*location.node);
  AddChange(*location.directory, {location.name, "", nullptr, random_.GetFraction()});
  return absl::OkStatus();
}

absl::Status SimulatedFileSystem::DestroyFile(const std::string& path) {
  ASSIGN_OR_RETURN(const Location location, ResolveFile(path));
  RETURN_IF_ERROR(RemoveFile(path));
  location.directory->durable_entries.erase(location.name);
  location.directory->changes.back().survival_threshold = -1;
  return absl::OkStatus();
}

uint64_t SimulatedFileSystem::GetChangeCount(const Node& directory) {
  return directory.synced_change_count + directory.changes.size();
}

void SimulatedFileSystem::CompleteDirectorySync(Node& directory, uint64_t change_count) {
  for (; directory.synced_change_count < change_count; ++directory.synced_change_count) {
    ApplyChange(directory.changes.front(), directory.durable_entries);
    directory.changes.pop_front();
  }
}

Entries SimulatedFileSystem::ListFiles() const {
  Entries files;
  CollectFiles(*root_, "", files);
  return files;
}

void SimulatedFileSystem::ResizeFile(Node& file, uint64_t size) {
  if (file.is_linked) used_bytes_ += size - file.inode.GetSize();
  file.inode.Resize(size);
}

void SimulatedFileSystem::UnlinkNode(Node& node) {
  if (std::exchange(node.is_linked, false)) used_bytes_ -= node.inode.GetSize();
}

}  // namespace rackfs
