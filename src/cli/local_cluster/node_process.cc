#include "cli/local_cluster/node_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>

#include <absl/strings/str_cat.h>

#include "cli/node/node_runner.h"
#include "client/transfer/local_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr Duration kExitTimeout = 10s;
constexpr int kReadinessDescriptor = 3;
constexpr int kLockDescriptor = 4;

bool WaitUntilReadable(const FileDescriptor& descriptor, TimePoint deadline) {
  pollfd request{.fd = descriptor.GetValue(), .events = POLLIN};
  const auto get_timeout_ms = [&] {
    return std::clamp<int64_t>(ToMilliseconds(deadline - std::chrono::steady_clock::now()), 0,
                               INT32_MAX);
  };
  return TEMP_FAILURE_RETRY(poll(&request, 1, get_timeout_ms())) == 1;
}

// A pidfd becomes readable when all threads have exited and thus closed their sockets and files.
bool WaitForExit(pid_t pid, TimePoint deadline) {
  const FileDescriptor process(syscall(SYS_pidfd_open, pid, 0));
  return process.IsValid() ? WaitUntilReadable(process, deadline) : errno == ESRCH;
}

bool HasPendingKill(pid_t pid) {
  std::ifstream status_file(absl::StrCat("/proc/", pid, "/status"));
  uint64_t pending_signals = 0;
  for (std::string word; status_file >> word;) {
    if (word == "ShdPnd:") status_file >> std::hex >> pending_signals;
  }
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

std::vector<char*> BuildPointerArray(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Runs in the child after fork(), so it may call only async-signal-safe functions. Element i of
// `descriptors` becomes descriptor i.
[[noreturn]] void ExecuteNode(std::array<int, kLockDescriptor + 1> descriptors,
                              char* const* arguments, char* const* environment) {
  setsid();
  for (int& descriptor : descriptors) descriptor = fcntl(descriptor, F_DUPFD, descriptors.size());
  for (size_t index = 0; index < descriptors.size(); ++index) dup2(descriptors[index], index);
  // Closing any descriptor of the lock file releases the lock, so this precedes locking.
  closefrom(descriptors.size());
  flock lock{.l_type = F_WRLCK};
  if (fcntl(kLockDescriptor, F_SETLK, &lock) == 0 && chdir("/") == 0) {
    execve(arguments[0], arguments, environment);
  }
  _exit(EXIT_FAILURE);
}

}  // namespace

std::optional<pid_t> FindLockHolder(const std::string& lock_path) {
  const FileDescriptor file(open(lock_path.c_str(), O_RDONLY | O_CLOEXEC));
  flock lock{.l_type = F_WRLCK};
  const bool is_locked = fcntl(file.GetValue(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  // A holder in another pid namespace has pid 0, which kill() would treat as this process group.
  if (!is_locked || lock.l_pid <= 0) return std::nullopt;
  if (HasPendingKill(lock.l_pid) &&
      WaitForExit(lock.l_pid, std::chrono::steady_clock::now() + kExitTimeout)) {
    return std::nullopt;
  }
  return lock.l_pid;
}

absl::StatusOr<FileDescriptor> SpawnNodeProcess(std::vector<std::string> arguments,
                                                const std::string& lock_path,
                                                const std::string& log_path) {
  ASSIGN_OR_RETURN(const FileDescriptor input, OpenLocalFile("/dev/null", O_RDONLY));
  ASSIGN_OR_RETURN(const FileDescriptor log,
                   OpenLocalFile(log_path, O_WRONLY | O_CREAT | O_APPEND));
  ASSIGN_OR_RETURN(const FileDescriptor lock, OpenLocalFile(lock_path, O_WRONLY | O_CREAT));
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeLocalError("cannot create", "a pipe");
  FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);

  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  std::vector<std::string> environment = {
      absl::StrCat(kReadinessVariable, "=", kReadinessDescriptor)};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }
  const std::vector<char*> argument_pointers = BuildPointerArray(arguments);
  const std::vector<char*> environment_pointers = BuildPointerArray(environment);

  const pid_t pid = fork();
  if (pid < 0) return MakeLocalError("cannot start", arguments[0]);
  if (pid > 0) return read_end;
  ExecuteNode(
      {input.GetValue(), log.GetValue(), log.GetValue(), write_end.GetValue(), lock.GetValue()},
      argument_pointers.data(), environment_pointers.data());
}

bool WaitForReadiness(const FileDescriptor& readiness_pipe, TimePoint deadline) {
  char byte = 0;
  return WaitUntilReadable(readiness_pipe, deadline) &&
         read(readiness_pipe.GetValue(), &byte, 1) == 1;
}

absl::Status TerminateProcesses(const std::vector<pid_t>& pids) {
  std::vector<pid_t> running_pids = pids;
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (const pid_t pid : running_pids) {
      if (kill(pid, signal_number) != 0 && errno != ESRCH) {
        return MakeLocalError("cannot signal process", absl::StrCat(pid));
      }
      kill(pid, SIGCONT);
    }
    const TimePoint deadline = std::chrono::steady_clock::now() + kExitTimeout;
    std::erase_if(running_pids, [&](pid_t pid) { return WaitForExit(pid, deadline); });
  }
  if (running_pids.empty()) return absl::OkStatus();
  return absl::InternalError(absl::StrCat("process ", running_pids.front(),
                                          " did not exit after SIGKILL; check its disk"));
}

}  // namespace rackfs
