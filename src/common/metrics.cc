#include "common/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace rackfs {
namespace {

prometheus::Registry& GetRegistry() {
  static auto* registry = new prometheus::Registry;
  return *registry;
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
                    const std::set<prometheus::Labels>& label_sets) {
  auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(GetRegistry());
  for (const prometheus::MetricFamily& collected_family : family.Collect()) {
    for (const prometheus::ClientMetric& metric : collected_family.metric) {
      prometheus::Labels labels;
      for (const auto& label : metric.label) labels[label.name] = label.value;
      if (!label_sets.contains(labels)) family.Remove(&family.Add(labels));
    }
  }
  for (const prometheus::Labels& labels : label_sets) family.Add(labels, 1.0);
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
  return prometheus::TextSerializer().Serialize(GetRegistry().Collect());
}

}  // namespace rackfs
