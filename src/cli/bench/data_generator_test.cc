#include "cli/bench/data_generator.h"

#include <gtest/gtest.h>

namespace rackfs {
namespace {

TEST(DataGeneratorTest, VerifiesAnySubrange) {
  const DataGenerator generator(1);
  const Buffer bytes = generator.GenerateBytes(5, 100, 200'000);
  EXPECT_TRUE(generator.VerifyBytes(5, 65'001, bytes.GetView().substr(64'901, 70'000)));
}

TEST(DataGeneratorTest, DetectsFlippedBitWrongOffsetAndWrongStream) {
  const DataGenerator generator(1);
  const Buffer bytes = generator.GenerateBytes(5, 0, 200'000);
  EXPECT_FALSE(generator.VerifyBytes(5, 65'536, bytes.GetView()));
  EXPECT_FALSE(generator.VerifyBytes(6, 0, bytes.GetView()));
  bytes.data()[199'999] ^= 1;
  EXPECT_FALSE(generator.VerifyBytes(5, 0, bytes.GetView()));
}

}  // namespace
}  // namespace rackfs
