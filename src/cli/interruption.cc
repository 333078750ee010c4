#include "cli/interruption.h"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <thread>

namespace rackfs {
namespace {

std::atomic<int> intercepted_signal = 0;
sem_t signal_semaphore;

// Stop callbacks are not async-signal-safe, so another thread makes the stop request.
void HandleSignal(int signal_number) {
  intercepted_signal = signal_number;
  sem_post(&signal_semaphore);
}

std::stop_token InstallSignalHandlers() {
  std::stop_source stop_source;
  sem_init(&signal_semaphore, /*pshared=*/0, /*value=*/0);
  std::thread([stop_source] {
    TEMP_FAILURE_RETRY(sem_wait(&signal_semaphore));
    stop_source.request_stop();
  }).detach();

  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action = {};
    sigaction(signal_number, nullptr, &action);
    // nohup and background jobs of a shell ignore signals deliberately.
    if (action.sa_handler == SIG_IGN) continue;
    action.sa_handler = HandleSignal;
    action.sa_flags = SA_RESETHAND | SA_RESTART;
    sigaction(signal_number, &action, nullptr);
  }
  return stop_source.get_token();
}

}  // namespace

std::stop_token InterceptTerminationSignals() {
  static const std::stop_token kStopToken = InstallSignalHandlers();
  return kStopToken;
}

void RaiseInterceptedSignal() {
  if (intercepted_signal != 0) std::raise(intercepted_signal);
}

}  // namespace rackfs
