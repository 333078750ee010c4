#pragma once

#include <cstdint>
#include <random>

#include "common/mutex.h"

namespace rackfs {

inline constexpr double kArchiveReadFraction = 0.7;

// An arrival that has waited this long for a worker is dropped, so that an overloaded run ends.
inline constexpr double kMaxBacklogSeconds = 5;

struct Arrival {
  // Since the start of the load.
  double seconds = 0;
  bool is_read = false;
  size_t team_index = 0;
  size_t file_index = 0;
  uint64_t random_bits = 0;
};

// Poisson arrivals of reads and writes, for Zipf-distributed teams and files. Header-only, because
// bench/main_job links against other versions of the library.
//
// Thread ownership: thread-safe.
class ArrivalSchedule {
 public:
  struct Options {
    uint64_t seed = 1;
    size_t team_count = 1;
    size_t files_per_team = 1;
    double arrivals_per_second = 1;
    double read_fraction = kArchiveReadFraction;
  };

  explicit ArrivalSchedule(const Options& options)
      : random_(options.seed),
        interval_seconds_(options.arrivals_per_second),
        is_read_(options.read_fraction),
        team_index_(MakeZipfDistribution(options.team_count)),
        file_index_(MakeZipfDistribution(options.files_per_team)) {}

  Arrival TakeArrival() {
    const MutexLock lock(mutex_);
    seconds_ += interval_seconds_(random_);
    return {seconds_, is_read_(random_), team_index_(random_), file_index_(random_), random_()};
  }

 private:
  static std::discrete_distribution<size_t> MakeZipfDistribution(size_t count) {
    // The weight function receives the midpoints 1, 2, ..., count.
    return {count, 0.5, static_cast<double>(count) + 0.5, [](double rank) { return 1 / rank; }};
  }

  Mutex mutex_;
  std::mt19937_64 random_ ABSL_GUARDED_BY(mutex_);
  std::exponential_distribution<double> interval_seconds_ ABSL_GUARDED_BY(mutex_);
  std::bernoulli_distribution is_read_ ABSL_GUARDED_BY(mutex_);
  std::discrete_distribution<size_t> team_index_ ABSL_GUARDED_BY(mutex_);
  std::discrete_distribution<size_t> file_index_ ABSL_GUARDED_BY(mutex_);
  double seconds_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
