#include "chunkserver/parity/stripe_reader.h"

#include "chunkserver/testing.h"
#include "common/error_proto.h"

namespace rackfs {
namespace {

// Three data members of different lengths on `first_`, and two parity members on `second_`.
class StripeReaderTest : public ChunkserverTest {
 protected:
  static constexpr uint64_t kLength = 300'001;

  StripeReaderTest() {
    layout_.set_data_position_count(64);
    layout_.set_parity_count(2);
    for (const uint64_t length : {kLength, kLength / 2, kLength - 7}) {
      const TestChunk& chunk = chunks_.emplace_back(WriteSealedChunk({&first_}, length, kMiB));
      *layout_.add_members()->mutable_chunk() = chunk.GetSummary();
      SetSource(layout_.members_size() - 1, first_);
    }
    for (int count = 0; count < 2; ++count) {
      *layout_.add_members()->mutable_chunk() =
          chunks_.emplace_back(MakeChunk(kLength)).GetSummary();
    }
    EXPECT_OK(ComputeRange(second_, 0, 2 * kBlockBytes, true).status());
    EXPECT_OK(ComputeRange(second_, 2 * kBlockBytes, kLength - 2 * kBlockBytes, true).status());
    for (const int index : {3, 4}) {
      TestChunk& parity = chunks_[index];
      parity.data = Await(Read(second_, parity.id, 0, kLength)).value();
      EXPECT_EQ(Await(Seal(second_, parity)), kOk);
      *layout_.mutable_members(index)->mutable_chunk() = parity.GetSummary();
      SetSource(index, second_);
    }
  }

  void RemoveSource(int index) { layout_.mutable_members(index)->clear_sources(); }

  void SetSource(int index, const TestNode& node) {
    RemoveSource(index);
    proto::ReplicaLocation& location = *layout_.mutable_members(index)->add_sources();
    location.set_disk_id(node.disk_id);
    location.set_address(node.options.address);
  }

  // Replaces a parity member by one that matches its CRC, but whose last byte is wrong.
  void FalsifyParity(int index) {
    TestChunk& parity = chunks_[index];
    parity.data.back() ^= 1;
    EXPECT_EQ(Await(Seal(first_, WriteChunk({&first_}, parity))), kOk);
    *layout_.mutable_members(index)->mutable_chunk() = parity.GetSummary();
    SetSource(index, first_);
  }

  void DamageBlock(int index, uint64_t block_index) {
    ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunks_[index]),
                                   block_index * kBlockBytes + kBlockBytes / 4));
  }

  absl::StatusOr<std::vector<uint32_t>> ComputeRange(const TestNode& node, uint64_t offset = 0,
                                                     uint64_t length = kLength,
                                                     bool stores_parity = false) {
    auto request = MakeCommand<proto::ComputeStripeRequest>(node);
    *request.mutable_stripe() = layout_;
    request.set_offset(offset);
    request.set_length(length);
    request.set_bytes_per_second(bytes_per_second_);
    request.set_stores_parity(stores_parity);
    ASSIGN_OR_RETURN(const auto reply, Await(Call(kComputeStripeMethod, node, request)));
    RETURN_IF_ERROR(DecodeError(reply.header.error()));
    return std::vector(reply.header.crc32cs().begin(), reply.header.crc32cs().end());
  }

  int RebuildMember(int index, const Chain& sources = {}) {
    auto request = MakeRepairRequest(third_, {chunks_[index]}, sources, bytes_per_second_);
    *request.mutable_stripe() = layout_;
    return Await(Call(kRepairReplicasMethod, third_, request)).value().header.outcomes(0);
  }

  // Reads the last `length` bytes of the first member through a decoder.
  absl::StatusOr<std::string> ReadDegradedSuffix(uint64_t length) {
    proto::DecodingGrant decoding;
    decoding.add_decoder_disk_ids(third_.disk_id);
    *decoding.mutable_stripe() = layout_;
    proto::ChunkGrant grant = MakeGrant(chunks_[0].id);
    grant.set_decoding_grant(decoding.SerializeAsString());
    auto request =
        MakeReadRequest<proto::ReadChunkRequest>(third_, chunks_[0].id, kLength - length, length);
    request.set_read_token(SignGrant(grant));
    ASSIGN_OR_RETURN(const auto reply, Await(Call(kReadChunkMethod, third_, request)));
    return std::string(reply.payload.GetView());
  }

  uint64_t bytes_per_second_ = 20 * kMiB;
  std::vector<TestChunk> chunks_;
  proto::StripeLayout layout_;
};

TEST_F(StripeReaderTest, VerificationYieldsCommittedCrcsAndStoresNothing) {
  RemoveSource(0);
  RemoveSource(1);
  ASSERT_OK_AND_ASSIGN(const std::vector<uint32_t> crc32cs, ComputeRange(third_));
  for (size_t index = 0; index < chunks_.size(); ++index) {
    EXPECT_EQ(crc32cs.at(index), ComputeCrc32c(chunks_[index].data));
    EXPECT_EQ(third_.FindReplicaPath(chunks_[index]), "");
  }
}

TEST_F(StripeReaderTest, VerificationDetectsWrongParityAfterEndOfDecodedMember) {
  FalsifyParity(3);
  RemoveSource(1);
  RemoveSource(4);
  EXPECT_TRUE(absl::IsDataLoss(ComputeRange(third_).status()));
}

TEST_F(StripeReaderTest, VerificationDoesNotDecodeUnreadableInput) {
  DamageBlock(0, 1);
  EXPECT_TRUE(absl::IsDataLoss(ComputeRange(third_).status()));
}

TEST_F(StripeReaderTest, RebuildsDataAndParityWhileBothAreLost) {
  RemoveSource(1);
  RemoveSource(3);
  for (const int index : {1, 3}) {
    EXPECT_EQ(RebuildMember(index), kOk);
    EXPECT_TRUE(HasContent(third_, chunks_[index]));
  }
}

TEST_F(StripeReaderTest, ChoosesMembersForEachBlock) {
  DamageBlock(1, 0);
  DamageBlock(2, 1);
  EXPECT_EQ(RebuildMember(0), kOk);
  EXPECT_TRUE(HasContent(third_, chunks_[0]));
}

TEST_F(StripeReaderTest, DecodesOnlyBlocksThatNoReplicaHas) {
  RemoveSource(4);
  DamageBlock(0, 1);
  DamageBlock(2, 2);
  EXPECT_EQ(RebuildMember(0), kDamaged);
  EXPECT_EQ(RebuildMember(0, {&first_}), kOk);
  EXPECT_TRUE(HasContent(third_, chunks_[0]));
}

TEST_F(StripeReaderTest, IgnoresStoredBytesAfterCommittedLength) {
  WriteChunk({&second_}, {chunks_[1].id, chunks_[1].data + "uncommitted"});
  SetSource(1, second_);
  RemoveSource(4);
  EXPECT_EQ(RebuildMember(0), kOk);
  EXPECT_TRUE(HasContent(third_, chunks_[0]));
}

TEST_F(StripeReaderTest, DoesNotInstallMemberWithWrongCrc) {
  FalsifyParity(3);
  RemoveSource(4);
  EXPECT_EQ(RebuildMember(0), kDamaged);
  EXPECT_EQ(third_.FindReplicaPath(chunks_[0]), "");
}

TEST_F(StripeReaderTest, UnreachableMembersAreNotLoss) {
  second_.process->Kill();
  EXPECT_EQ(RebuildMember(0), kRetry);
}

TEST_F(StripeReaderTest, RateAppliesToAllFetchedBytes) {
  bytes_per_second_ = kLength / 4;
  // Both read 2.5 times kLength.
  const TimePoint start_time = world_.GetTime();
  EXPECT_EQ(RebuildMember(0), kOk);
  const TimePoint rebuild_time = world_.GetTime();
  EXPECT_GT(rebuild_time - start_time, 9s);
  RemoveSource(3);
  RemoveSource(4);
  EXPECT_OK(ComputeRange(third_).status());
  EXPECT_GT(world_.GetTime() - rebuild_time, 9s);
}

TEST_F(StripeReaderTest, DegradedReadReturnsOnlyCheckedBytes) {
  RemoveSource(0);
  EXPECT_EQ(ReadDegradedSuffix(100'000).value(), chunks_[0].data.substr(kLength - 100'000));
  FalsifyParity(3);
  EXPECT_FALSE(ReadDegradedSuffix(100).ok());
  RemoveSource(4);
  EXPECT_TRUE(absl::IsUnavailable(ReadDegradedSuffix(100).status()));
  RemoveSource(3);
  EXPECT_TRUE(absl::IsDataLoss(ReadDegradedSuffix(100).status()));
}

TEST_F(StripeReaderTest, RefusesInvalidRequests) {
  EXPECT_FALSE(ComputeRange(third_, 0, kMaxFrameBytes).ok());
  for (const uint32_t parity_count : {0, 5, 6}) {
    layout_.set_parity_count(parity_count);
    EXPECT_TRUE(absl::IsInvalidArgument(ComputeRange(third_).status()));
  }
}

}  // namespace
}  // namespace rackfs
