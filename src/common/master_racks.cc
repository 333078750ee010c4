#include "common/master_racks.h"

#include <absl/strings/str_format.h>

namespace rackfs {

void MasterRacks::AddMaster(const std::string& rack) {
  ++master_count_;
  const size_t count = rack.empty() ? 1 : ++counts_by_rack_[rack];
  if (count <= largest_rack_count_) return;
  largest_rack_ = rack;
  largest_rack_count_ = count;
}

absl::Status MasterRacks::Validate() const {
  if (largest_rack_count_ <= 1 || 2 * largest_rack_count_ <= master_count_) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "%d of %d masters would be in rack %s, whose loss could lose acknowledged changes",
      largest_rack_count_, master_count_, largest_rack_));
}

std::optional<std::string> MasterRacks::DescribeOutageRisk() const {
  // The remaining masters must share two with every majority, because one can have an old disk.
  if (master_count_ == 0 || master_count_ >= 2 * largest_rack_count_ + 2) return std::nullopt;
  const bool keeps_majority = master_count_ > 2 * largest_rack_count_;
  return absl::StrFormat(
      "a master group of %1$d stops if %2$s is down%3$s, until that %4$s returns or an operator "
      "runs `rackfs master-state recover`; use 4 masters in 4 %4$ss, or 6 in 3",
      master_count_,
      largest_rack_count_ == 1 ? "a master's " + domain_ : domain_ + " " + largest_rack_,
      keeps_majority ? " and another master restarts" : "", domain_);
}

}  // namespace rackfs
