#pragma once

#include <set>
#include <string>

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

// The Prometheus metrics of this process. Names begin with "rackfs_". Each function returns the
// same thread-safe object for equal arguments; look it up once, not for every event.

namespace rackfs {

prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                const prometheus::Labels& labels = {});
prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                            const prometheus::Labels& labels = {});

// Makes `label_sets` the only series of the gauge `name`, each with the value 1.
void SetGaugeSeries(const std::string& name, const std::string& help,
                    const std::set<prometheus::Labels>& label_sets);

// Observations are in seconds.
prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                           const prometheus::Labels& labels = {});

// Returns all metrics in the Prometheus text format.
std::string SerializeMetrics();

}  // namespace rackfs
