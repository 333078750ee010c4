#include "fuse/crash_handler.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

namespace rackfs {
namespace {

constexpr std::array kSignals = {SIGQUIT, SIGABRT, SIGSEGV, SIGBUS, SIGILL,
                                 SIGFPE,  SIGTRAP, SIGSYS,  SIGXCPU};

using SignalHandler = void (*)(int);

std::atomic<pid_t> owner_thread_id = 0;
std::array<std::atomic<int>, 2> closed_descriptors;

void HandleCrash(int signal_number) {
  // Some threads have a descriptor table of their own. This one stays in the core as it is.
  if (gettid() != owner_thread_id && tgkill(getpid(), owner_thread_id, signal_number) == 0) {
    while (true) pause();
  }
  // ThreadSanitizer would report close() as a race with the threads that use the descriptor.
  for (const int descriptor : closed_descriptors) syscall(SYS_close, descriptor);
  std::signal(signal_number, SIG_DFL);
  raise(signal_number);
}

void ReplaceHandlers(SignalHandler old_handler, SignalHandler new_handler) {
  for (const int signal_number : kSignals) {
    struct sigaction action = {};
    if (sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == old_handler) {
      std::signal(signal_number, new_handler);
    }
  }
}

}  // namespace

CrashHandler::CrashHandler(std::array<int, 2> descriptors) {
  owner_thread_id = gettid();
  closed_descriptors[0] = descriptors[0];
  closed_descriptors[1] = descriptors[1];
  ReplaceHandlers(SIG_DFL, HandleCrash);
}

CrashHandler::~CrashHandler() { ReplaceHandlers(HandleCrash, SIG_DFL); }

}  // namespace rackfs
