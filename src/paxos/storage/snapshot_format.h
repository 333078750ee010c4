#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "paxos/core/membership.h"
#include "paxos/state_machine.h"
#include "rackfs/buffer.h"

// A snapshot file is a sequence of checksummed frames: a header, the records of the state machine,
// and a footer with their count and digest. A backup has the same format.

namespace rackfs::paxos {

struct SnapshotInfo {
  std::string cluster_id;
  LogPosition last;
  Membership membership;
  // Known once all records are encoded or parsed.
  uint32_t digest = 0;
  uint64_t file_bytes = 0;
};

// Thread ownership of both classes: used on one thread at a time.

class SnapshotEncoder {
 public:
  SnapshotEncoder(SnapshotInfo info, std::unique_ptr<SnapshotReader> reader);

  // Returns the next few MiB of the file, or nothing at its end.
  std::vector<Buffer> EncodePiece();

  const SnapshotInfo& GetInfo() const { return info_; }

 private:
  SnapshotInfo info_;
  // Null after the last record.
  std::unique_ptr<SnapshotReader> reader_;
  uint64_t record_count_ = 0;
};

// Verifies a snapshot file. Errors are DataLoss, or Unimplemented for an unknown format version.
class SnapshotParser {
 public:
  // Passes the records to `loader`, unless it is null.
  explicit SnapshotParser(std::shared_ptr<SnapshotLoader> loader) : loader_(std::move(loader)) {}

  absl::Status AddBytes(std::string_view bytes);
  absl::StatusOr<SnapshotInfo> Finish();

  // `cluster_id` is empty until a valid header has been added.
  const SnapshotInfo& GetInfo() const { return info_; }

 private:
  enum class Section { kHeader, kRecords, kEnd };

  absl::Status ParseFrame(uint8_t type, std::string_view payload, uint32_t crc32c);
  absl::Status ParseHeader(std::string_view payload);
  absl::Status ParseFooter(std::string_view payload);
  absl::Status MakeError(std::string_view cause) const;

  std::shared_ptr<SnapshotLoader> loader_;
  SnapshotInfo info_;
  Section section_ = Section::kHeader;
  uint64_t record_count_ = 0;
  // The beginning of an incomplete frame.
  std::string pending_bytes_;
};

}  // namespace rackfs::paxos
