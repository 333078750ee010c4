#include "cli/command.h"

#include <unistd.h>

#include <filesystem>
#include <system_error>

#include <CLI/CLI.hpp>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "cli/exit_status.h"
#include "cli/output.h"
#include "client/transfer/local_file.h"
#include "common/release_version.h"
#include "common/units.h"

namespace rackfs {
namespace {

// CLI11's own conversion accepts negative, octal and hexadecimal values.
absl::StatusOr<uint64_t> ParseCount(const std::string& text) {
  uint64_t count = 0;
  if (absl::SimpleAtoi(text, &count)) return count;
  return absl::InvalidArgumentError(
      absl::StrCat("expected a non-negative integer, got \"", text, "\""));
}

absl::StatusOr<std::string> ParseText(const std::string& text) { return text; }

// An empty value is usually an unset shell variable, which must not select a default.
std::string RejectEmptyValue(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

absl::StatusOr<Duration> ParseTimeout(const std::string& text) {
  absl::StatusOr<Duration> timeout = ParseDuration(text);
  if (timeout.ok() && *timeout == Duration::zero()) {
    return absl::InvalidArgumentError("expected a positive duration");
  }
  return timeout;
}

std::string FormatCommandPath(const CLI::App& app) {
  if (app.get_parent() == nullptr) return app.get_name();
  return absl::StrCat(FormatCommandPath(*app.get_parent()), " ", app.get_name());
}

int ReportUsageError(const CLI::App& app, const std::string& message) {
  PrintError(absl::StrCat(message, "; see `", FormatCommandPath(app), " --help`"));
  return kUsageExitStatus;
}

absl::Status RunAction(const Command::Action& action) {
  try {
    absl::Status status = action();
    status.Update(FlushOutput());
    status.Update(CheckClosingError(STDOUT_FILENO, "standard output"));
    return status;
  } catch (const std::filesystem::filesystem_error& error) {
    return absl::InternalError(
        absl::StrCat("local path ", error.path1().string(), ": ", error.code().message()));
  } catch (const std::system_error& error) {
    return absl::InternalError(error.what());
  }
}

}  // namespace

Command::Command(const std::string& description)
    : Command(std::make_shared<CLI::App>(description, "rackfs"),
              std::make_shared<GlobalOptions>()) {
  app_->set_version_flag("--version", "rackfs " + GetReleaseVersion());
  AddConfigOption("Configuration file; client commands default to $RACKFS_CONFIG");
  AddTimeoutOption();
}

Command::Command(std::shared_ptr<CLI::App> app, std::shared_ptr<GlobalOptions> global_options)
    : app_(std::move(app)), global_options_(std::move(global_options)) {
  app_->require_subcommand(0, 1);
}

template <typename T>
T& Command::AllocateValue() {
  auto value = std::make_shared<T>();
  values_.push_back(value);
  return *value;
}

template <typename T, typename Parser>
void Command::AddParsedOption(const std::string& names, const std::string& value_name,
                              const std::string& description, T& value, Parser parse_value) {
  const auto store_value = [names, &value, parse_value](const std::string& text) {
    auto result = parse_value(text);
    if (!result.ok()) throw CLI::ValidationError(names, std::string(result.status().message()));
    value = *std::move(result);
  };
  app_->add_option_function<std::string>(names, store_value, description)
      ->type_name(value_name)
      ->check(RejectEmptyValue)
      ->take_last();
}

Command& Command::AddCommand(const std::string& name, const std::string& description) {
  CLI::App* child_app = app_->add_subcommand(name, description)->group(section_heading_);
  children_.emplace_back(new Command({app_, child_app}, global_options_));
  return *children_.back();
}

const std::string& Command::AddArgument(const std::string& name, const std::string& description,
                                        const std::optional<std::string>& default_value) {
  auto& value = AllocateValue<std::string>();
  value = default_value.value_or("");
  app_->add_option(name, value, description)
      ->type_name("")
      ->check(RejectEmptyValue)
      ->required(!default_value);
  return value;
}

const std::vector<std::string>& Command::AddArguments(const std::string& name,
                                                      const std::string& description) {
  auto& values = AllocateValue<std::vector<std::string>>();
  app_->add_option(name, values, description)->type_name("")->required();
  return values;
}

const bool& Command::AddFlag(const std::string& names, const std::string& description) {
  auto& value = AllocateValue<bool>();
  app_->add_flag(names, value, description);
  return value;
}

const std::optional<std::string>& Command::AddOption(const std::string& names,
                                                     const std::string& value_name,
                                                     const std::string& description) {
  auto& value = AllocateValue<std::optional<std::string>>();
  AddParsedOption(names, value_name, description, value, ParseText);
  return value;
}

const std::vector<std::string>& Command::AddRepeatedOption(const std::string& names,
                                                           const std::string& value_name,
                                                           const std::string& description) {
  auto& values = AllocateValue<std::vector<std::string>>();
  app_->add_option(names, values, description)->type_name(value_name)->allow_extra_args(false);
  return values;
}

const std::optional<uint64_t>& Command::AddCountOption(const std::string& names,
                                                       const std::string& description) {
  auto& value = AllocateValue<std::optional<uint64_t>>();
  AddParsedOption(names, "N", description, value, ParseCount);
  return value;
}

const std::optional<uint64_t>& Command::AddSizeOption(const std::string& names,
                                                      const std::string& description) {
  auto& value = AllocateValue<std::optional<uint64_t>>();
  AddParsedOption(names, "SIZE", description, value, ParseSize);
  return value;
}

const std::optional<uint64_t>& Command::AddRateOption(const std::string& names,
                                                      const std::string& description) {
  auto& value = AllocateValue<std::optional<uint64_t>>();
  AddParsedOption(names, "RATE", description, value, ParseRate);
  return value;
}

const std::optional<Duration>& Command::AddDurationOption(const std::string& names,
                                                          const std::string& description) {
  auto& value = AllocateValue<std::optional<Duration>>();
  AddParsedOption(names, "DURATION", description, value, ParseDuration);
  return value;
}

const std::map<std::string, std::string>& Command::AddAssignmentOption(
    const std::string& names, const std::string& description) {
  auto& values = AllocateValue<std::map<std::string, std::string>>();
  const auto store_values = [names, &values](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const size_t separator = assignment.find('=');
      if (separator == 0 || separator == std::string::npos) {
        throw CLI::ValidationError(names, "expected KEY=VALUE, got \"" + assignment + "\"");
      }
      values[assignment.substr(0, separator)] = assignment.substr(separator + 1);
    }
  };
  app_->add_option_function<std::vector<std::string>>(names, store_values, description)
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  return values;
}

const std::string& Command::AddConfigOption(const std::string& description) {
  AddParsedOption("--config", "FILE", description, global_options_->config_path, ParseText);
  return global_options_->config_path;
}

const Duration& Command::AddTimeoutOption() {
  AddParsedOption("--timeout", "DURATION", "Fail after this long without progress (default 60s)",
                  global_options_->timeout, ParseTimeout);
  return global_options_->timeout;
}

void Command::RequireOption(const std::string& name) { app_->get_option(name)->required(); }

std::string Command::FormatGivenOptions() const {
  std::vector<const CLI::App*> apps;
  for (const CLI::App* app = app_.get(); app != nullptr; app = app->get_parent()) {
    apps.insert(apps.begin(), app);
  }
  std::string text;
  for (const CLI::App* app : apps) {
    for (const CLI::Option* option : app->get_options()) {
      if (option->get_positional()) continue;
      for (const std::string& value : option->results()) {
        absl::StrAppend(&text, " ", option->get_name());
        if (option->get_expected_min() > 0) {
          absl::StrAppend(&text, " ", QuoteShellWord(value));
        } else if (value != "true") {
          absl::StrAppend(&text, "=", QuoteShellWord(value));
        }
      }
    }
  }
  return text;
}

const Command& Command::GetSelectedCommand() const {
  for (const auto& child : children_) {
    if (child->app_->parsed()) return child->GetSelectedCommand();
  }
  return *this;
}

int Command::Run(int argument_count, const char* const* arguments) {
  try {
    app_->parse(argument_count, arguments);
  } catch (const CLI::Success& help_request) {
    return app_->exit(help_request);
  } catch (const CLI::ParseError& error) {
    return ReportUsageError(*GetSelectedCommand().app_, error.what());
  }
  const Command& command = GetSelectedCommand();
  if (!command.action_) return ReportUsageError(*command.app_, "a command is required");
  return ReportStatus(RunAction(command.action_));
}

}  // namespace rackfs
