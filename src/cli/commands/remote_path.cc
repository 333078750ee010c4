#include "cli/commands/remote_path.h"

#include "common/status.h"

namespace rackfs {
namespace {

absl::Status VisitSubdirectory(Client& client, const std::string& root,
                               const std::string& subdirectory, bool is_recursive,
                               const EntryVisitor& visit_entry) {
  for (std::optional<std::string> start_after = ""; start_after;) {
    ASSIGN_OR_RETURN(
        const ListPage page,
        client.ListDirectory(AppendPathComponent(root, subdirectory), {*start_after}).Get());
    for (const FileInfo& entry : page.entries) {
      const std::string path = AppendPathComponent(subdirectory, entry.name);
      RETURN_IF_ERROR(visit_entry(path, entry));
      if (is_recursive && entry.is_directory) {
        RETURN_IF_ERROR(VisitSubdirectory(client, root, path, is_recursive, visit_entry));
      }
    }
    start_after = page.next_start_after;
  }
  return absl::OkStatus();
}

}  // namespace

std::string GetBaseName(const std::string& path) {
  const std::string trimmed_path = path.substr(0, path.find_last_not_of('/') + 1);
  const std::string name = trimmed_path.substr(trimmed_path.rfind('/') + 1);
  return name == "." || name == ".." ? "" : name;
}

absl::StatusOr<std::string> ResolveDestination(Client& client, const std::string& source,
                                               const std::string& destination) {
  if (!destination.ends_with('/')) {
    const absl::StatusOr<FileInfo> existing = client.GetFileInfo(destination).Get();
    if (!existing.ok() && !absl::IsNotFound(existing.status())) return existing.status();
    if (!existing.ok() || !existing->is_directory) return destination;
  }
  return AppendPathComponent(destination, GetBaseName(source));
}

absl::Status VisitEntries(Client& client, const std::string& directory, bool is_recursive,
                          const EntryVisitor& visit_entry) {
  return VisitSubdirectory(client, directory, "", is_recursive, visit_entry);
}

}  // namespace rackfs
