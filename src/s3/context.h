#pragma once

#include <vector>

#include <absl/status/status.h>

#include "common/status.h"
#include "http/connection_executor.h"
#include "http/exchange.h"
#include "rackfs/client.h"
#include "s3/client_group.h"
#include "s3/memory_limiter.h"
#include "s3/request.h"
#include "s3/signature.h"

namespace rackfs::s3 {

// One authenticated request. It belongs to the coroutine of its connection.
struct Context {
  // The memory stays reserved until the request ends.
  absl::Status ReserveMemory(MemoryDemand demand) {
    ASSIGN_OR_RETURN(reservations.emplace_back(), memory_limiter.ReserveMemory(&client, demand));
    return absl::OkStatus();
  }

  http::Exchange& exchange;
  Request request;
  SignatureVerifier verifier;
  // These clients have the caller's access key.
  ClientGroup& clients;
  MemoryLimiter& memory_limiter;
  http::ConnectionExecutor& executor = exchange.GetExecutor();
  Client& client = clients.GetPrimaryClient();
  std::vector<MemoryLimiter::Reservation> reservations;
  // The bytes of a copy's source that an earlier attempt of this request has read.
  struct VerifiedRange {
    uint64_t file_id = 0;
    uint64_t rewrite_version = 0;
    FileRange range;
  } verified_range;
};

}  // namespace rackfs::s3
