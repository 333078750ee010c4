#include "mirror/mirror_attributes.h"

#include <array>
#include <charconv>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "common/crc32c.h"
#include "protocol/mirror_attribute_keys.h"

namespace rackfs::mirror {
namespace {

constexpr std::string_view kMirrorPrefix = "mirror.";

constexpr std::array kOriginFields = {&FileOrigin::history_id,
                                      &FileOrigin::file_id,
                                      &FileOrigin::version,
                                      &FileOrigin::rewrite_version,
                                      &FileOrigin::size,
                                      &FileOrigin::own_rewrite_version,
                                      &FileOrigin::property_crc32c,
                                      &FileOrigin::location_crc32c,
                                      &FileOrigin::placement_crc32cs};
// proto::MirrorRun relies on the last field.
constexpr std::array kStateFields = {&MirrorState::source_history_id,
                                     &MirrorState::source_epoch_start_version,
                                     &MirrorState::source_directory_id,
                                     &MirrorState::source_version,
                                     &MirrorState::source_max_change_time_unix_ns,
                                     &MirrorState::destination_directory_id,
                                     &MirrorState::destination_version,
                                     &MirrorState::exclusion_crc32c,
                                     &MirrorState::deletes_extraneous,
                                     &MirrorState::earlier_file_count,
                                     &MirrorState::settled_version,
                                     &MirrorState::publishing_version,
                                     &MirrorState::run_id};
// Format 1 has this many fields, and format 2 has more.
constexpr size_t kFirstFormatFieldCount = 9;

// The value is the format and the fields in hexadecimal, separated by spaces. A MirrorState has at
// most 191 bytes, which is below kMaxMirrorAttributeBytes.
template <typename Record, size_t FieldCount>
std::string EncodeRecord(const Record& record,
                         const std::array<uint64_t Record::*, FieldCount>& fields) {
  std::string value = FieldCount == kFirstFormatFieldCount ? "1" : "2";
  for (const auto field : fields) absl::StrAppend(&value, " ", absl::Hex(record.*field));
  return value;
}

template <typename Record, size_t FieldCount>
std::optional<Record> FindRecord(const FileInfo& file, const char* key,
                                 const std::array<uint64_t Record::*, FieldCount>& fields) {
  const auto attribute = file.attributes.find(key);
  if (attribute == file.attributes.end()) return std::nullopt;
  const std::vector<absl::string_view> words = absl::StrSplit(attribute->second, ' ');
  if (words[0] != "1" && words[0] != "2") return std::nullopt;
  const size_t field_count = words[0] == "1" ? kFirstFormatFieldCount : FieldCount;
  if (words.size() != field_count + 1) {
    return std::nullopt;
  }
  Record record;
  for (size_t index = 0; index < field_count; ++index) {
    const absl::string_view word = words[index + 1];
    const auto [end, error] = std::from_chars(word.begin(), word.end(), record.*fields[index], 16);
    if (error != std::errc() || end != word.end()) return std::nullopt;
  }
  return record;
}

Attributes SelectAttributes(Attributes attributes, bool is_rewritten) {
  std::erase_if(attributes, [&](const auto& attribute) {
    return attribute.first.starts_with(kMirrorPrefix) ||
           (is_rewritten && attribute.first.starts_with("digest."));
  });
  // The gateway omits the user metadata of an object whose digest is present but outdated.
  if (is_rewritten && attributes.contains("s3.digest")) attributes["s3.digest"] = "0";
  return attributes;
}

Attributes SelectCopyAttributes(const FileInfo& source, const FileInfo& copy) {
  return SelectAttributes(source.attributes,
                          source.rewrite_version != 0 || copy.rewrite_version != 0);
}

uint32_t ComputePropertyCrc32c(int64_t modification_time_unix_ns, const Attributes& attributes) {
  std::string text = absl::StrCat(modification_time_unix_ns);
  for (const auto& [key, value] : attributes) {
    absl::StrAppend(&text, " ", key.size(), " ", value.size(), " ", key, value);
  }
  return ExtendCrc32c(0, text);
}

uint32_t ComputeVersionCrc32c(uint64_t version) { return ExtendCrc32c(0, absl::StrCat(version)); }

Attributes EncodeOrigin(FileOrigin origin, const MirrorState& state, const FileLocation& location,
                        const FileLocation& final_location) {
  origin.location_crc32c = final_location.ComputeCrc32c();
  origin.placement_crc32cs =
      uint64_t{ComputeVersionCrc32c(state.settled_version)} << 32 | location.ComputeCrc32c();
  return {{kMirrorOriginAttribute, EncodeRecord(origin, kOriginFields)}};
}

}  // namespace

FileLocation FindLocation(const PartialTree& tree, const std::string& path) {
  const std::optional<FileInfo> parent = tree.FindFile(GetParentPath(path));
  return {parent && parent->is_directory ? parent->file_id : 0, path.substr(path.rfind('/') + 1)};
}

uint32_t FileLocation::ComputeCrc32c() const {
  return ExtendCrc32c(0, MakeRelativePath(directory_id, name));
}

bool FileOrigin::HasLocation(const FileLocation& location) const {
  const uint32_t crc32c = location.ComputeCrc32c();
  return crc32c == location_crc32c || crc32c == static_cast<uint32_t>(placement_crc32cs);
}

bool FileOrigin::IsWrittenAt(uint64_t settled_version) const {
  return placement_crc32cs >> 32 == ComputeVersionCrc32c(settled_version);
}

std::optional<FileOrigin> FileOrigin::FindInFile(const FileInfo& file) {
  const std::optional<FileOrigin> origin = FindRecord(file, kMirrorOriginAttribute, kOriginFields);
  // A write either extends the file or changes `rewrite_version`.
  if (origin && origin->own_rewrite_version == file.rewrite_version && origin->size <= file.size) {
    return origin;
  }
  return std::nullopt;
}

bool FileOrigin::IsUnchanged(const FileInfo& file) const {
  return size == file.size &&
         property_crc32c ==
             ComputePropertyCrc32c(file.modification_time_unix_ns, SelectMirroredAttributes(file));
}

std::optional<MirrorState> MirrorState::FindInDirectory(const FileInfo& directory) {
  std::optional<MirrorState> state = FindRecord(directory, kMirrorStateAttribute, kStateFields);
  if (state && directory.attributes.at(kMirrorStateAttribute).starts_with('1')) {
    // Release 0.4.0 does not record an interrupted run.
    state->publishing_version = state->source_version;
    state->settled_version = state->destination_version;
  }
  return state;
}

Attributes MirrorState::EncodeAttribute() const {
  return {{kMirrorStateAttribute, EncodeRecord(*this, kStateFields)}};
}

Attributes SelectMirroredAttributes(const FileInfo& source) {
  return SelectAttributes(source.attributes, source.rewrite_version != 0);
}

bool HasEqualProperties(const FileInfo& source, const FileInfo& destination) {
  return source.modification_time_unix_ns == destination.modification_time_unix_ns &&
         SelectCopyAttributes(source, destination) == SelectMirroredAttributes(destination);
}

FileUpdate MakePropertyUpdate(const FileInfo& source, const FileInfo& destination) {
  FileUpdate update = {.set_attributes = SelectCopyAttributes(source, destination),
                       .modification_time_unix_ns = source.modification_time_unix_ns};
  for (const auto& [key, value] : destination.attributes) {
    if (!key.starts_with(kMirrorPrefix) && !update.set_attributes.contains(key)) {
      update.removed_attribute_keys.push_back(key);
    }
  }
  return update;
}

FileUpdate MakeFileUpdate(const MirrorState& state, const FileInfo& source,
                          const FileInfo& destination, const FileLocation& location,
                          const FileLocation& final_location) {
  FileUpdate update = MakePropertyUpdate(source, destination);
  const FileOrigin origin = {
      state.source_history_id,
      source.file_id,
      source.version,
      source.rewrite_version,
      source.size,
      destination.rewrite_version,
      ComputePropertyCrc32c(source.modification_time_unix_ns, update.set_attributes)};
  update.set_attributes.merge(EncodeOrigin(origin, state, location, final_location));
  return update;
}

FileUpdate MakeDirectoryRenameUpdate(const MirrorState& state, const FileLocation& location,
                                     const FileLocation& final_location) {
  return {.set_attributes = EncodeOrigin({}, state, location, final_location)};
}

}  // namespace rackfs::mirror
