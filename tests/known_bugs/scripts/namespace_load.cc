// Loads the masters through the client library, with one client for each configuration file.
//
// Usage: namespace_load snapshot SECONDS ENTRY_COUNT CONFIG...
//        namespace_load mkdir SECONDS DEPTH CONFIG...
//        namespace_load staging CLIENT_COUNT FILE_COUNT CONFIG
// The team of each CONFIG must have the name of that file, without its extension.
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <iostream>
#include <thread>

#include "rackfs/client.h"

using namespace rackfs;
using Clock = std::chrono::steady_clock;

namespace {

std::atomic<uint64_t> success_count, failure_count;

void CountResult(const absl::Status& status) {
  if (status.ok()) {
    ++success_count;
  } else if (failure_count++ == 0) {
    std::cerr << status << '\n' << std::flush;
  }
}

// Starts `count` operations, 256 at a time, and waits for them.
template <typename Start>
void RunOperations(int count, Start start_operation) {
  for (int first = 0; first < count; first += 256) {
    std::vector<Future<absl::StatusOr<FileInfo>>> futures;
    for (int index = first; index < std::min(count, first + 256); ++index) {
      futures.push_back(start_operation(index));
    }
    for (auto& future : futures) CountResult(future.Get().status());
  }
}

// Repeatedly copies a directory of `entry_count` files, and purges the copy.
void CopyDirectory(Client& client, const std::string& root, int entry_count,
                   Clock::time_point end_time) {
  CountResult(client.CreateDirectory(root + "/source", {.create_parents = true}).Get().status());
  RunOperations(entry_count, [&](int index) {
    return client.OpenOrCreateFile(root + "/source/file" + std::to_string(index));
  });
  while (Clock::now() < end_time) {
    CountResult(client.CreateSnapshot(root + "/source", root + "/copy").Get().status());
    CountResult(client.Remove(root + "/copy", {.recursive = true, .purge = true}).Get());
  }
}

// Repeatedly creates 256 paths of `depth` levels with their parents, and purges them.
void CreatePaths(Client& client, const std::string& root, int depth, Clock::time_point end_time) {
  std::string suffix;
  for (int level = 3; level < depth; ++level) suffix += "/d";
  while (Clock::now() < end_time) {
    RunOperations(256, [&](int index) {
      std::string path = root + "/tree/" + std::to_string(index);
      return client.CreateDirectory(path.append(suffix), {.create_parents = true});
    });
    CountResult(client.Remove(root + "/tree", {.recursive = true, .purge = true}).Get());
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::string mode = arguments[1];
  const int amount = std::stoi(arguments[2]), size = std::stoi(arguments[3]);
  const auto end_time = Clock::now() + std::chrono::seconds(amount);
  std::vector<std::unique_ptr<Client>> clients;
  std::vector<std::jthread> threads;
  for (int index = 4; index < argument_count; ++index) {
    const std::string root = "/" + std::filesystem::path(arguments[index]).stem().string();
    for (int count = 0; count < (mode == "staging" ? amount : 1); ++count) {
      Client& client = *clients.emplace_back(*Client::Create(*LoadClientConfig(arguments[index])));
      if (mode == "staging") {
        RunOperations(size, [&](int file_index) {
          return client.CreateStagingFile(
              {.target = {.path = root + "/" + std::to_string(file_index)}});
        });
      } else {
        threads.emplace_back(mode == "mkdir" ? CreatePaths : CopyDirectory, std::ref(client), root,
                             size, end_time);
      }
    }
  }
  threads.clear();
  std::cout << "success_count=" << success_count << " failure_count=" << failure_count << '\n'
            << std::flush;
  // The sessions stay open until the end of standard input.
  if (mode == "staging") std::cin.get();
}
