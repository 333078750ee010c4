// Executes the audit's requests with the client library, one at a time.
//
//   audit_driver CLIENT_CONFIG TIMEOUT_MS
//
// A request on standard input and a reply on standard output are each one line of JSON, followed by
// as many bytes of data as its field "size" states.

#include <chrono>
#include <exception>
#include <future>
#include <iostream>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "rackfs/client.h"

namespace {

using Json = nlohmann::json;
using rackfs::Buffer;

std::string ClassifyStatus(const absl::Status& status) {
  if (status.ok()) return "ok";
  if (rackfs::IsRetryable(status)) return "refused";
  const rackfs::ErrorReason reason = rackfs::GetReason(status);
  if (reason == rackfs::ErrorReason::kOutcomeUnknown) return "unknown";
  if (reason == rackfs::ErrorReason::kQuotaExceeded) return "denied";
  if (absl::IsNotFound(status)) return "not_found";
  if (absl::IsAlreadyExists(status)) return "exists";
  if (absl::IsPermissionDenied(status) || absl::IsUnauthenticated(status)) return "denied";
  if (absl::IsAborted(status) || absl::IsDataLoss(status)) return "unknown";
  return "undocumented";
}

Json DescribeStatus(const absl::Status& status) {
  Json description = {{"outcome", ClassifyStatus(status)}};
  if (!status.ok()) description["message"] = status.ToString();
  return description;
}

// Executes one request, and collects the fields and data of its reply.
class Operation {
 public:
  Operation(rackfs::Client& client, Json request, Buffer input)
      : client_(client),
        request_(std::move(request)),
        path_(request_.at("path")),
        input_(std::move(input)) {}

  // `readers` stay open between requests, so that their cached locations become stale.
  absl::Status Execute(std::map<std::string, rackfs::FileReader>& readers) {
    const std::string kind = request_.at("kind");
    const std::string destination = request_.value("destination", "");
    if (kind == "create" || kind == "replace") {
      return client_.WriteFile({.path = path_, .overwrite = kind == "replace"}, input_)
          .Get()
          .status();
    }
    if (kind == "rename" || kind == "rename_over") {
      return client_.Rename(path_, destination, {.overwrite = kind == "rename_over"}).Get();
    }
    if (kind == "remove") return client_.Remove(path_).Get();
    if (kind == "purge") return client_.Remove(path_, {.recursive = true, .purge = true}).Get();
    if (kind == "mkdir") return client_.CreateDirectory(path_).Get().status();
    if (kind == "undelete") return client_.Undelete(path_).Get().status();
    if (kind == "snapshot") return client_.CreateSnapshot(path_, destination).Get().status();
    if (kind == "write") return client_.WriteAt(path_, 0, input_).Get().status();
    if (kind == "append_record") return AppendRecord();
    if (kind == "append") return Append();
    if (kind == "read") return StoreOutput(client_.ReadFile(path_).Get());
    if (kind == "reread") return Reread(readers);
    if (kind == "list") return List();
    if (kind == "burst") return CreateConcurrently();
    return absl::InvalidArgumentError("unknown kind=" + kind);
  }

  void PrintReply(const absl::Status& status) {
    reply_.update(DescribeStatus(status));
    reply_["size"] = output_.size();
    std::cout << reply_.dump() << '\n' << output_.GetView() << std::flush;
  }

 private:
  static constexpr size_t kMaxReaderCount = 8;
  static constexpr uint64_t kRereadBytes = 1 << 20;

  absl::Status StoreOutput(const absl::StatusOr<Buffer>& data) {
    if (data.ok()) output_ = *data;
    return data.status();
  }

  absl::Status AppendRecord() {
    const auto offset = client_.AppendRecord(path_, input_).Get();
    if (offset.ok()) reply_["offset"] = *offset;
    return offset.status();
  }

  absl::Status Append() {
    const auto writer = client_.OpenAppender(path_).Get();
    if (!writer.ok()) return writer.status();
    const absl::Status status = writer->Write(input_).Get();
    return status.ok() ? writer->Close().Get().status() : status;
  }

  absl::Status Reread(std::map<std::string, rackfs::FileReader>& readers) {
    if (!readers.contains(path_)) {
      const auto reader = client_.OpenReader(path_).Get();
      if (!reader.ok()) return reader.status();
      if (readers.size() == kMaxReaderCount) readers.clear();
      readers.emplace(path_, *reader);
    }
    return StoreOutput(readers.at(path_).Read(0, kRereadBytes).Get());
  }

  absl::Status List() {
    reply_["names"] = Json::array();
    for (std::optional<std::string> start_after = ""; start_after.has_value();) {
      const auto page = client_.ListDirectory(path_, {.start_after = *start_after}).Get();
      if (!page.ok()) return page.status();
      for (const rackfs::FileInfo& entry : page->entries) reply_["names"].push_back(entry.name);
      start_after = page->next_start_after;
    }
    return absl::OkStatus();
  }

  // Creates the files 0 to "count" - 1 in the directory `path_`, all at once.
  absl::Status CreateConcurrently() {
    std::vector<std::future<Json>> results;
    for (int index = 0; index < request_.at("count").get<int>(); ++index) {
      std::promise<Json> promise;
      results.push_back(promise.get_future());
      const auto start = std::chrono::steady_clock::now();
      client_.WriteFile({.path = path_ + "/" + std::to_string(index)}, input_)
          .OnReady([start, promise = std::move(promise)](
                       const absl::StatusOr<rackfs::FileInfo>& file) mutable {
            Json result = DescribeStatus(file.status());
            result["seconds"] =
                std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
            promise.set_value(std::move(result));
          });
    }
    for (std::future<Json>& result : results) reply_["results"].push_back(result.get());
    return absl::OkStatus();
  }

  rackfs::Client& client_;
  Json request_;
  std::string path_;
  Buffer input_;
  Json reply_ = Json::object();
  Buffer output_;
};

absl::Status ServeRequests(const std::string& config_path, std::chrono::milliseconds timeout) {
  auto config = rackfs::LoadClientConfig(config_path);
  if (!config.ok()) return config.status();
  config->timeout = timeout;
  const auto client = rackfs::Client::Create(*config);
  if (!client.ok()) return client.status();

  std::map<std::string, rackfs::FileReader> readers;
  for (std::string line; std::getline(std::cin, line);) {
    const Json request = Json::parse(line);
    const Buffer input = Buffer::Allocate(request.at("size"));
    std::cin.read(input.data(), static_cast<std::streamsize>(input.size()));
    if (!std::cin) return absl::InvalidArgumentError("standard input ended inside a request");
    Operation operation(**client, request, input);
    operation.PrintReply(operation.Execute(readers));
  }
  return absl::OkStatus();
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) {
    std::cerr << "usage: audit_driver CLIENT_CONFIG TIMEOUT_MS\n";
    return 2;
  }
  const absl::Status status = ServeRequests(argv[1], std::chrono::milliseconds(std::stoi(argv[2])));
  if (!status.ok()) std::cerr << status << '\n';
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
