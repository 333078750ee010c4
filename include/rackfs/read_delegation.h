#pragma once

#include <cstdint>
#include <optional>

#include "rackfs/types.h"

namespace rackfs {

// Lets a cache answer reads of one file without a request to the masters. Before they acknowledge
// another client's change of the content, they recall the delegation and wait for ConfirmVersion(),
// but for less than 2 s. The changes of its own Client update the state without a recall.
//
// The version of a delegated directory changes when a directory below it is renamed or removed.
//
// Thread ownership: thread-safe; no call blocks.
// Lifetime: destroy it, which releases it, before its Client.
class ReadDelegation {
 public:
  virtual ~ReadDelegation() = default;

  // Returns the state that a query would return. Returns nullopt while the file is being changed,
  // while renewals fail, and once the file is no longer readable.
  virtual std::optional<ContentState> GetCurrentState() const = 0;

  // Returns false if the masters may have acknowledged another client's change without waiting for
  // ConfirmVersion().
  virtual bool IsConfirmationCurrent() const = 0;

  // Returns the newest state that is known.
  virtual ContentState GetLatestState() const = 0;

  // Records a state that a query has returned, unless a newer one is known.
  virtual void ObserveState(const ContentState& state) = 0;

  // Declares that the cache answers nothing from a version before `version`.
  virtual void ConfirmVersion(uint64_t version) = 0;
};

}  // namespace rackfs
