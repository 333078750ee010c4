#include "simulation/harness/lasting_faults.h"

#include <algorithm>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "common/status.h"

namespace rackfs {
namespace {

// Each file is one chunk. Short chunks make the encoding and the scrub cheap.
constexpr size_t kFileBytes = 20'000;
// With the cold class, the first directory is always cold, and the class of the second changes.
constexpr char kConstantDirectory[] = "/lasting/constant";
constexpr char kChangingDirectory[] = "/lasting/changing";

// These do not lengthen a repair or the final deletion by more than a few seconds.
const std::map<std::string, std::vector<std::string>> kSettingValues = {
    {"compaction.interval", {"1s", "10s"}},
    {"gc.deletion_delay", {"1s", "10s"}},
    {"liveness.dead_replica_retention", {"1s", "1h"}},
    {"liveness.dead_timeout", {"15s", "25s"}},
    {"scrub.period", {"20s", "1h"}},
    {"trash.lifetime", {"1h", "30d"}}};

}  // namespace

LastingFaults::LastingFaults(SimulatedCluster& cluster, FaultRecord& record, bool uses_cold_class)
    : cluster_(cluster),
      world_(cluster.GetWorld()),
      random_(world_.GetRandom()),
      record_(record),
      uses_cold_class_(uses_cold_class),
      client_(cluster.StartClient("user")) {
  for (ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) chunkservers_.push_back(&node);
  }
}

absl::Status LastingFaults::PrepareCluster() {
  for (uint64_t count = random_.GetBelow(3); count > 0; --count) {
    const uint64_t capacity_bytes = random_.ChooseValue({16, 256, 8192}) * kGiB;
    for (const ServerNode* node :
         SelectDomain(*random_.ChooseElement(chunkservers_), random_.DrawBernoulli(0.5))) {
      spdlog::info("lasting fault: capacity: name={} bytes={}", node->GetName(), capacity_bytes);
      for (SimulatedDisk* disk : node->disks) disk->GetConditions().capacity_bytes = capacity_bytes;
    }
  }
  for (const char* directory : {"/lasting", kConstantDirectory, kChangingDirectory}) {
    RETURN_IF_ERROR(client_.RunTask(client_.core->CreateDirectory(directory)).status());
    if (!uses_cold_class_) continue;
    // No code may fit while the masters still evacuate a rack for its earlier outages.
    RETURN_IF_ERROR(RetryOperation([&] {
      const absl::Status status = SetClass(directory, StorageClass::kCold);
      return absl::IsFailedPrecondition(status) ? absl::UnavailableError(status.message()) : status;
    }));
  }
  return WriteFiles(random_.GetInRange(12, 48));
}

absl::Status LastingFaults::StartFaults() {
  is_repair_possible_ = true;
  if (random_.DrawBernoulli(0.5)) RETURN_IF_ERROR(WriteFiles(random_.GetInRange(1, 16)));
  if (random_.DrawBernoulli(0.5)) RETURN_IF_ERROR(RunOperation());
  if (random_.DrawBernoulli(0.25)) {
    const double used_fraction = random_.ChooseValue({0.45, 0.85, 0.95});
    for (const ServerNode* node : chunkservers_) FillDisks(*node, used_fraction);
  }
  for (uint64_t count = random_.ChooseValue({0, 1, 1, 1, 2}); count > 0; --count) {
    const ServerNode& node = *random_.ChooseElement(chunkservers_);
    const bool selects_zone = !node.zone.empty() && random_.DrawBernoulli(0.4);
    is_repair_possible_ &= count == 1 && !selects_zone;
    InjectFault(SelectDomain(node, selects_zone));
    world_.RunFor(random_.GetDuration(0s, 5s));
  }
  for (uint64_t count = random_.GetInRange(1, 3); count > 0; --count) {
    RETURN_IF_ERROR(RunOperation());
    world_.RunFor(random_.GetDuration(0s, random_.ChooseValue<Duration>({1s, 15s})));
  }
  return absl::OkStatus();
}

void LastingFaults::EndFaults() {
  spdlog::info("lasting fault: all faults end");
  for (const auto& recover : std::exchange(recoveries_, {})) recover();
}

absl::Status LastingFaults::VerifyFiles() {
  for (const auto& [path, content] : files_) {
    ASSIGN_OR_RETURN(const Buffer bytes, client_.RunTask(client_.core->ReadFile(path)));
    if (bytes.GetView() != content.GetView())
      return absl::InternalError("file has the wrong content: path=" + path);
  }
  proto::AdministrationRequest request;
  for (const auto& [key, values] : kSettingValues)
    request.mutable_update_settings()->add_reset_keys(key);
  RETURN_IF_ERROR(client_.RunTask(client_.core->AdministerCluster(request)).status());
  client_.process->Kill();
  return absl::OkStatus();
}

LastingFaults::Nodes LastingFaults::SelectDomain(const ServerNode& node, bool selects_zone) const {
  Nodes nodes = chunkservers_;
  std::erase_if(nodes, [&](const ServerNode* other) {
    return selects_zone && !node.zone.empty() ? other->zone != node.zone
                                              : other->host->GetRack() != node.host->GetRack();
  });
  return nodes;
}

void LastingFaults::InjectFault(Nodes nodes) {
  enum Kind { kHangDisks, kBlockPort, kStopServer, kFillDisks };
  const Kind kind = random_.ChooseValue({kHangDisks, kBlockPort, kStopServer, kFillDisks});
  if (kind != kFillDisks && random_.DrawBernoulli(0.3)) nodes = {random_.ChooseElement(nodes)};
  for (ServerNode* node : nodes) {
    if (kind == kHangDisks) HangDisks(*node);
    if (kind == kBlockPort) BlockPort(*node);
    if (kind == kStopServer) StopServer(*node);
    if (kind == kFillDisks) FillDisks(*node, 1);
  }
}

void LastingFaults::HangDisks(const ServerNode& node) {
  spdlog::info("lasting fault: hung disks: name={}", node.GetName());
  for (SimulatedDisk* disk : node.disks) {
    disk->GetConditions().is_stalled = true;
    recoveries_.emplace_back([disk] { disk->GetConditions().is_stalled = false; });
  }
}

// The heartbeats of `node` still arrive.
void LastingFaults::BlockPort(const ServerNode& node) {
  spdlog::info("lasting fault: blocked port: name={}", node.GetName());
  for (const ServerNode& peer : cluster_.GetNodes())
    world_.GetNetwork().PartitionOneWay(peer.GetName(), node.GetName());
  record_.blocked_servers.insert(node.GetName());
  recoveries_.emplace_back([this] {
    world_.GetNetwork().HealPartitions();
    record_.blocked_servers.clear();
  });
}

void LastingFaults::StopServer(ServerNode& node) {
  spdlog::info("lasting fault: power cut: name={}", node.GetName());
  node.host->CutPower();
  recoveries_.emplace_back([this, &node] { cluster_.StartNode(node); });
}

void LastingFaults::FillDisks(const ServerNode& node, double used_fraction) {
  spdlog::info("lasting fault: used space: name={} fraction={}", node.GetName(), used_fraction);
  for (SimulatedDisk* disk : node.disks) {
    DiskConditions& conditions = disk->GetConditions();
    conditions.foreign_bytes =
        static_cast<uint64_t>(used_fraction * static_cast<double>(conditions.capacity_bytes));
    recoveries_.emplace_back([&conditions] { conditions.foreign_bytes = 0; });
  }
}

absl::Status LastingFaults::RunOperation() {
  const uint64_t choice = random_.GetBelow(8);
  if (choice == 0) return ChangeSettings();
  if (choice == 1) {
    if (ServerNode* leader = cluster_.FindLeader()) {
      spdlog::info("lasting fault: restart of the leader: name={}", leader->GetName());
      leader->host->CutPower();
      cluster_.StartNode(*leader);
    }
    return absl::OkStatus();
  }
  if (choice >= 4 || !uses_cold_class_) return PurgeFiles();
  const absl::Status status = SetClass(
      kChangingDirectory, random_.ChooseValue({StorageClass::kStandard, StorageClass::kCold}));
  // The faults can leave too few servers for a code.
  return absl::IsFailedPrecondition(status) ? absl::OkStatus() : status;
}

absl::Status LastingFaults::WriteFiles(size_t file_count) {
  for (; file_count > 0; --file_count) {
    const std::string path =
        absl::StrCat(random_.ChooseValue<const char*>({kConstantDirectory, kChangingDirectory}),
                     "/", ++file_count_);
    const Buffer content = files_[path] = Buffer::CopyFrom(random_.GetBytes(kFileBytes));
    // One client would pack the files into one chunk.
    const ClientNode writer = cluster_.StartClient("writer");
    RETURN_IF_ERROR(RetryOperation([&] {
      return writer.RunTask(writer.core->WriteFile({.path = path, .overwrite = true}, content))
          .status();
    }));
    RETURN_IF_ERROR(writer.RunTask(writer.core->Close()));
    writer.process->Kill();
  }
  return absl::OkStatus();
}

absl::Status LastingFaults::PurgeFiles() {
  const double probability = random_.ChooseValue({0.1, 0.3, 0.6});
  spdlog::info("lasting fault: purge: probability={}", probability);
  for (auto file = files_.begin(); file != files_.end();) {
    if (!random_.DrawBernoulli(probability)) {
      ++file;
      continue;
    }
    RETURN_IF_ERROR(RetryOperation(
        [&] { return client_.RunTask(client_.core->Remove(file->first, {.purge = true})); }));
    file = files_.erase(file);
  }
  return absl::OkStatus();
}

absl::Status LastingFaults::SetClass(const std::string& directory, StorageClass storage_class) {
  spdlog::info("lasting fault: class: directory={} is_cold={}", directory,
               storage_class == StorageClass::kCold);
  return RetryOperation([&] {
    return client_.RunTask(client_.core->SetStorageClass(directory, StorageRule{storage_class}));
  });
}

absl::Status LastingFaults::ChangeSettings() {
  proto::AdministrationRequest request;
  for (const auto& [key, values] : kSettingValues) {
    proto::LoggedSettings::Entry& entry = *request.mutable_update_settings()->add_entries();
    entry.set_key(key);
    entry.set_value(random_.ChooseElement(values));
  }
  spdlog::info("lasting fault: settings: {}", request.ShortDebugString());
  return RetryOperation(
      [&] { return client_.RunTask(client_.core->AdministerCluster(request)).status(); });
}

absl::Status LastingFaults::RetryOperation(const std::function<absl::Status()>& operation) {
  const TimePoint deadline = world_.GetTime() + 1min;
  while (true) {
    const absl::Status status = operation();
    if (!IsRetryable(status) || world_.GetTime() >= deadline)
      return AddContext(status, "an operation failed during the lasting faults");
    world_.RunFor(100ms);
  }
}

}  // namespace rackfs
