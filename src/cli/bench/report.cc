#include "cli/bench/report.h"

#include <algorithm>

#include <absl/strings/str_cat.h>
#include <nlohmann/json.hpp>

#include "common/percentile.h"

namespace rackfs {
namespace {

void AddRows(const std::string& key, const Json& value,
             std::vector<std::vector<std::string>>& rows) {
  if (value.is_object()) {
    for (const auto& [name, child] : value.items()) {
      AddRows(key.empty() ? name : absl::StrCat(key, ".", name), child, rows);
    }
  } else if (!value.is_array()) {
    rows.push_back({key, value.dump()});
  }
}

}  // namespace

Json SummarizeLatencies(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  const auto get_percentile_ms = [&](size_t percent) -> Json {
    if (latencies.empty()) return nullptr;
    return static_cast<double>(GetPercentile(latencies, percent) / 1us) / 1000;
  };
  return {{"count", latencies.size()},
          {"p50_ms", get_percentile_ms(50)},
          {"p99_ms", get_percentile_ms(99)},
          {"max_ms", get_percentile_ms(100)}};
}

void PrintReport(const Json& report, bool use_json) {
  if (use_json) {
    PrintJson(report);
    return;
  }
  std::vector<std::vector<std::string>> rows;
  AddRows("", report, rows);
  PrintTable(rows);
}

}  // namespace rackfs
