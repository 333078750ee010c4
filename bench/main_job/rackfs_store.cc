// Uses only the public API, so that it compiles against any version of the library.

#include <utility>

#include "rackfs/client.h"
#include "store.h"

namespace rackfs::main_job {
namespace {

Buffer MakeRecord(const DataSource& source, uint64_t offset, uint64_t size) {
  Buffer record = Buffer::Allocate(size);
  source(offset, {record.data(), record.size()});
  return record;
}

class RackfsStore : public Store {
 public:
  explicit RackfsStore(std::unique_ptr<Client> client) : client_(std::move(client)) {}

  absl::Status WriteFile(const std::string& path, uint64_t size,
                         const DataSource& source) override {
    const FileWriter writer = client_->CreateFile({.path = path});
    // Like the writer for Ceph, it generates each record while earlier ones are pending.
    Buffer record = MakeRecord(source, 0, kRecordBytes);
    for (uint64_t end_offset = kRecordBytes; end_offset <= size; end_offset += kRecordBytes) {
      Future<absl::Status> write = writer.Write(std::exchange(record, {}));
      if (end_offset < size) record = MakeRecord(source, end_offset, kRecordBytes);
      absl::Status status = write.Get();
      if (!status.ok()) return status;
    }
    return writer.Close().Get().status();
  }

  absl::StatusOr<uint64_t> AppendRecord(const std::string& path, uint64_t size,
                                        const DataSource& source) override {
    return client_->AppendRecord(path, MakeRecord(source, 0, size)).Get();
  }

  absl::Status ReadRange(const std::string& path, uint64_t offset, uint64_t length,
                         const DataSink& sink) override {
    const absl::StatusOr<ReadStream> stream = client_->OpenReadStream(path, {offset, length}).Get();
    if (!stream.ok()) return stream.status();
    for (uint64_t read_bytes = 0;;) {
      const absl::StatusOr<Buffer> data = stream->ReadNext().Get();
      if (!data.ok() || data->empty()) return data.status();
      sink(read_bytes, data->GetView());
      read_bytes += data->size();
    }
  }

 private:
  const std::unique_ptr<Client> client_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenStore(const std::string& config_path) {
  const absl::StatusOr<ClientConfig> config = LoadClientConfig(config_path);
  if (!config.ok()) return config.status();
  absl::StatusOr<std::unique_ptr<Client>> client = Client::Create(*config);
  if (!client.ok()) return client.status();
  return std::make_unique<RackfsStore>(*std::move(client));
}

bool IsRefusal(const absl::Status& status) { return IsRetryable(status); }

}  // namespace rackfs::main_job
