// Usage: team_operations teams CYCLE_COUNT
//          Creates and removes a team CYCLE_COUNT times, and then creates one more.
//        team_operations batch OWN_PATH OTHER_PATH
//          Creates 200 directories below each path concurrently, and counts the failures of
//          OWN_PATH.
#include <cstdlib>
#include <iostream>

#include "rackfs/client.h"

using namespace rackfs;

int main(int /*argument_count*/, char** arguments) {
  const auto client = *Client::Create(*LoadClientConfig(std::getenv("RACKFS_CONFIG")));
  if (std::string(arguments[1]) == "batch") {
    std::vector<Future<absl::StatusOr<FileInfo>>> own_results, other_results;
    for (int index = 0; index < 200; ++index) {
      own_results.push_back(
          client->CreateDirectory(arguments[2] + ("/own" + std::to_string(index))));
      other_results.push_back(
          client->CreateDirectory(arguments[3] + ("/other" + std::to_string(index))));
    }
    int failure_count = 0;
    for (auto& result : own_results) {
      const absl::Status status = result.Get().status();
      if (!status.ok() && failure_count++ == 0) std::cout << status.message() << '\n' << std::flush;
    }
    std::cout << failure_count << " of 200 directories below " << arguments[2] << " were refused"
              << '\n'
              << std::flush;
    return failure_count > 0;
  }
  for (int count = 0; count < std::stoi(arguments[2]); count += 200) {
    std::vector<Future<absl::StatusOr<AccessKey>>> creations;
    creations.reserve(200);
    for (int index = 0; index < 200; ++index)
      creations.push_back(client->CreateTeam("t" + std::to_string(index)));
    for (auto& creation : creations) creation.Get().IgnoreError();
    std::vector<Future<absl::Status>> removals;
    removals.reserve(200);
    for (int index = 0; index < 200; ++index)
      removals.push_back(client->RemoveTeam("t" + std::to_string(index)));
    for (auto& removal : removals) removal.Get().IgnoreError();
  }
  const size_t team_count = client->ListTeams().Get()->size();
  const absl::Status status = client->CreateTeam("last").Get().status();
  std::cout << "team_count=" << team_count << "; creating a team: " << status << '\n' << std::flush;
  return !status.ok();
}
