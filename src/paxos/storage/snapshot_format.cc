#include "paxos/storage/snapshot_format.h"

#include <cstring>

#include <boost/endian/arithmetic.hpp>

#include "common/check.h"
#include "common/constants.h"
#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs::paxos {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxRecordBytes = 16 * kMiB;
constexpr size_t kPieceBytes = 1 * kMiB;
constexpr size_t kMaxPiecePartCount = 512;

enum FrameType : uint8_t { kHeaderFrame = 'H', kRecordFrame = 'R', kFooterFrame = 'F' };

struct FrameHeader {
  uint8_t type;
  boost::endian::little_uint32_t length;
  boost::endian::little_uint32_t crc32c;
};

template <typename Value>
std::string_view GetBytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

uint32_t ExtendDigest(uint32_t digest, uint32_t record_crc) {
  return ExtendCrc32c(digest, GetBytes(boost::endian::little_uint32_t(record_crc)));
}

// Appends a frame to `parts` and returns the checksum of `payload`.
uint32_t AddFrame(FrameType type, std::string payload, std::vector<Buffer>& parts,
                  uint64_t& file_bytes) {
  RACKFS_CHECK(payload.size() <= kMaxRecordBytes);
  const FrameHeader header{type, static_cast<uint32_t>(payload.size()), ComputeCrc32c(payload)};
  file_bytes += sizeof(header) + payload.size();
  parts.push_back(Buffer::CopyFrom(GetBytes(header)));
  const auto owner = std::make_shared<std::string>(std::move(payload));
  parts.emplace_back(std::shared_ptr<char>(owner, owner->data()), owner->size());
  return header.crc32c;
}

}  // namespace

SnapshotEncoder::SnapshotEncoder(SnapshotInfo info, std::unique_ptr<SnapshotReader> reader)
    : info_(std::move(info)), reader_(std::move(reader)) {}

std::vector<Buffer> SnapshotEncoder::EncodePiece() {
  std::vector<Buffer> parts;
  if (info_.file_bytes == 0) {
    wire::SnapshotHeader header;
    header.set_format_version(kFormatVersion);
    header.set_cluster_id(info_.cluster_id);
    *header.mutable_last() = Encode(info_.last);
    *header.mutable_membership() = Encode(info_.membership);
    AddFrame(kHeaderFrame, header.SerializeAsString(), parts, info_.file_bytes);
  }
  const uint64_t piece_end = info_.file_bytes + kPieceBytes;
  while (reader_ && info_.file_bytes < piece_end && parts.size() < kMaxPiecePartCount) {
    if (std::optional<std::string> record = reader_->ReadRecord()) {
      info_.digest = ExtendDigest(
          info_.digest, AddFrame(kRecordFrame, *std::move(record), parts, info_.file_bytes));
      ++record_count_;
    } else {
      reader_.reset();
      wire::SnapshotFooter footer;
      footer.set_record_count(record_count_);
      footer.set_digest(info_.digest);
      AddFrame(kFooterFrame, footer.SerializeAsString(), parts, info_.file_bytes);
    }
  }
  return parts;
}

absl::Status SnapshotParser::AddBytes(std::string_view bytes) {
  pending_bytes_ += bytes;
  std::string_view remainder = pending_bytes_;
  while (remainder.size() >= sizeof(FrameHeader)) {
    FrameHeader header{};
    std::memcpy(&header, remainder.data(), sizeof(header));
    if (header.length > kMaxRecordBytes) return MakeError("frame exceeds 16 MiB");
    const size_t frame_bytes = sizeof(header) + header.length;
    if (remainder.size() < frame_bytes) break;
    RETURN_IF_ERROR(
        ParseFrame(header.type, remainder.substr(sizeof(header), header.length), header.crc32c));
    remainder.remove_prefix(frame_bytes);
    info_.file_bytes += frame_bytes;
  }
  pending_bytes_.erase(0, pending_bytes_.size() - remainder.size());
  return absl::OkStatus();
}

absl::StatusOr<SnapshotInfo> SnapshotParser::Finish() {
  if (section_ != Section::kEnd || !pending_bytes_.empty()) {
    return MakeError("file does not end with the footer");
  }
  if (loader_) RETURN_IF_ERROR(loader_->Finish());
  return info_;
}

absl::Status SnapshotParser::ParseFrame(uint8_t type, std::string_view payload, uint32_t crc32c) {
  if (ComputeCrc32c(payload) != crc32c) return MakeError("checksum mismatch");
  if (section_ == Section::kHeader && type == kHeaderFrame) return ParseHeader(payload);
  if (section_ == Section::kRecords && type == kFooterFrame) return ParseFooter(payload);
  if (section_ != Section::kRecords || type != kRecordFrame) return MakeError("unexpected frame");
  info_.digest = ExtendDigest(info_.digest, crc32c);
  ++record_count_;
  return loader_ ? loader_->AddRecord(payload) : absl::OkStatus();
}

absl::Status SnapshotParser::ParseHeader(std::string_view payload) {
  wire::SnapshotHeader header;
  if (!header.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return MakeError("malformed header");
  }
  if (header.format_version() != kFormatVersion) {
    return absl::UnimplementedError(
        absl::StrFormat("unknown snapshot format version: expected=%d actual=%d", kFormatVersion,
                        header.format_version()));
  }
  info_.cluster_id = header.cluster_id();
  info_.last = Decode(header.last());
  info_.membership = Decode(header.membership());
  section_ = Section::kRecords;
  return absl::OkStatus();
}

absl::Status SnapshotParser::ParseFooter(std::string_view payload) {
  wire::SnapshotFooter footer;
  if (!footer.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      footer.record_count() != record_count_ || footer.digest() != info_.digest) {
    return MakeError("footer does not match the records");
  }
  section_ = Section::kEnd;
  return absl::OkStatus();
}

absl::Status SnapshotParser::MakeError(std::string_view cause) const {
  return absl::DataLossError(
      absl::StrFormat("corrupt snapshot: %s: offset=%d", cause, info_.file_bytes));
}

}  // namespace rackfs::paxos
