#include "metadata/changes/removal_history.h"

#include "common/crc32c.h"

namespace rackfs::metadata {
namespace {

uint64_t MakeRootKey(TeamId team_id) { return uint64_t{team_id} << 32; }

uint64_t MakeChildKey(uint64_t parent_key, std::string_view name) {
  const uint32_t crc32c = ExtendCrc32c(ExtendCrc32c(static_cast<uint32_t>(parent_key), "/"), name);
  return parent_key >> 32 << 32 | crc32c;
}

}  // namespace

void RemovalHistory::AddRemoval(TeamId team_id, const PathComponents& path, uint64_t version) {
  uint64_t key = MakeRootKey(team_id);
  for (const std::string_view name : path) key = MakeChildKey(key, name);
  AddRemoval({key, version});
}

void RemovalHistory::AddRemoval(Removal removal) {
  removals_.push_back(removal);
  latest_versions_[removal.key] = removal.version;
  if (removals_.size() <= kMaxRemovalCount) return;
  const Removal oldest = removals_.front();
  removals_.pop_front();
  evicted_version_ = oldest.version;
  if (const auto latest = latest_versions_.find(oldest.key);
      latest != latest_versions_.end() && latest->second == oldest.version) {
    latest_versions_.erase(latest);
  }
}

bool RemovalHistory::MayHaveRemoval(TeamId team_id, const PathComponents& path, uint64_t version,
                                    bool ignores_evicted) const {
  if (!ignores_evicted && evicted_version_ > version) return true;
  uint64_t key = MakeRootKey(team_id);
  for (const std::string_view name : path) {
    key = MakeChildKey(key, name);
    const auto latest = latest_versions_.find(key);
    if (latest != latest_versions_.end() && latest->second > version) return true;
  }
  return false;
}

}  // namespace rackfs::metadata
