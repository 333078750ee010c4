#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include <absl/status/status.h>

namespace rackfs {

// The distribution of a master group over racks, which determines the faults that it survives.
class MasterRacks {
 public:
  // `domain` names the failure domain in messages. With "zone", each "rack" is a zone.
  explicit MasterRacks(std::string domain = "rack") : domain_(std::move(domain)) {}

  // A master with an empty `rack` shares its rack with no other.
  void AddMaster(const std::string& rack);

  // Returns InvalidArgument if a majority of several masters shares a rack, whose loss could then
  // lose commits.
  absl::Status Validate() const;

  // Describes the rack loss that stops the group until that rack returns or an operator recovers.
  // Returns nullopt if the group restarts without any one rack, also with one old disk.
  std::optional<std::string> DescribeOutageRisk() const;

 private:
  std::string domain_;
  size_t master_count_ = 0;
  std::map<std::string, size_t> counts_by_rack_;
  std::string largest_rack_;
  size_t largest_rack_count_ = 0;
};

}  // namespace rackfs
