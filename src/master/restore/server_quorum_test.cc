#include "master/restore/server_quorum.h"

#include <string_view>

#include <gtest/gtest.h>

namespace rackfs {
namespace {

// Bit N of `member_mask` selects server N.
bool IsQuorum(const ServerTable& servers, uint32_t member_mask) {
  return IsServerQuorum(servers, ChunkTable(),
                        [&](ServerIndex index) { return (member_mask >> index & 1) != 0; });
}

// Server N is in the rack that character N of `racks` names.
void AddServers(std::string_view racks, ServerTable& servers) {
  for (ServerIndex index = 0; index < racks.size(); ++index) {
    const std::string name = std::to_string(index);
    servers.PutServer(index, {.name = name, .rack = std::string(1, racks[index]), .host = name});
  }
}

bool IsQuorum(std::string_view racks, uint32_t member_mask) {
  ServerTable servers;
  AddServers(racks, servers);
  return IsQuorum(servers, member_mask);
}

TEST(ServerQuorumTest, NeedsMoreThanHalfOfTheVotesOfTheRacks) {
  EXPECT_TRUE(IsQuorum("aaabbbccc", 0b001'011'011));
  EXPECT_FALSE(IsQuorum("aaabbbccc", 0b000'011'011));
  EXPECT_FALSE(IsQuorum("aaaaaabc", 0b00'111111));
}

TEST(ServerQuorumTest, AnyTwoQuorumsIntersect) {
  for (const std::string_view racks : {"a", "ab", "abcd", "aabbccdd", "aaaaaabc", "aaabbcdde"}) {
    for (uint32_t mask = 0; mask < 1U << racks.size(); ++mask) {
      EXPECT_FALSE(IsQuorum(racks, mask) && IsQuorum(racks, ~mask)) << racks << " " << mask;
    }
  }
}

TEST(ServerQuorumTest, ExistsWithoutARackThatHasMostServers) {
  EXPECT_TRUE(IsQuorum("bcaaaaaa", 0b11));
}

TEST(ServerQuorumTest, ExistsWithoutOneOfFourRacksAndAnotherServer) {
  EXPECT_TRUE(IsQuorum("aabbccdd", 0b00'01'11'11));
}

TEST(ServerQuorumTest, IgnoresDeadAndRemovedServers) {
  ServerTable servers;
  AddServers("abcde", servers);
  servers.PutServer(3, {.name = "3", .rack = "d", .is_dead = true});
  servers.PutServer(4, {.name = "4", .rack = "e", .is_removed = true});
  EXPECT_TRUE(IsQuorum(servers, 0b00011));
  EXPECT_FALSE(IsQuorum(servers, 0b11001));
}

// Server N is alone in its rack, and in the zone that character N of `zones` names.
bool IsQuorumOfZones(std::string_view zones, uint32_t member_mask) {
  ServerTable servers;
  for (ServerIndex index = 0; index < zones.size(); ++index) {
    const std::string name = std::to_string(index);
    servers.PutServer(index, {.name = name, .rack = name, .zone = std::string(1, zones[index])});
  }
  return IsQuorum(servers, member_mask);
}

TEST(ServerQuorumTest, ExistsWithoutAZoneThatHasMostRacks) {
  EXPECT_TRUE(IsQuorumOfZones("bcaaaaaa", 0b11));
  for (uint32_t mask = 0; mask < 1U << 8; ++mask) {
    EXPECT_FALSE(IsQuorumOfZones("aaaabbcc", mask) && IsQuorumOfZones("aaaabbcc", ~mask)) << mask;
  }
}

TEST(ServerQuorumTest, ExistsWithoutOneRackOfTwoZones) {
  EXPECT_TRUE(IsQuorumOfZones("baa", 0b110));
}

TEST(ServerQuorumTest, EmptyTableHasNoQuorum) { EXPECT_FALSE(IsQuorum("", ~0U)); }

}  // namespace
}  // namespace rackfs
