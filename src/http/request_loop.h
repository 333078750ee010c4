#pragma once

#include <atomic>

#include "http/connection.h"
#include "http/exchange.h"

namespace rackfs::http {

// Parses the HTTP/1.1 requests of `connection` and passes each to `handler`. Returns when the
// connection cannot carry another request, or after a response that begins while
// `allows_keep_alive` is false. Run it on the executor of `connection`. Both must outlive it.
Task<> ServeRequests(Connection& connection, AsyncHandler handler,
                     const std::atomic<bool>& allows_keep_alive);

}  // namespace rackfs::http
