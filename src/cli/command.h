#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "common/clock.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace rackfs {

// A node of the command tree. It confines CLI11, which is slow to compile, to one source file.
//
// Each Add method returns a reference that holds the parsed value when the action runs, and that
// stays valid for the lifetime of the root command. Option names have the form "-r,--recursive".
class Command {
 public:
  using Action = std::function<absl::Status()>;

  // Options that are valid both before and after the command name.
  struct GlobalOptions {
    std::string config_path;
    Duration timeout = 60s;
  };

  // Creates the root command.
  explicit Command(const std::string& description);

  Command& AddCommand(const std::string& name, const std::string& description);

  // Lists the commands that are added from now on under `heading` in the help text.
  void BeginSection(const std::string& heading) { section_heading_ = heading; }

  // An argument without `default_value` is required.
  const std::string& AddArgument(const std::string& name, const std::string& description,
                                 const std::optional<std::string>& default_value = std::nullopt);
  const std::vector<std::string>& AddArguments(const std::string& name,
                                               const std::string& description);

  const bool& AddFlag(const std::string& names, const std::string& description);
  const std::optional<std::string>& AddOption(const std::string& names,
                                              const std::string& value_name,
                                              const std::string& description);
  const std::vector<std::string>& AddRepeatedOption(const std::string& names,
                                                    const std::string& value_name,
                                                    const std::string& description);
  const std::optional<uint64_t>& AddCountOption(const std::string& names,
                                                const std::string& description);
  const std::optional<uint64_t>& AddSizeOption(const std::string& names,
                                               const std::string& description);
  const std::optional<uint64_t>& AddRateOption(const std::string& names,
                                               const std::string& description);
  const std::optional<Duration>& AddDurationOption(const std::string& names,
                                                   const std::string& description);
  // A repeatable option with values of the form KEY=VALUE.
  const std::map<std::string, std::string>& AddAssignmentOption(const std::string& names,
                                                                const std::string& description);
  const bool& AddJsonFlag() { return AddFlag("--json", "Print JSON"); }

  // Declare --config and --timeout for this command.
  const std::string& AddConfigOption(const std::string& description);
  const Duration& AddTimeoutOption();

  // Makes the option `name`, which has been added, mandatory.
  void RequireOption(const std::string& name);

  // Returns the options on the command line, also those before the command name, as shell words
  // that each follow a space.
  std::string FormatGivenOptions() const;

  void SetAction(Action action) { action_ = std::move(action); }

  // Parses the arguments, runs the selected action, reports its error and returns the exit status.
  // Call only on the root command.
  int Run(int argument_count, const char* const* arguments);

 private:
  Command(std::shared_ptr<CLI::App> app, std::shared_ptr<GlobalOptions> global_options);

  template <typename T>
  T& AllocateValue();

  template <typename T, typename Parser>
  void AddParsedOption(const std::string& names, const std::string& value_name,
                       const std::string& description, T& value, Parser parse_value);

  const Command& GetSelectedCommand() const;

  std::shared_ptr<CLI::App> app_;
  std::shared_ptr<GlobalOptions> global_options_;
  std::string section_heading_ = "Commands";
  std::vector<std::shared_ptr<void>> values_;
  std::vector<std::unique_ptr<Command>> children_;
  Action action_;
};

}  // namespace rackfs
