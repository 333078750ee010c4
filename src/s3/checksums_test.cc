#include "s3/checksums.h"

#include <random>

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "s3/content_hasher.h"

namespace rackfs::s3 {
namespace {

constexpr std::array kCrcAlgorithms = {Algorithm::kCrc32, Algorithm::kCrc32c,
                                       Algorithm::kCrc64Nvme};

std::string GenerateBytes(size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::mt19937(size));
  return bytes;
}

TEST(ChecksumsTest, MatchesPublishedCheckValues) {
  EXPECT_EQ(ComputeHexDigest(Algorithm::kCrc32, "123456789"), "cbf43926");
  EXPECT_EQ(ComputeHexDigest(Algorithm::kCrc32c, "123456789"), "e3069283");
  EXPECT_EQ(ComputeHexDigest(Algorithm::kCrc64Nvme, "123456789"), "ae8b14860a799888");
  EXPECT_EQ(ComputeHexDigest(Algorithm::kCrc64Nvme, std::string(4096, '\0')), "6482d367eb22b64e");
}

TEST(ChecksumsTest, CrcDoesNotDependOnHowInputIsSplit) {
  const std::string bytes = GenerateBytes(200);
  for (const Algorithm algorithm : kCrcAlgorithms) {
    const std::string expected_digest = ComputeDigest(algorithm, bytes);
    for (size_t size = 1; size <= bytes.size(); ++size) {
      Hasher hasher(algorithm);
      for (size_t offset = 0; offset < bytes.size(); offset += size) {
        hasher.AddBytes(bytes.substr(offset, size));
      }
      EXPECT_EQ(hasher.FinishDigest(), expected_digest);
      EXPECT_EQ(
          CombineCrcDigests(algorithm, ComputeDigest(algorithm, bytes.substr(0, size)),
                            ComputeDigest(algorithm, bytes.substr(size)), bytes.size() - size),
          expected_digest);
    }
  }
}

TEST(ContentHasherTest, HashesSmallAndLargeBlocksInOrder) {
  ContentHasher hasher({Algorithm::kSha256});
  std::string content;
  for (const size_t size : {10, 500'000, 3, 400'000, 300'000, 200'000, 600'000, 1}) {
    content += GenerateBytes(size);
    hasher.AddBlock(Buffer::CopyFrom(GenerateBytes(size)));
  }
  const std::map<Algorithm, std::string> digests = hasher.FinishDigests();
  EXPECT_EQ(digests.at(Algorithm::kMd5), ComputeDigest(Algorithm::kMd5, content));
  EXPECT_EQ(digests.at(Algorithm::kSha256), ComputeDigest(Algorithm::kSha256, content));
}

}  // namespace
}  // namespace rackfs::s3
