// Uploads a local file, appends a line to a log, and reads the start of the file back.
//
//   store_file CLIENT_CONFIG LOCAL_FILE PATH

#include <iostream>
#include <string>

#include "rackfs/client.h"

namespace {

absl::Status StoreFile(const std::string& config_path, const std::string& local_path,
                       const std::string& path) {
  const auto config = rackfs::LoadClientConfig(config_path);
  if (!config.ok()) return config.status();
  const auto client_result = rackfs::Client::Create(*config);
  if (!client_result.ok()) return client_result.status();
  rackfs::Client& client = **client_result;

  const auto file = client.UploadFile(local_path, {.path = path, .create_parents = true}).Get();
  if (!file.ok()) return file.status();
  std::cout << "stored " << file->size << " bytes as " << path << '\n';

  // Operations run concurrently until their results are needed.
  auto checksum_future = client.ComputeChecksum(path);
  auto header_future = client.ReadFile(path, {.offset = 0, .length = 4096});
  const auto checksum = checksum_future.Get();
  if (!checksum.ok()) return checksum.status();
  const auto header = header_future.Get();
  if (!header.ok()) return header.status();
  std::cout << "read " << header->size() << " verified bytes; the CRC32C of the file is "
            << std::hex << checksum->crc32c << '\n';

  const auto log = client.OpenAppender(path + ".log").Get();
  if (!log.ok()) return log.status();
  const absl::Status status = log->Write(rackfs::Buffer::CopyFrom(local_path + '\n')).Get();
  return status.ok() ? log->Close().Get().status() : status;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: store_file CLIENT_CONFIG LOCAL_FILE PATH\n";
    return 2;
  }
  const absl::Status status = StoreFile(argv[1], argv[2], argv[3]);
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
