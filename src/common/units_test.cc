#include "common/units.h"

#include <gmock/gmock.h>

#include "common/constants.h"
#include "common/testing.h"

namespace rackfs {
namespace {

using testing::HasSubstr;

TEST(UnitsTest, ParsesDecimalAndBinarySizes) {
  EXPECT_EQ(ParseSize("4096").value(), 4096u);
  EXPECT_EQ(ParseSize("8MiB").value(), 8 * kMiB);
  EXPECT_EQ(ParseSize(" 8 mib ").value(), 8 * kMiB);
  EXPECT_EQ(ParseSize("8Mi").value(), 8 * kMiB);
  EXPECT_EQ(ParseSize("1.5GiB").value(), 1536 * kMiB);
  EXPECT_EQ(ParseSize("2.1TB").value(), 2'100'000'000'000u);
  EXPECT_EQ(ParseSize("18446744073709551615").value(), UINT64_MAX);
}

TEST(UnitsTest, RejectsMalformedSizes) {
  for (const char* text : {"", "MiB", "-1", "1.5", "1.2.3MB", "8 XB", "8MiB/s", "1e3", "0x10",
                           "18446744073709551616", "20000PiB", "999999999999999999999999999"}) {
    EXPECT_EQ(ParseSize(text).status().code(), absl::StatusCode::kInvalidArgument) << text;
  }
}

TEST(UnitsTest, ExplainsAmbiguousValues) {
  EXPECT_THAT(ParseSize("8M").status().ToString(), HasSubstr("MiB"));
  EXPECT_THAT(ParseSize("1,5GiB").status().ToString(), HasSubstr("comma"));
  for (const char* text : {"100mb/s", "1000", "10G", "10GBPS"}) {
    EXPECT_THAT(ParseRate(text).status().ToString(), HasSubstr("ambiguous")) << text;
  }
}

TEST(UnitsTest, ParsesRatesInBitsAndBytes) {
  for (const char* text : {"10Gbit", "10 gbit", "10Gbit/s", "10Gbps", "10gbps", "10Gb/s",
                           "1.25GB/s", "1250 MB/s", "1250MBps", "1250MB"}) {
    EXPECT_EQ(ParseRate(text).value(), 1'250'000'000u) << text;
  }
  EXPECT_EQ(ParseRate("20 mib/s").value(), 20 * kMiB);
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(ParseDuration("0").value(), 0s);
  EXPECT_EQ(ParseDuration("500ms").value(), 500ms);
  EXPECT_EQ(ParseDuration("7 Days").value(), 168h);
  EXPECT_EQ(ParseDuration("1.5h").value(), 90min);
  EXPECT_EQ(ParseDuration("1h 30m").value(), 90min);
  for (const char* text : {"", "5", "-5s", "1h30", "5 parsecs", "99999w"}) {
    EXPECT_EQ(ParseDuration(text).status().code(), absl::StatusCode::kInvalidArgument) << text;
  }
}

TEST(UnitsTest, FormatsValues) {
  EXPECT_EQ(FormatSize(0), "0B");
  EXPECT_EQ(FormatSize(1536 * kMiB), "1.5GiB");
  EXPECT_EQ(FormatRate(125'000'000), "125MB/s");
  EXPECT_EQ(FormatRate(1'250'000'000), "1.25GB/s");
  EXPECT_EQ(FormatSize(1023), "1023B");
  EXPECT_EQ(FormatDuration(800ms), "800ms");
  EXPECT_EQ(FormatDuration(125min), "2h 5m");
  EXPECT_EQ(FormatDuration(168h), "7d");
}

}  // namespace
}  // namespace rackfs
