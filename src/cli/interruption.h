#pragma once

#include <stop_token>

namespace rackfs {

// Makes the first SIGINT, SIGTERM or SIGHUP a stop request on the returned token, so that the
// command can remove its temporary files. A second signal ends the process.
std::stop_token InterceptTerminationSignals();

// Ends the process with the intercepted signal, if any, so that the shell sees the interruption.
void RaiseInterceptedSignal();

}  // namespace rackfs
