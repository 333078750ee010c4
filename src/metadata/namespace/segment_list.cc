#include "metadata/namespace/segment_list.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kGrowthDivisor = 16;

}  // namespace

SegmentReference& SegmentList::GetMutableLast() {
  return GetShared() != nullptr ? UnshareReferences().back() : only_reference_;
}

void SegmentList::ReplaceRange(size_t first_index, size_t end_index,
                               std::span<const SegmentReference> references) {
  if (end_index - first_index == GetCount() && references.size() <= 1) {
    *this = references.empty() ? SegmentList() : SegmentList(references.front());
    return;
  }
  std::vector<SegmentReference>& list = UnshareReferences();
  // A team is charged for the size, so the capacity must stay close to it.
  const size_t count = list.size() - (end_index - first_index) + references.size();
  if (count > list.capacity()) list.reserve(count + count / kGrowthDivisor);
  const auto position = list.erase(list.begin() + static_cast<ptrdiff_t>(first_index),
                                   list.begin() + static_cast<ptrdiff_t>(end_index));
  list.insert(position, references.begin(), references.end());
  if (list.capacity() > count + 2 * count / kGrowthDivisor) list.shrink_to_fit();
}

std::vector<SegmentReference>& SegmentList::UnshareReferences() {
  if (GetShared() == nullptr || GetShared()->owner_count != 1) {
    const std::span<const SegmentReference> current = GetReferences();
    auto* const shared = new SharedReferences{{current.begin(), current.end()}};
    *this = SegmentList({std::bit_cast<uint64_t>(shared), kSharedSlot});
  }
  return GetShared()->references;
}

}  // namespace rackfs::metadata
