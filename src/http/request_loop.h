#pragma once

#include "http/connection.h"
#include "http/exchange.h"

namespace rackfs::http {

// Parses the HTTP/1.1 requests of `connection` and passes each to `handler`. Returns when the
// connection cannot carry another request, or after one request unless `allows_keep_alive`.
// Run it on the executor of `connection`, which must outlive it.
Task<> ServeRequests(Connection& connection, AsyncHandler handler, bool allows_keep_alive);

}  // namespace rackfs::http
