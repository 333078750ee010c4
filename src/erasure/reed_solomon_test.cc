#include "erasure/reed_solomon.h"

#include <algorithm>
#include <numeric>
#include <random>

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "common/testing.h"

namespace rackfs {
namespace {

using Indexes = std::vector<size_t>;

// Not a multiple of any vector width.
constexpr size_t kLength = 1021;

class ReedSolomonShapeTest : public ::testing::TestWithParam<ReedSolomonCode::Shape> {
 protected:
  // The data members after the first have random lengths.
  ReedSolomonShapeTest() {
    std::iota(indexes_.begin(), indexes_.end(), 0);
    const size_t data_count = code_.GetDataCount();
    for (size_t index = 0; index < data_count; ++index) {
      const Buffer data = Buffer::Allocate(index == 0 ? kLength : 1 + random_() % kLength);
      std::generate_n(data.data(), data.size(), [&] { return static_cast<char>(random_()); });
      members_[index] = data;
    }
    std::ranges::copy(
        code_.ComputeMembers(members_, std::span(indexes_).subspan(data_count), kLength).value(),
        &members_[data_count]);
  }

  // Returns the members without the first `count` of the shuffled `indexes_`.
  MemberBuffers EraseRandomMembers(size_t count) {
    std::ranges::shuffle(indexes_, random_);
    MemberBuffers members = members_;
    for (const size_t index : std::span(indexes_).first(count)) members[index].reset();
    return members;
  }

  std::mt19937 random_{1};
  const ReedSolomonCode code_ = ReedSolomonCode::Create(GetParam()).value();
  const size_t parity_count_ = GetParam().parity_count;
  MemberBuffers members_ = MemberBuffers(code_.GetMemberCount());
  Indexes indexes_ = Indexes(code_.GetMemberCount());
};

TEST_P(ReedSolomonShapeTest, DecodesAsManyErasuresAsParityMembers) {
  for (int trial = 0; trial < 1000; ++trial) {
    const MemberBuffers members = EraseRandomMembers(parity_count_);
    const auto outputs =
        code_.ComputeMembers(members, std::span(indexes_).first(parity_count_), kLength);
    ASSERT_OK(outputs.status());
    for (size_t index = 0; index < parity_count_; ++index) {
      std::string expected(members_[indexes_[index]].value().GetView());
      expected.resize(kLength);
      ASSERT_EQ((*outputs)[index].GetView(), expected);
    }
  }
}

TEST_P(ReedSolomonShapeTest, RefusesOneMoreErasure) {
  const MemberBuffers members = EraseRandomMembers(parity_count_ + 1);
  EXPECT_TRUE(absl::IsDataLoss(code_.ComputeMembers(members, Indexes{0}, kLength).status()));
}

TEST_P(ReedSolomonShapeTest, ExtraMemberDetectsBitFlipInAnyMember) {
  const MemberBuffers members = EraseRandomMembers(parity_count_ - 1);
  const Indexes outputs = {indexes_.front()};
  ASSERT_OK(code_.ComputeMembers(members, outputs, kLength).status());
  for (const std::optional<Buffer>& member : members) {
    if (!member) continue;
    char& byte = member->data()[random_() % member->size()];
    byte ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(code_.ComputeMembers(members, outputs, kLength).status()));
    byte ^= 1;
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, ReedSolomonShapeTest,
                         ::testing::ValuesIn(std::vector<ReedSolomonCode::Shape>{
                             {64, 64, 2}, {64, 5, 2}, {64, 1, 2}, {20, 20, 8}, {12, 3, 6}}));

// The expected bytes follow from the formula in docs/formats.md, evaluated without ISA-L.
TEST(ReedSolomonTest, ReproducesStoredParity) {
  const MemberBuffers members = {Buffer::CopyFrom("archive!"), Buffer::CopyFrom("rack"),
                                 Buffer::CopyFrom("stripe"), std::nullopt, std::nullopt};
  const std::vector<Buffer> parity =
      ReedSolomonCode::Create({64, 3, 2})->ComputeMembers(members, Indexes{3, 4}, 8).value();
  EXPECT_EQ(absl::BytesToHexString(std::string(parity[0].GetView())), "5bec0981b5d961b8");
  EXPECT_EQ(absl::BytesToHexString(std::string(parity[1].GetView())), "e591ff24e14d4f70");
}

TEST(ReedSolomonTest, RefusesInvalidShapes) {
  for (const ReedSolomonCode::Shape shape : std::vector<ReedSolomonCode::Shape>{
           {4, 0, 2}, {4, 4, 0}, {4, 5, 2}, {255, 4, 2}, {SIZE_MAX, 4, 2}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ReedSolomonCode::Create(shape).status()));
  }
}

}  // namespace
}  // namespace rackfs
