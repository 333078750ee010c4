#pragma once

#include <functional>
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

// Makes the results of `list_labels` the only series of the gauge `name`, each with the value 1. It
// runs in SerializeMetrics(), on any thread, so it must own its data.
void SetGaugeSeries(const std::string& name, const std::string& help,
                    std::function<std::set<prometheus::Labels>()> list_labels);

// Observations are in seconds.
prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                           const prometheus::Labels& labels = {});

// Returns all metrics in the Prometheus text format.
std::string SerializeMetrics();

}  // namespace rackfs
