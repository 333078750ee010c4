#include "common/copy_on_write.h"

#include <optional>
#include <string>
#include <thread>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

using Array = CopyOnWriteArray<std::string, 2>;

void AppendElement(Array& array, std::string value) {
  array.GetMutable(array.AddElement()) = std::move(value);
}

TEST(CopyOnWriteArrayTest, OverlappingCapturesKeepTheirElementsBeyondTheArray) {
  auto array = std::make_unique<Array>();
  AppendElement(*array, "first");
  std::optional<Array::Capture> first = array->CaptureElements();
  array->GetMutable(0) = "second";
  AppendElement(*array, "added");
  const Array::Capture second = array->CaptureElements();
  EXPECT_EQ((*first)[0], "first");
  EXPECT_EQ(first->size, 1U);

  first.reset();
  array->GetMutable(0) = "third";
  EXPECT_EQ((*array)[0], "third");
  array.reset();

  EXPECT_EQ(second[0], "second");
  EXPECT_EQ(second[1], "added");
}

TEST(CopyOnWriteArrayTest, ChangesInPlaceOnceTheCaptureIsDestroyed) {
  Array array;
  AppendElement(array, "first");
  const std::string* address = &array[0];

  std::ignore = array.CaptureElements();

  EXPECT_EQ(&array.GetMutable(0), address);
}

TEST(CopyOnWriteArrayTest, AnotherThreadReadsAndDestroysACaptureDuringChanges) {
  Array array;
  for (int count = 0; count < 1000; ++count) AppendElement(array, "old");
  std::thread reader([capture = array.CaptureElements()] {
    for (size_t index = 0; index < capture.size; ++index) EXPECT_EQ(capture[index], "old");
  });
  for (size_t index = 0; index < array.GetSize(); ++index) array.GetMutable(index) = "new";
  reader.join();
}

}  // namespace
}  // namespace rackfs
