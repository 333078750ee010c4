#include "client/posix_attributes.h"

#include <sys/stat.h>

#include <charconv>

#include <absl/strings/str_format.h>

namespace rackfs {
namespace {

constexpr const char* kModeAttribute = "posix.mode";

}  // namespace

std::optional<std::string> FindSymlinkTarget(const FileInfo& file) {
  const auto entry = file.attributes.find(kSymlinkAttribute);
  if (file.is_directory || entry == file.attributes.end()) return std::nullopt;
  return entry->second;
}

absl::Status CheckNotSymlink(const FileInfo& file) {
  const std::optional<std::string> target = FindSymlinkTarget(file);
  return target ? MakeSymlinkError(file.name, *target) : absl::OkStatus();
}

std::optional<mode_t> FindModeAttribute(const FileInfo& file) {
  const auto entry = file.attributes.find(kModeAttribute);
  if (entry == file.attributes.end()) return std::nullopt;
  const std::string& text = entry->second;
  mode_t mode = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), mode, 8).ec != std::errc()) {
    return std::nullopt;
  }
  return mode & ALLPERMS;
}

void SetModeAttribute(mode_t mode, Attributes& attributes) {
  attributes[kModeAttribute] = absl::StrFormat("%o", mode & ALLPERMS);
}

}  // namespace rackfs
