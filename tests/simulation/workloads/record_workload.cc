#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <vector>

#include "common/status.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

constexpr char kDirectory[] = "/records";
constexpr double kReadProbability = 0.2;

// A record consists of its index in `records_`, followed by a range of the data pool.
class RecordWorkload final : public Workload {
 public:
  RecordWorkload(WorkloadContext& context, size_t file_count, uint64_t max_record_bytes)
      : context_(context), max_record_bytes_(max_record_bytes), acknowledged_sizes_(file_count) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    CO_RETURN_IF_ERROR((co_await client.CreateDirectory(kDirectory)).status());
    for (size_t index = 0; index < acknowledged_sizes_.size(); ++index) {
      CO_RETURN_IF_ERROR((co_await client.OpenOrCreateFile(GetPath(index))).status());
    }
    co_return absl::OkStatus();
  }

  Task<> RunOperation(ClientCore& client) override {
    if (!records_.empty() && context_.GetRandom().DrawBernoulli(kReadProbability)) {
      const uint64_t index = records_.size() - context_.GetRandom().GetLogUniform(records_.size());
      if (records_[index].outcome == Outcome::kApplied) return ReadRecord(client, index);
    }
    return AppendRecord(client);
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    std::vector<bool> is_present(records_.size());
    for (size_t file_index = 0; file_index < acknowledged_sizes_.size(); ++file_index) {
      CO_ASSIGN_OR_RETURN(const Buffer content, co_await client.ReadFile(GetPath(file_index)));
      CO_RETURN_IF_ERROR(VerifyContent(file_index, content.GetView(), is_present));
    }
    for (uint64_t index = 0; index < records_.size(); ++index) {
      if (records_[index].outcome == Outcome::kApplied && !is_present[index]) {
        co_return MakeViolation("acknowledged record is missing", index);
      }
    }
    co_return absl::OkStatus();
  }

 private:
  struct Record {
    uint64_t GetLength() const { return sizeof(uint64_t) + payload.length; }

    size_t file_index = 0;
    ContentRange payload;
    Outcome outcome = Outcome::kUnknown;
    // The returned offset. Until then, the size of the file that was acknowledged at invocation.
    uint64_t offset = 0;
  };

  static std::string GetPath(size_t file_index) {
    return absl::StrFormat("%s/%d", kDirectory, file_index);
  }

  Buffer GetRecordBytes(uint64_t index) const {
    const Buffer header = Buffer::CopyFrom({reinterpret_cast<const char*>(&index), sizeof(index)});
    return Buffer::Concatenate(
        std::array{header, context_.GetPool().GetBytes(records_[index].payload)});
  }

  std::string FormatRecord(uint64_t index) const {
    const Record& record = records_[index];
    return absl::StrFormat("record=%d path=%s offset=%d length=%d", index,
                           GetPath(record.file_index), record.offset, record.GetLength());
  }

  absl::Status MakeViolation(std::string_view problem, uint64_t index) const {
    return absl::InternalError(absl::StrFormat("%s: %s", problem, FormatRecord(index)));
  }

  Task<> AppendRecord(ClientCore& client) {
    SeededRandom& random = context_.GetRandom();
    const uint64_t index = records_.size();
    Record& record = records_.emplace_back();
    record.file_index = random.GetBelow(acknowledged_sizes_.size());
    record.payload = DataPool::DrawRange(random, random.GetLogUniform(max_record_bytes_));
    uint64_t& acknowledged_size = acknowledged_sizes_[record.file_index];
    record.offset = acknowledged_size;

    const absl::StatusOr<uint64_t> offset =
        co_await client.AppendRecord(GetPath(record.file_index), GetRecordBytes(index));
    record.outcome = context_.RecordMutation(offset.status(), "append " + FormatRecord(index));
    if (!offset.ok()) co_return;
    if (*offset < std::exchange(record.offset, *offset)) {
      context_.ReportViolation(MakeViolation("record precedes an earlier acknowledged one", index));
    }
    acknowledged_size = std::max(acknowledged_size, *offset + record.GetLength());
  }

  Task<> ReadRecord(ClientCore& client, uint64_t index) {
    const Record& record = records_[index];
    const absl::StatusOr<Buffer> bytes =
        co_await client.ReadFile(GetPath(record.file_index), {record.offset, record.GetLength()});
    context_.RecordRead(bytes.status(), "read " + FormatRecord(index));
    if (bytes.ok() && bytes->GetView() != GetRecordBytes(index).GetView()) {
      context_.ReportViolation(MakeViolation("read of a record returned wrong bytes", index));
    }
  }

  absl::Status VerifyContent(size_t file_index, std::string_view content,
                             std::vector<bool>& is_present) const {
    for (uint64_t offset = 0; offset < content.size();) {
      uint64_t index = records_.size();
      if (offset + sizeof(index) <= content.size())
        std::memcpy(&index, content.data() + offset, sizeof(index));
      if (index >= records_.size() || records_[index].file_index != file_index ||
          !content.substr(offset).starts_with(GetRecordBytes(index).GetView())) {
        return absl::InternalError(absl::StrFormat("bytes are not a record: path=%s offset=%d",
                                                   GetPath(file_index), offset));
      }
      const Record& record = records_[index];
      if (is_present[index]) return MakeViolation("record is duplicated", index);
      if (record.outcome == Outcome::kNoEffect)
        return MakeViolation("refused record is present", index);
      if (record.outcome == Outcome::kApplied && record.offset != offset) {
        return MakeViolation("record is not at its returned offset", index);
      }
      is_present[index] = true;
      offset += record.GetLength();
    }
    return absl::OkStatus();
  }

  WorkloadContext& context_;
  uint64_t max_record_bytes_;
  std::vector<uint64_t> acknowledged_sizes_;
  std::deque<Record> records_;
};

}  // namespace

std::unique_ptr<Workload> CreateRecordWorkload(WorkloadContext& context, size_t file_count,
                                               uint64_t max_record_bytes) {
  return std::make_unique<RecordWorkload>(context, file_count, max_record_bytes);
}

}  // namespace rackfs
