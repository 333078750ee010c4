#include "common/copy_on_write.h"

#include <deque>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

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

TEST(CopyOnWriteArrayTest, RandomChangesOfSeveralTablesLeaveEveryCaptureUnchanged) {
  std::mt19937 random(1);
  Array array;
  std::vector<std::string> expected;
  std::deque<std::pair<Array::Capture, std::vector<std::string>>> captures;
  for (int round = 0; round < 100; ++round) {
    Array::Fragment fragment(array.GetSize());
    for (size_t count = random() % 100; count > 0; --count) {
      fragment.AddElement() = expected.emplace_back(std::to_string(random()));
    }
    array.AppendFragment(std::move(fragment));
    AppendElement(array, expected.emplace_back("added"));
    for (size_t count = random() % 50; count > 0; --count) {
      const size_t index = random() % expected.size();
      array.GetMutable(index) = expected[index] = std::to_string(random());
    }
    if (random() % 2 == 0) captures.emplace_back(array.CaptureElements(), expected);
    if (random() % 2 == 0 && !captures.empty()) captures.pop_front();

    for (size_t index = 0; index < expected.size(); ++index)
      ASSERT_EQ(array[index], expected[index]);
    for (const auto& [capture, values] : captures) {
      ASSERT_EQ(capture.size, values.size());
      for (size_t index = 0; index < values.size(); ++index)
        ASSERT_EQ(capture[index], values[index]);
    }
  }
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
