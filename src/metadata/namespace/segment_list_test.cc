#include "metadata/namespace/segment_list.h"

#include <gtest/gtest.h>

#include "common/heap_usage.h"

namespace rackfs::metadata {
namespace {

TEST(SegmentListTest, MemoryStaysCloseToTheChargedSize) {
  constexpr size_t kReferenceCount = 70'000;
  const int64_t initial_bytes = GetAllocatedBytes();
  SegmentList list;
  const auto expect_bounded_memory = [&] {
    const auto charged_bytes = static_cast<int64_t>(list.GetReferences().size_bytes());
    EXPECT_LE(GetAllocatedBytes() - initial_bytes, charged_bytes * 3 / 2);
  };

  while (list.GetCount() < kReferenceCount) list.AppendReference({list.GetCount() + 1});
  expect_bounded_memory();
  list.ReplaceRange(kReferenceCount / 2, kReferenceCount, {});
  expect_bounded_memory();
}

}  // namespace
}  // namespace rackfs::metadata
