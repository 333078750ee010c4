#include "simulation/harness/simulation_log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace rackfs {
namespace {

class SimulationFormatter final : public spdlog::formatter {
 public:
  explicit SimulationFormatter(const EventQueue& events) : events_(events) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:.6f} [{}] {} {}\n",
                   ToSeconds(events_.GetTime() - EventQueue::kStartTime),
                   events_.GetRunningHostName(), spdlog::level::to_short_c_str(message.level),
                   message.payload);
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<SimulationFormatter>(events_);
  }

 private:
  const EventQueue& events_;
};

}  // namespace

ScopedSimulationLog::ScopedSimulationLog(const EventQueue& events, spdlog::level::level_enum level)
    : previous_logger_(spdlog::default_logger()) {
  auto logger =
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stdout_sink_st>());
  logger->set_formatter(std::make_unique<SimulationFormatter>(events));
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
}

ScopedSimulationLog::~ScopedSimulationLog() { spdlog::set_default_logger(previous_logger_); }

}  // namespace rackfs
