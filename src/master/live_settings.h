#pragma once

#include <absl/status/status.h>

#include "master/master_options.h"
#include "proto/administration.pb.h"

namespace rackfs {

// The settings of a running master: those of its configuration file, overridden by the values that
// `rackfs settings set` has logged. The components of a master keep references to them.
//
// Thread ownership: changes only where the replicated state does.
class LiveSettings {
 public:
  // `file_options` must outlive this object.
  explicit LiveSettings(const MasterOptions& file_options);

  const MasterSettings& GetSettings() const { return options_.settings; }
  const metadata::MemoryLimits& GetMemoryLimits() const { return memory_limits_; }

  // Replaces all earlier logged values.
  void ApplyLoggedValues(const proto::LoggedSettings& logged);

  // Adds each setting that can change while the master runs.
  void FillStatus(const proto::LoggedSettings& logged, proto::ClusterStatus& status) const;

 private:
  const MasterOptions& file_options_;
  MasterOptions options_;
  metadata::MemoryLimits memory_limits_;
};

// Returns InvalidArgument for an invalid value, and for a key that is read only at start-up.
absl::Status ValidateSettingsUpdate(const proto::UpdateSettings& update);

}  // namespace rackfs
