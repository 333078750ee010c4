#include "common/config_file.h"

#include <cerrno>
#include <fstream>
#include <sstream>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include "common/status.h"

namespace rackfs {
namespace {

// The parser quotes input in its error `description`. Keeps single, possibly escaped, characters.
std::string RedactQuotedInput(const std::string& description) {
  constexpr size_t kMaxEscapeBytes = 6;
  std::vector<std::string> parts = absl::StrSplit(description, '\'');
  for (size_t index = 1; index < parts.size(); index += 2) {
    if (parts[index].size() > kMaxEscapeBytes) parts[index] = "...";
  }
  return absl::StrJoin(parts, "'");
}

}  // namespace

// Flattens a TOML table into a ConfigFile.
class ConfigFileBuilder {
 public:
  static ConfigFile BuildFile(const toml::table& table, const std::string& path, uint32_t line) {
    ConfigFile file;
    file.path_ = path;
    file.line_ = line;
    AddEntries(table, "", file);
    return file;
  }

 private:
  static void AddEntries(const toml::table& table, const std::string& prefix, ConfigFile& file) {
    for (const auto& [name, node] : table) {
      const std::string key = prefix + std::string(name.str());
      if (node.is_table()) {
        AddEntries(*node.as_table(), key + ".", file);
      } else if (!file.entries_.emplace(key, BuildEntry(node, file.path_)).second) {
        file.RejectValue(key, "the key is defined twice");
      }
    }
  }

  static ConfigFile::Entry BuildEntry(const toml::node& node, const std::string& path) {
    ConfigFile::Entry entry{.line = node.source().begin.line};
    if (node.is_string()) entry.value = node.as_string()->get();
    if (node.is_boolean()) entry.value = node.as_boolean()->get();
    if (node.is_integer()) entry.value = node.as_integer()->get();
    if (node.is_floating_point()) entry.value = node.as_floating_point()->get();
    if (node.is_array_of_tables()) {
      auto& tables = entry.value.emplace<std::vector<ConfigFile>>();
      for (const toml::node& element : *node.as_array()) {
        tables.push_back(BuildFile(*element.as_table(), path, element.source().begin.line));
      }
    } else if (node.is_array() && node.is_homogeneous(toml::node_type::string)) {
      auto& strings = entry.value.emplace<std::vector<std::string>>();
      for (const toml::node& element : *node.as_array()) strings.push_back(**element.as_string());
    }
    return entry;
  }
};

absl::StatusOr<ConfigFile> ConfigFile::Load(const std::string& path) {
  constexpr size_t kMaxFileSize = 16 * kMiB;
  std::ifstream stream(path, std::ios::binary);
  std::string text;
  std::string block(16 * kKiB, '\0');
  while (stream && text.size() <= kMaxFileSize) {
    stream.read(block.data(), std::ssize(block));
    text.append(block, 0, stream.gcount());
  }
  if (text.size() > kMaxFileSize) {
    return absl::InvalidArgumentError(absl::StrCat(path, ": the file is larger than 16MiB"));
  }
  if (!stream.eof()) return absl::ErrnoToStatus(errno, "cannot read configuration file " + path);
  return Parse(text, path);
}

absl::StatusOr<ConfigFile> ConfigFile::Parse(std::string_view text, const std::string& path) {
  try {
    return ConfigFileBuilder::BuildFile(toml::parse(text), path, 0);
  } catch (const toml::parse_error& error) {
    std::string description(error.description());
    if (text.find("secret") != std::string_view::npos) description = RedactQuotedInput(description);
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s:%d:%d: invalid TOML (%s); expected UTF-8 lines of the form key = \"value\"", path,
        error.source().begin.line, error.source().begin.column, description));
  }
}

template <typename T>
T ConfigFile::GetValue(const std::string& key, std::optional<T> default_value,
                       std::string_view type_name) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) {
    if (default_value) return *std::move(default_value);
    RejectValue(key, "the key is required");
    return {};
  }
  position->second.is_requested = true;
  if (const T* value = std::get_if<T>(&position->second.value)) return *value;
  RejectValue(key, absl::StrFormat("expected %s", type_name));
  return {};
}

std::string ConfigFile::GetString(const std::string& key,
                                  std::optional<std::string> default_value) {
  return GetValue(key, std::move(default_value), "a quoted string");
}

bool ConfigFile::GetFlag(const std::string& key, std::optional<bool> default_value) {
  return GetValue(key, default_value, "true or false, without quotes");
}

int64_t ConfigFile::GetInteger(const std::string& key, std::optional<int64_t> default_value) {
  return GetValue(key, default_value, "an integer, without quotes");
}

std::vector<std::string> ConfigFile::GetStrings(const std::string& key) {
  return GetValue<std::vector<std::string>>(key, std::nullopt, "a non-empty array of strings");
}

std::vector<ConfigFile> ConfigFile::GetTables(const std::string& key) {
  return GetValue<std::vector<ConfigFile>>(key, std::nullopt, "a non-empty array of tables");
}

std::map<std::string, std::string> ConfigFile::ApplySettings(const SettingsRegistry& registry) {
  std::map<std::string, std::string> values;
  for (auto& [key, entry] : entries_) {
    if (!registry.GetSettings().contains(key)) continue;
    entry.is_requested = true;
    std::string& text = values[key];
    if (const auto* flag = std::get_if<bool>(&entry.value)) {
      text = *flag ? "true" : "false";
    } else if (const auto* integer = std::get_if<int64_t>(&entry.value)) {
      text = absl::StrCat(*integer);
    } else if (const auto* number = std::get_if<double>(&entry.value)) {
      text = absl::StrCat(*number);
    } else {
      text = GetString(key);
    }
    first_error_.Update(AddContext(registry.SetValue(key, text), FormatLocation(key)));
  }
  return values;
}

void ConfigFile::RejectValue(const std::string& key, std::string_view reason) {
  first_error_.Update(
      absl::InvalidArgumentError(absl::StrFormat("%s: %s: %s", FormatLocation(key), key, reason)));
}

absl::Status ConfigFile::Validate() const {
  // A misspelled key is also a missing key, and the former is the more useful error.
  for (const auto& [key, entry] : entries_) {
    if (entry.is_requested) continue;
    return absl::InvalidArgumentError(
        absl::StrFormat("%s: unknown key \"%.100s\"", FormatLocation(key), key));
  }
  return first_error_;
}

std::string ConfigFile::FormatLocation(const std::string& key) const {
  const auto position = entries_.find(key);
  const uint32_t line = position == entries_.end() ? line_ : position->second.line;
  return line == 0 ? path_ : absl::StrCat(path_, ":", line);
}

std::string QuoteTomlString(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string FormatTomlArray(const std::vector<std::string>& strings) {
  const auto append_quoted = [](std::string* text, const std::string& element) {
    text->append(QuoteTomlString(element));
  };
  return absl::StrCat("[", absl::StrJoin(strings, ", ", append_quoted), "]");
}

}  // namespace rackfs
