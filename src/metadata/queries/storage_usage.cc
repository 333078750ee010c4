#include "metadata/queries/storage_usage.h"

#include <algorithm>

#include "common/status.h"
#include "metadata/namespace/resolution.h"
#include "metadata/namespace/storage_rule.h"
#include "metadata/queries/tree_listing.h"
#include "metadata/teams/key_path.h"

namespace rackfs::metadata {
namespace {

// In extents and path components. A page takes about a millisecond.
constexpr int64_t kPageBudget = 2048;
constexpr int kMaxSkippedHoleCount = 4;

class UsageCounter {
 public:
  UsageCounter(const Tables& tables, proto::QueryResponse& response)
      : tables_(tables), response_(response), info_(*response.mutable_storage_class()) {}

  // Counts the entry `key` from `offset` on. Returns false if the page ends in it.
  bool CountEntry(const std::string& key, InodeSlot slot, uint64_t offset) {
    const auto has_budget = [&](uint64_t file_offset) {
      if (budget_-- > 0) return true;
      response_.set_has_more(true);
      info_.set_start_key(key);
      info_.set_start_offset(file_offset);
      return false;
    };
    if (!has_budget(offset)) return false;
    budget_ -= std::ranges::count(key, '/');
    if (tables_.inodes[slot].IsDirectory()) return true;
    const ExtentList& list = tables_.inodes[slot].GetFile().extents;
    offset = std::min(offset, list.GetSize());
    tables_.extents.VisitExtents(list, offset, list.GetSize() - offset,
                                 [&](uint64_t file_offset, const Extent& extent) {
                                   if (!has_budget(file_offset)) return false;
                                   if (!extent.IsHole()) CountExtent(extent);
                                   return true;
                                 });
    return !response_.has_more();
  }

 private:
  void CountExtent(const Extent& extent) {
    const uint64_t length = extent.GetLength();
    const ChunkRecord& chunk = *tables_.cluster.GetChunks().FindChunk(extent.GetChunkId());
    chunk.is_single_copy ? info_.set_cold_bytes(info_.cold_bytes() + length)
                         : info_.set_standard_bytes(info_.standard_bytes() + length);
    uint64_t disk_bytes = length * chunk.GetCopyCount();
    for (const auto storage_class : {proto::STORAGE_CLASS_STANDARD, proto::STORAGE_CLASS_COLD}) {
      const Stripe* stripe =
          tables_.cluster.GetStripes().FindCommittedStripe(extent.GetChunkId(), storage_class);
      if (stripe == nullptr) continue;
      disk_bytes += length * stripe->parity_count * stripe->GetParityCopyCount() /
                    stripe->GetDataChunkIds().size();
    }
    info_.set_disk_bytes(info_.disk_bytes() + disk_bytes);
  }

  const Tables& tables_;
  proto::QueryResponse& response_;
  proto::StorageClassInfo& info_;
  int64_t budget_ = kPageBudget;
};

}  // namespace

absl::Status GetStorageClass(const Tables& tables, TeamId caller,
                             const proto::GetStorageClass& request,
                             proto::QueryResponse& response) {
  ASSIGN_OR_RETURN(const ResolvedPath path,
                   ResolvePresentPath(tables, caller, request.path(), proto::ACCESS_LEVEL_READ));
  proto::StorageClassInfo& info = *response.mutable_storage_class();
  const InodeSlot rule_slot = FindRuleDirectory(tables.inodes, path.slot);
  const StorageRule rule = tables.inodes[rule_slot].extras.GetFields().storage_rule;
  *info.mutable_rule() = EncodeStorageRule(rule);
  if (rule.is_set) info.set_rule_path(GetInodePath(tables, rule_slot));
  if (!request.includes_usage()) return absl::OkStatus();

  UsageCounter counter(tables, response);
  if (!tables.inodes[path.slot].IsDirectory()) {
    counter.CountEntry("", path.slot, request.start_offset());
    return absl::OkStatus();
  }
  if (path.slot == kRootSlot) RETURN_IF_ERROR(CheckAdministrator(caller, "measuring all of /"));
  // A page can begin inside the file `start_key`, so the listing starts just before that key.
  proto::ListDirectory listing;
  std::string& start_after = *listing.mutable_start_after();
  start_after = request.start_key();
  if (!start_after.empty()) {
    --start_after.back();
    // No UTF-8 text has this byte.
    start_after += '\xff';
  }
  return VisitTree(tables, path.slot, listing, [&](const std::string& key, InodeSlot slot) {
    return counter.CountEntry(key, slot, key == request.start_key() ? request.start_offset() : 0);
  });
}

bool IsColdFile(const Tables& tables, InodeSlot slot) {
  if (tables.storage_rule_version == 0 || tables.inodes[slot].IsDirectory()) return false;
  const ExtentList& list = tables.inodes[slot].GetFile().extents;
  bool is_cold = false;
  int hole_count = 0;
  tables.extents.VisitExtents(list, 0, list.GetSize(), [&](uint64_t, const Extent& extent) {
    if (extent.IsHole()) return ++hole_count <= kMaxSkippedHoleCount;
    is_cold = tables.cluster.GetChunks().FindChunk(extent.GetChunkId())->is_single_copy;
    return false;
  });
  return is_cold;
}

}  // namespace rackfs::metadata
