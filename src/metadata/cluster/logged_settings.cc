#include "metadata/cluster/logged_settings.h"

#include <map>
#include <string>

namespace rackfs {

void UpdateLoggedSettings(const proto::UpdateSettings& update, proto::LoggedSettings& settings) {
  std::map<std::string, proto::LoggedSettings::Entry> entries;
  for (const auto& entry : settings.entries()) entries[entry.key()] = entry;
  for (const std::string& key : update.reset_keys()) entries.erase(key);
  for (const auto& entry : update.entries()) entries[entry.key()] = entry;
  settings.Clear();
  for (const auto& [key, entry] : entries) *settings.add_entries() = entry;
}

}  // namespace rackfs
