#include "paxos/storage/snapshot_format.h"

#include "common/crc32c.h"
#include "common/testing.h"
#include "paxos/testing/history_state_machine.h"

namespace rackfs::paxos {
namespace {

class SnapshotFormatTest : public testing::Test {
 protected:
  SnapshotFormatTest() {
    source_.Apply(1, "command");
    SnapshotEncoder encoder({.cluster_id = "test", .last = {{2, 3}, 4}},
                            source_.CreateSnapshotReader());
    bytes_ = Buffer::Concatenate(encoder.EncodePiece()).GetView();
    digest_ = encoder.GetInfo().digest;
  }

  static absl::Status Verify(std::string_view bytes) {
    SnapshotParser parser(nullptr);
    RETURN_IF_ERROR(parser.AddBytes(bytes));
    return parser.Finish().status();
  }

  HistoryStateMachine::SharedHistory history_;
  HistoryStateMachine source_{history_, /*padding_bytes=*/100};
  std::string bytes_;
  uint32_t digest_;
};

TEST_F(SnapshotFormatTest, LoadsStateFromPiecesOfOneByte) {
  HistoryStateMachine destination(history_, /*padding_bytes=*/0);
  const std::shared_ptr<SnapshotLoader> loader = destination.CreateSnapshotLoader();
  SnapshotParser parser(loader);
  for (const char& byte : bytes_) ASSERT_OK(parser.AddBytes({&byte, 1}));
  ASSERT_OK_AND_ASSIGN(const SnapshotInfo info, parser.Finish());
  loader->Install();
  EXPECT_EQ(destination.GetSummary(), source_.GetSummary());
  EXPECT_EQ(info.last, (LogPosition{{2, 3}, 4}));
  EXPECT_EQ(info.digest, digest_);
  EXPECT_EQ(info.file_bytes, bytes_.size());
}

TEST_F(SnapshotFormatTest, DetectsEveryFlippedBitTruncationAndExtension) {
  for (size_t bit = 0; bit < 8 * bytes_.size(); ++bit) {
    std::string bytes = bytes_;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    ASSERT_TRUE(absl::IsDataLoss(Verify(bytes))) << "bit=" << bit;
    ASSERT_TRUE(absl::IsDataLoss(Verify(bytes_.substr(0, bit / 8)))) << "length=" << bit / 8;
  }
  EXPECT_TRUE(absl::IsDataLoss(Verify(bytes_ + "x")));
}

TEST_F(SnapshotFormatTest, RefusesUnknownVersion) {
  wire::SnapshotHeader header;
  header.set_format_version(2);
  const std::string payload = header.SerializeAsString();
  std::string frame = "H";
  for (const uint32_t field : {static_cast<uint32_t>(payload.size()), ComputeCrc32c(payload)}) {
    for (int shift = 0; shift < 32; shift += 8) frame += static_cast<char>(field >> shift);
  }
  EXPECT_TRUE(absl::IsUnimplemented(Verify(frame + payload)));
}

}  // namespace
}  // namespace rackfs::paxos
