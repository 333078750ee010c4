#include "s3/part_layout.h"

#include <numeric>

#include <gmock/gmock.h>

#include "s3/object_metadata.h"

namespace rackfs::s3 {
namespace {

using testing::IsEmpty;

FileInfo MakeObject(const std::vector<uint64_t>& part_sizes) {
  FileInfo file{.size = std::reduce(part_sizes.begin(), part_sizes.end()),
                .attributes = EncodePartSizes(part_sizes)};
  file.attributes.merge(EncodeDigest({"etag-1"}, file.size, 0));
  return file;
}

TEST(PartLayoutTest, StoresTheGreatestNumberOfEqualParts) {
  std::vector<uint64_t> part_sizes(kMaxPartNumber, 5'000'000'000);
  part_sizes.back() = 0;
  EXPECT_EQ(GetPartSizes(MakeObject(part_sizes)), part_sizes);
}

TEST(PartLayoutTest, OmitsIrregularParts) {
  std::vector<uint64_t> part_sizes(kMaxPartNumber);
  std::iota(part_sizes.begin(), part_sizes.end(), 1);
  EXPECT_THAT(EncodePartSizes(part_sizes), IsEmpty());
}

TEST(PartLayoutTest, IgnoresAttributeThatDoesNotDescribeTheFile) {
  FileInfo file = MakeObject({5, 5});
  for (const char* value :
       {"", "2x", "1x5", "3x5", "0x1", "99999999999x0 1x10", "2x9223372036854775813"}) {
    file.attributes["s3.parts"] = value;
    EXPECT_THAT(GetPartSizes(file), IsEmpty()) << value;
  }
}

}  // namespace
}  // namespace rackfs::s3
