#include <curl/curl.h>

#include <algorithm>
#include <cstdlib>
#include <map>

#include <nlohmann/json.hpp>

#include "common/mutex.h"
#include "common/status.h"
#include "object_client.h"
#include "peer_clients.h"

namespace rackfs {
namespace {

constexpr int64_t kSocketBufferBytes = 512 * kKiB;

// One request on the persistent connections of the calling thread.
class HttpRequest {
 public:
  explicit HttpRequest(std::string url) : url_(std::move(url)) {
    static const curl_slist* const headers = [] {
      curl_slist* list = curl_slist_append(nullptr, "Expect:");
      list = curl_slist_append(list, "Content-Type: application/octet-stream");
      return curl_slist_append(list, "x-amz-content-sha256: UNSIGNED-PAYLOAD");
    }();
    curl_easy_reset(GetHandle());
    SetOption(CURLOPT_URL, url_.c_str());
    SetOption(CURLOPT_PROXY, "");
    SetOption(CURLOPT_NOSIGNAL, 1L);
    SetOption(CURLOPT_FAILONERROR, 1L);
    SetOption(CURLOPT_HTTPHEADER, headers);
    SetOption(CURLOPT_BUFFERSIZE, kSocketBufferBytes);
    SetOption(CURLOPT_UPLOAD_BUFFERSIZE, kSocketBufferBytes);
    if (const char* credentials = GetS3Credentials()) {
      SetOption(CURLOPT_AWS_SIGV4, "aws:amz:us-east-1:s3");
      SetOption(CURLOPT_USERPWD, credentials);
    }
  }

  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing modifies the environment.
  static const char* GetS3Credentials() { return std::getenv("S3_CREDENTIALS"); }

  absl::StatusOr<std::string> GetText() {
    std::string text;
    RETURN_IF_ERROR(SendRequest([&](std::string_view bytes) { text.append(bytes); }));
    return text;
  }

  absl::StatusOr<uint64_t> GetSize() {
    SetOption(CURLOPT_NOBODY, 1L);
    RETURN_IF_ERROR(GetText().status());
    curl_off_t size = 0;
    curl_easy_getinfo(GetHandle(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &size);
    return std::max<curl_off_t>(size, 0);
  }

  absl::Status PutRange(const GeneratedFile& file, uint64_t offset, uint64_t length) {
    const uint64_t end = offset + length;
    auto fill_buffer = [&](char* buffer, size_t capacity) {
      const Buffer data = file.GenerateBytes(offset, std::min(capacity, end - offset));
      std::ranges::copy(data.GetView(), buffer);
      offset += data.size();
      return data.size();
    };
    SetOption(CURLOPT_UPLOAD, 1L);
    SetOption(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(length));
    SetCallback(CURLOPT_READFUNCTION, CURLOPT_READDATA, fill_buffer);
    return GetText().status();
  }

  // The resource holds `resource_bytes` of `file` from `resource_offset` on.
  absl::Status VerifyRange(const GeneratedFile& file, uint64_t offset, uint64_t length,
                           uint64_t resource_offset, uint64_t resource_bytes) {
    if (length < resource_bytes) {
      const uint64_t start = offset - resource_offset;
      SetOption(CURLOPT_RANGE, absl::StrFormat("%d-%d", start, start + length - 1).c_str());
    }
    absl::Status status;
    uint64_t received_bytes = 0;
    RETURN_IF_ERROR(SendRequest([&](std::string_view bytes) {
      status.Update(file.VerifyBytes(offset + received_bytes, bytes));
      received_bytes += bytes.size();
    }));
    status.Update(file.VerifySize(file.size - length + received_bytes));
    return status;
  }

 private:
  static CURL* GetHandle() {
    thread_local const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl_easy_init(),
                                                                     curl_easy_cleanup);
    return handle.get();
  }

  template <typename Value>
  static void SetOption(CURLoption option, Value value) {
    curl_easy_setopt(GetHandle(), option, value);
  }

  // `callback` must outlive the transfer.
  template <typename Callback>
  static void SetCallback(CURLoption function_option, CURLoption data_option, Callback& callback) {
    SetOption(data_option, &callback);
    SetOption(
        function_option, +[](char* buffer, size_t, size_t size, void* context) -> size_t {
          return (*static_cast<Callback*>(context))(buffer, size);
        });
  }

  absl::Status SendRequest(const std::function<void(std::string_view)>& consume_bytes) {
    auto drain_buffer = [&](const char* buffer, size_t size) {
      consume_bytes({buffer, size});
      return size;
    };
    SetCallback(CURLOPT_WRITEFUNCTION, CURLOPT_WRITEDATA, drain_buffer);
    const CURLcode code = curl_easy_perform(GetHandle());
    if (code == CURLE_OK) return absl::OkStatus();
    return absl::InternalError(absl::StrFormat("%s: url=%s", curl_easy_strerror(code), url_));
  }

  const std::string url_;
};

class HttpClient : public StorageClient {
 public:
  explicit HttpClient(const std::string& url) : url_prefix_(url + "/") {}

  absl::Status WriteFile(const GeneratedFile& file) override {
    const char* query = HttpRequest::GetS3Credentials() != nullptr ? "" : "?fsync=true";
    return HttpRequest(url_prefix_ + file.name + query).PutRange(file, 0, file.size);
  }

  absl::Status ReadFile(const GeneratedFile& file) override {
    return ReadRange(file, 0, file.size);
  }

  absl::Status StatFile(const GeneratedFile& file) override {
    ASSIGN_OR_RETURN(const uint64_t size, HttpRequest(url_prefix_ + file.name).GetSize());
    return file.VerifySize(size);
  }

  absl::Status AppendRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    return HttpRequest(url_prefix_ + file.name + "?op=append&fsync=true")
        .PutRange(file, offset, length);
  }

  absl::Status ReadRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    return HttpRequest(url_prefix_ + file.name).VerifyRange(file, offset, length, 0, file.size);
  }

 private:
  const std::string url_prefix_;
};

// The volume servers have no namespace, so this process remembers the URL of each object.
class BlobClient : public ObjectClient {
 public:
  BlobClient(const std::string& master_url, size_t queue_depth)
      : ObjectClient(queue_depth), assign_url_(master_url + "/dir/assign?collection=benchmark") {}

  absl::Status StatFile(const GeneratedFile& /*file*/) override {
    return absl::UnimplementedError("blobs have no namespace");
  }

  absl::Status AppendRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    return WriteObject(file, offset, length);
  }

  absl::Status ReadRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    const uint64_t object_offset = offset / kObjectBytes * kObjectBytes;
    return HttpRequest(GetUrl(GetObjectName(file, offset)))
        .VerifyRange(file, offset, length, object_offset,
                     std::min(kObjectBytes, file.size - object_offset));
  }

 protected:
  absl::Status WriteObject(const GeneratedFile& file, uint64_t offset, size_t length) override {
    ASSIGN_OR_RETURN(const std::string reply, HttpRequest(assign_url_).GetText());
    const auto assignment = nlohmann::json::parse(reply);
    const std::string url =
        absl::StrFormat("http://%s/%s", assignment.value("url", ""), assignment.value("fid", ""));
    RETURN_IF_ERROR(HttpRequest(url + "?fsync=true").PutRange(file, offset, length));
    const MutexLock lock(mutex);
    object_urls[GetObjectName(file, offset)] = url;
    return absl::OkStatus();
  }

 private:
  static std::string GetUrl(const std::string& object_name) {
    const MutexLock lock(mutex);
    return object_urls.at(object_name);
  }

  static inline Mutex mutex;
  static inline std::map<std::string, std::string> object_urls ABSL_GUARDED_BY(mutex);
  const std::string assign_url_;
};

}  // namespace

ClientResult CreateHttpClient(const std::string& url) { return std::make_unique<HttpClient>(url); }

ClientResult CreateBlobClient(const std::string& master_url, size_t queue_depth) {
  return std::make_unique<BlobClient>(master_url, queue_depth);
}

}  // namespace rackfs
