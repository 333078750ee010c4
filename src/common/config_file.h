#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "common/settings.h"

namespace rackfs {

// A parsed TOML file, or one element of an array of tables in it. Nested tables are flattened to
// dotted keys.
//
// A getter that finds a missing or mistyped value records the error and returns an empty value.
// Call all getters, then Validate(), and use the values only if that succeeds. Errors name the
// file, line and key; only ApplySettings() includes a value, so secrets never appear in them.
//
// Thread ownership: not thread-safe.
class ConfigFile {
 public:
  // Returns NotFound or PermissionDenied if `path` is unreadable, else InvalidArgument on failure.
  static absl::StatusOr<ConfigFile> Load(const std::string& path);

  // `path` is used only in errors.
  static absl::StatusOr<ConfigFile> Parse(std::string_view text, const std::string& path);

  bool HasKey(const std::string& key) const { return entries_.contains(key); }

  // A key without `default_value` is required.
  std::string GetString(const std::string& key,
                        std::optional<std::string> default_value = std::nullopt);
  bool GetFlag(const std::string& key, std::optional<bool> default_value = std::nullopt);
  int64_t GetInteger(const std::string& key, std::optional<int64_t> default_value = std::nullopt);

  // Require a non-empty array. Each returned table needs its own Validate() call.
  std::vector<std::string> GetStrings(const std::string& key);
  std::vector<ConfigFile> GetTables(const std::string& key);

  // Passes the value of every key of `registry` that is present to SetValue(). Returns those keys
  // and values.
  std::map<std::string, std::string> ApplySettings(const SettingsRegistry& registry);

  // Records that the value of `key` is invalid because of `reason`.
  void RejectValue(const std::string& key, std::string_view reason);

  // Returns InvalidArgument for a key that no getter requested, or for the first recorded error.
  absl::Status Validate() const;

 private:
  friend class ConfigFileBuilder;

  struct Entry {
    // std::monostate stands for the TOML types that no getter accepts.
    std::variant<std::monostate, std::string, bool, int64_t, double, std::vector<std::string>,
                 std::vector<ConfigFile>>
        value;
    uint32_t line = 0;
    bool is_requested = false;
  };

  template <typename T>
  T GetValue(const std::string& key, std::optional<T> default_value, std::string_view type_name);

  std::string FormatLocation(const std::string& key) const;

  std::string path_;
  // The line of the table header, or zero for a whole file.
  uint32_t line_ = 0;
  std::map<std::string, Entry> entries_;
  absl::Status first_error_;
};

// Returns `text` as a quoted TOML string.
std::string QuoteTomlString(const std::string& text);

// Returns a TOML array of quoted `strings`.
std::string FormatTomlArray(const std::vector<std::string>& strings);

}  // namespace rackfs
