#include "metadata/namespace/segment_list.h"

namespace rackfs::metadata {
namespace {

constexpr size_t kGrowthDivisor = 16;

}  // namespace

SegmentReference& SegmentList::GetMutableLast() {
  return references_ ? UnshareReferences().back() : only_reference_;
}

void SegmentList::ReplaceRange(size_t first_index, size_t end_index,
                               std::span<const SegmentReference> references) {
  if (end_index - first_index == GetCount() && references.size() <= 1) {
    only_reference_ = references.empty() ? SegmentReference() : references.front();
    references_ = nullptr;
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
  // Releasing the temporary owner orders the change after the reads of former owners.
  if (std::shared_ptr(references_).use_count() != 2) {
    const std::span<const SegmentReference> current = GetReferences();
    references_ = std::make_shared<std::vector<SegmentReference>>(current.begin(), current.end());
  }
  return *references_;
}

}  // namespace rackfs::metadata
