#pragma once

#include <cstddef>

#include "common/clock.h"

namespace rackfs {

// No deleted member is stored for longer.
inline constexpr Duration kMaxVacancyAge = 90 * 24h;
// A stripe is replaced once a member has been vacant for this long.
inline constexpr Duration kReplacementAge = kMaxVacancyAge - 10 * 24h;

// True if a stripe is to be replaced, because a sixteenth of its data members is vacant or the
// first has been for most of kMaxVacancyAge.
constexpr bool IsReplacementDue(size_t data_count, size_t vacant_count, Duration vacancy_age) {
  return vacant_count * 16 >= data_count || vacancy_age >= kReplacementAge;
}

}  // namespace rackfs
