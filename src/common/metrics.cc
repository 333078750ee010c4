#include "common/metrics.h"

#include <map>
#include <utility>
#include <vector>

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "common/mutex.h"

namespace rackfs {
namespace {

prometheus::Registry& GetRegistry() {
  static auto* registry = new prometheus::Registry;
  return *registry;
}

struct GaugeSeriesTable {
  struct Entry {
    std::string help;
    std::function<std::set<prometheus::Labels>()> list_labels;
  };

  std::map<std::string, Entry> CopyEntries() {
    const MutexLock lock(mutex);
    return entries_by_name;
  }

  Mutex mutex;
  std::map<std::string, Entry> entries_by_name ABSL_GUARDED_BY(mutex);
};

GaugeSeriesTable& GetGaugeSeriesTable() {
  static auto* table = new GaugeSeriesTable;
  return *table;
}

}  // namespace

prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(GetRegistry()).Add(labels);
}

prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                            const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(GetRegistry()).Add(labels);
}

void SetGaugeSeries(const std::string& name, const std::string& help,
                    std::function<std::set<prometheus::Labels>()> list_labels) {
  GaugeSeriesTable& table = GetGaugeSeriesTable();
  const MutexLock lock(table.mutex);
  table.entries_by_name[name] = {help, std::move(list_labels)};
}

prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                           const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries boundaries = {0.0003, 0.001, 0.003, 0.01, 0.03,
                                                              0.1,    0.3,   1,     3,    10};
  return prometheus::BuildHistogram()
      .Name(name)
      .Help(help)
      .Register(GetRegistry())
      .Add(labels, boundaries);
}

std::string SerializeMetrics() {
  std::vector<prometheus::MetricFamily> families = GetRegistry().Collect();
  prometheus::Registry series;
  for (const auto& [name, entry] : GetGaugeSeriesTable().CopyEntries()) {
    auto& family = prometheus::BuildGauge().Name(name).Help(entry.help).Register(series);
    for (const prometheus::Labels& labels : entry.list_labels()) family.Add(labels, 1.0);
  }
  for (prometheus::MetricFamily& family : series.Collect()) families.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace rackfs
