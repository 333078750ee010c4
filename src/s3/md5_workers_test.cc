#include "s3/md5_workers.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

#include "common/constants.h"
#include "s3/checksums.h"

namespace rackfs::s3 {
namespace {

std::string GenerateMessage(size_t size, std::mt19937& random) {
  std::string message(size, '\0');
  std::ranges::generate(message, [&] { return static_cast<char>(random()); });
  return message;
}

TEST(Md5StateTest, MatchesOpenSslForEveryPaddingAndSplit) {
  std::mt19937 random(1);
  for (size_t size = 0; size <= 200; ++size) {
    const std::string message = GenerateMessage(size, random);
    const std::string expected_digest = ComputeDigest(Algorithm::kMd5, message);
    for (size_t split = 0; split <= size; ++split) {
      Md5State state;
      state.AddBytes(message.substr(0, split));
      state.AddBytes(message.substr(split));
      ASSERT_EQ(state.FinishDigest(), expected_digest) << "size=" << size << " split=" << split;
    }
  }
}

TEST(Md5StateTest, LanesWithDifferentOffsetsAndLengthsMatchOpenSsl) {
  std::mt19937 random(2);
  for (size_t trial = 0; trial < 320; ++trial) {
    std::vector<Md5State> states(trial % Md5State::kMaxLaneCount + 1);
    std::vector<std::string> messages(states.size());
    std::vector<Md5State::Lane> lanes;
    for (size_t index = 0; index < states.size(); ++index) {
      messages[index] = GenerateMessage(random() % 2000, random);
      const std::string_view message = messages[index];
      const size_t offset = random() % (message.size() + 1);
      states[index].AddBytes(message.substr(0, offset));
      lanes.push_back({&states[index], message.substr(offset)});
    }
    while (!lanes.empty()) {
      Md5State::AddLanes(lanes);
      ASSERT_GT(std::erase_if(lanes, [](const auto& lane) { return lane.bytes.empty(); }), 0u);
    }
    for (size_t index = 0; index < states.size(); ++index) {
      ASSERT_EQ(states[index].FinishDigest(), ComputeDigest(Algorithm::kMd5, messages[index]))
          << "trial=" << trial << " lane=" << index;
    }
  }
}

TEST(Md5WorkersTest, ConcurrentStreamsMatchOpenSslBesideAbandonedOnes) {
  for (const size_t thread_count : {0, 1, 3}) {
    Md5Workers workers(thread_count);
    const auto hash_stream = [&](unsigned seed) {
      std::mt19937 random(seed);
      const Buffer message = Buffer::CopyFrom(GenerateMessage(kMiB + seed, random));
      const auto stream = std::make_shared<Md5Workers::Stream>();
      for (size_t offset = 0, length = 0; offset < message.size(); offset += length) {
        length = std::min<size_t>(random() % (256 * kKiB), message.size() - offset);
        workers.AddBlock(stream, message.Slice(offset, length));
      }
      if (seed % 5 == 0) return;
      EXPECT_EQ(workers.FinishDigest(*stream), ComputeDigest(Algorithm::kMd5, message.GetView()))
          << "thread_count=" << thread_count << " seed=" << seed;
    };
    std::vector<std::jthread> callers(40);
    for (unsigned seed = 0; seed < callers.size(); ++seed) {
      callers[seed] = std::jthread(hash_stream, seed);
    }
  }
}

}  // namespace
}  // namespace rackfs::s3
