#include "master/encoding/stripe_placement.h"

#include <absl/strings/str_format.h>

namespace rackfs {

absl::StatusOr<StripeShape> ChooseStripeShape(LeaderTerm& term) {
  const DiskCatalog& catalog = term.GetContext().GetCatalog();
  const SpreadCapacity& capacity = term.GetStripeSpreads().GetCapacity();
  if (const std::optional<StripeShape> shape = capacity.ChooseShape();
      shape && catalog.AcceptsNewChunks())
    return *shape;
  return absl::FailedPreconditionError(
      absl::StrFormat("%d writable servers in %d racks are too few for parity of at most 10%%",
                      capacity.GetServerCount(), catalog.GetWritableRacks().size()));
}

}  // namespace rackfs
