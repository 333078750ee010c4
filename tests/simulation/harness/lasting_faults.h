#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/harness/fault_record.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Injects faults that last until the caller ends them, into an idle cluster, and meanwhile writes
// and purges files and changes classes and settings. Each method runs the world.
//
// Lifetime: the constructor's arguments must outlive it.
class LastingFaults {
 public:
  LastingFaults(SimulatedCluster& cluster, FaultRecord& record, bool uses_cold_class);

  // Writes the first files, and may give the racks or zones unequal capacities.
  absl::Status PrepareCluster();

  // Starts the faults of one round, and runs the users' operations.
  absl::Status StartFaults();
  // True if the faults of this round leave a topology in which all data can regain its promise.
  bool IsRepairPossible() const { return is_repair_possible_; }
  void EndFaults();

  // Reads the remaining files, and restores the settings.
  absl::Status VerifyFiles();

 private:
  using Nodes = std::vector<ServerNode*>;

  // Returns the chunkservers of `node`'s zone if `selects_zone`, and otherwise of its rack.
  Nodes SelectDomain(const ServerNode& node, bool selects_zone) const;
  void InjectFault(Nodes nodes);
  void HangDisks(const ServerNode& node);
  void BlockPort(const ServerNode& node);
  void StopServer(ServerNode& node);
  void FillDisks(const ServerNode& node, double used_fraction);

  absl::Status RunOperation();
  absl::Status WriteFiles(size_t file_count);
  absl::Status PurgeFiles();
  absl::Status SetClass(const std::string& directory, StorageClass storage_class);
  absl::Status ChangeSettings();
  // Repeats `operation` while it fails with a transient error.
  absl::Status RetryOperation(const std::function<absl::Status()>& operation);

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  SeededRandom& random_;
  FaultRecord& record_;
  bool uses_cold_class_;
  ClientNode client_;
  Nodes chunkservers_;
  std::map<std::string, Buffer> files_;
  size_t file_count_ = 0;
  std::vector<std::function<void()>> recoveries_;
  bool is_repair_possible_ = true;
};

}  // namespace rackfs
