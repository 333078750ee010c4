#include <rados/librados.h>

#include <cerrno>

#include "common/status.h"
#include "object_client.h"
#include "peer_clients.h"

namespace rackfs {
namespace {

absl::Status CheckRadosResult(int result) {
  return result >= 0 ? absl::OkStatus() : absl::ErrnoToStatus(-result, "RADOS operation failed");
}

class RadosClient : public ObjectClient {
 public:
  using ObjectClient::ObjectClient;

  ~RadosClient() override {
    if (pool_ != nullptr) rados_ioctx_destroy(pool_);
    if (cluster_ != nullptr) rados_shutdown(cluster_);
  }

  absl::Status ConnectToPool(const std::string& config_path) {
    RETURN_IF_ERROR(CheckRadosResult(rados_create(&cluster_, nullptr)));
    RETURN_IF_ERROR(CheckRadosResult(rados_conf_read_file(cluster_, config_path.c_str())));
    RETURN_IF_ERROR(CheckRadosResult(rados_connect(cluster_)));
    return CheckRadosResult(rados_ioctx_create(cluster_, "benchmark", &pool_));
  }

  absl::Status StatFile(const GeneratedFile& file) override {
    uint64_t size = 0;
    RETURN_IF_ERROR(
        CheckRadosResult(rados_stat(pool_, GetObjectName(file, 0).c_str(), &size, nullptr)));
    return file.VerifySize(size);
  }

  absl::Status AppendRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    return CheckRadosResult(rados_append(pool_, GetObjectName(file, offset).c_str(),
                                         file.GenerateBytes(offset, length).data(), length));
  }

  absl::Status ReadRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    const Buffer data = Buffer::Allocate(length);
    const int result = rados_read(pool_, GetObjectName(file, offset).c_str(), data.data(), length,
                                  offset % kObjectBytes);
    RETURN_IF_ERROR(CheckRadosResult(result));
    RETURN_IF_ERROR(file.VerifySize(file.size - length + result));
    return file.VerifyBytes(offset, data.GetView());
  }

 protected:
  absl::Status WriteObject(const GeneratedFile& file, uint64_t offset, size_t length) override {
    return CheckRadosResult(rados_write_full(pool_, GetObjectName(file, offset).c_str(),
                                             file.GenerateBytes(offset, length).data(), length));
  }

 private:
  rados_t cluster_ = nullptr;
  rados_ioctx_t pool_ = nullptr;
};

}  // namespace

ClientResult CreateRadosClient(const std::string& config_path, size_t queue_depth) {
  auto client = std::make_unique<RadosClient>(queue_depth);
  RETURN_IF_ERROR(client->ConnectToPool(config_path));
  return client;
}

}  // namespace rackfs
