#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "runtime/task.h"

namespace rackfs::http {

class ConnectionExecutor;

// Headers or query parameters, by name.
using Fields = std::map<std::string, std::string, std::less<>>;

std::optional<std::string> FindField(const Fields& fields, std::string_view name);

struct Request {
  std::string method;
  // The path and query, still percent-encoded.
  std::string target;
  // Names are in lower case. The values of a repeated header are joined with ",".
  Fields headers;
  // Unknown for a chunked body.
  std::optional<uint64_t> body_size;
  bool uses_tls = false;
  // See Connection::IsConfidential().
  bool is_confidential = false;
};

// One request and its response. Calls block within the timeout of the connection, unless the
// handler runs on an event loop. There the response is buffered, so it must be small. If a handler
// returns before its response is complete, the connection is closed, which the client detects as a
// body shorter than its Content-Length.
//
// Thread ownership: the handler. Lifetime: until the handler returns.
class Exchange {
 public:
  virtual ~Exchange() = default;

  virtual const Request& GetRequest() const = 0;

  virtual ConnectionExecutor& GetExecutor() const = 0;

  // Must precede ReadBody() on an event loop. Receives a small body, or allows blocking.
  virtual Task<> PrepareBody() = 0;

  // Fills `output`, and returns fewer bytes only at the end of the body. The first call answers
  // "Expect: 100-continue". Returns DeadlineExceeded for a slow client, and Aborted for a truncated
  // or malformed body.
  virtual absl::StatusOr<size_t> ReadBody(std::span<char> output) = 0;

  // True if the client has ended its side of the connection. Does not block.
  virtual bool HasClientClosed() const = 0;

  // The headers that StartResponse() sends in addition to its own.
  virtual Fields& GetCommonHeaders() = 0;

  // Starts a response whose body has `body_size` bytes and begins with `first_bytes`. Adds
  // Content-Length and Date, and replaces control characters in `headers` with spaces. No body is
  // sent for HEAD or for status 204 and 304.
  virtual absl::Status StartResponse(int status_code, const Fields& headers, uint64_t body_size,
                                     std::string_view first_bytes) = 0;
  virtual absl::Status WriteBody(std::string_view bytes) = 0;
  virtual bool HasStartedResponse() const = 0;
  // True if a write of the response has failed, because the client disconnected or was too slow.
  virtual bool HasWriteFailed() const = 0;

  absl::Status SendResponse(int status_code, const Fields& headers = {},
                            std::string_view body = {}) {
    return StartResponse(status_code, headers, body.size(), body);
  }
};

// May block.
using Handler = std::function<void(Exchange&)>;
// May block only while ConnectionExecutor::MayBlock().
using AsyncHandler = std::function<Task<>(Exchange&)>;

}  // namespace rackfs::http
