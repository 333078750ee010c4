#include "http/request_loop.h"

#include <algorithm>
#include <limits>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "common/check.h"
#include "common/constants.h"
#include "common/status.h"
#include "http/encoding.h"

namespace rackfs::http {
namespace {

namespace beast = boost::beast;

constexpr size_t kMaxHeaderBytes = 32 * kKiB;
// Also limits the size of a chunk header or trailer.
constexpr size_t kInputBufferBytes = 64 * kKiB;

void AppendHeader(std::string& output, std::string_view name, std::string value) {
  // HTAB is the only control character that a field value may contain.
  std::ranges::replace_if(
      value, [](char byte) { return byte != '\t' && absl::ascii_iscntrl(byte); }, ' ');
  absl::StrAppend(&output, EncodePercent(name, "!#$%&'*+^`|"), ": ", value, "\r\n");
}

class ConnectionExchange : public Exchange {
 public:
  // `input` holds the bytes that were received from `connection` and are not parsed yet.
  ConnectionExchange(Connection& connection, beast::flat_buffer& input,
                     const std::atomic<bool>& allows_keep_alive)
      : connection_(connection), input_(input), allows_keep_alive_(allows_keep_alive) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(std::numeric_limits<uint64_t>::max());
  }

  // Returns InvalidArgument for a malformed or oversized header.
  Task<absl::Status> ReadHeader() {
    while (!parser_.is_header_done()) {
      const absl::Status status = ParseSome();
      if (absl::IsUnavailable(status)) {
        co_await GetExecutor().WaitForInput();
      } else if (!status.ok()) {
        co_return status;
      }
    }
    request_.uses_tls = connection_.UsesTls();
    request_.is_confidential = connection_.IsConfidential();
    request_.method = parser_.get().method_string();
    request_.target = parser_.get().target();
    for (const auto& field : parser_.get()) {
      const auto [entry, is_new] = request_.headers.try_emplace(
          absl::AsciiStrToLower(std::string(field.name_string())), field.value());
      if (!is_new) entry->second.append(",").append(field.value());
    }
    const std::optional<std::string> encoding = FindField(request_.headers, "transfer-encoding");
    if (encoding && !(parser_.chunked() && absl::EqualsIgnoreCase(*encoding, "chunked"))) {
      co_return absl::InvalidArgumentError("the only supported Transfer-Encoding is chunked");
    }
    if (!parser_.chunked()) request_.body_size = parser_.content_length().value_or(0);
    unread_bytes_ = request_.body_size;
    expects_continue_ = request_.headers.contains("expect");
    is_persistent_ = parser_.keep_alive();
    co_return absl::OkStatus();
  }

  const Request& GetRequest() const override { return request_; }

  ConnectionExecutor& GetExecutor() const override { return connection_.GetExecutor(); }

  Task<> PrepareBody() override {
    // ReadBody() encounters any error again.
    const bool is_small = unread_bytes_ && *unread_bytes_ <= kInputBufferBytes;
    bool can_receive = is_small && SendContinue().ok();
    if (can_receive) can_receive = (co_await connection_.FlushOutput()).ok();
    while (can_receive && !GetExecutor().MayBlock() && input_.size() < *unread_bytes_) {
      const absl::Status status = ReceiveInput();
      can_receive = status.ok() || absl::IsUnavailable(status);
      if (absl::IsUnavailable(status)) co_await GetExecutor().WaitForInput();
    }
    if (!can_receive) co_await GetExecutor().AllowBlocking();
  }

  absl::StatusOr<size_t> ReadBody(std::span<char> output) override {
    RETURN_IF_ERROR(SendContinue());
    if (unread_bytes_) return ReadSizedBody(output.first(std::min(output.size(), *unread_bytes_)));
    auto& body = parser_.get().body();
    body.data = output.data();
    body.size = output.size();
    while (body.size > 0 && !parser_.is_done()) {
      const absl::Status status = ParseSome();
      if (absl::IsInvalidArgument(status)) return absl::AbortedError(status.message());
      RETURN_IF_ERROR(status);
    }
    return output.size() - body.size;
  }

  bool HasClientClosed() const override { return connection_.HasPeerClosed(); }

  Fields& GetCommonHeaders() override { return common_headers_; }

  absl::Status StartResponse(int status_code, const Fields& headers, uint64_t body_size,
                             std::string_view first_bytes) override {
    RACKFS_CHECK(!HasStartedResponse() && first_bytes.size() <= body_size);
    is_persistent_ = is_persistent_ && allows_keep_alive_ &&
                     (unread_bytes_ == 0 || parser_.is_done()) && !expects_continue_;
    const std::string_view reason =
        beast::http::obsolete_reason(beast::http::int_to_status(status_code));
    std::string head = absl::StrFormat("HTTP/1.1 %d %s\r\n", status_code, reason);
    for (const auto& [name, value] : headers) AppendHeader(head, name, value);
    for (const auto& [name, value] : common_headers_) AppendHeader(head, name, value);
    AppendHeader(head, "Date", FormatDate(absl::Now()));
    AppendHeader(head, "Connection", is_persistent_ ? "keep-alive" : "close");
    const bool has_length = status_code != 204 && status_code != 304;
    if (has_length) AppendHeader(head, "Content-Length", std::to_string(body_size));
    head += "\r\n";

    const bool has_body = has_length && request_.method != "HEAD";
    unsent_bytes_ = has_body ? body_size : 0;
    return WriteResponseBytes(head, has_body ? first_bytes : std::string_view());
  }

  absl::Status WriteBody(std::string_view bytes) override { return WriteResponseBytes({}, bytes); }
  bool HasStartedResponse() const override { return unsent_bytes_.has_value(); }
  bool HasWriteFailed() const override { return has_write_failed_; }

  bool IsResponseComplete() const { return unsent_bytes_ == 0; }
  bool IsPersistent() const { return is_persistent_ && !has_write_failed_; }

 private:
  absl::Status SendContinue() {
    if (!std::exchange(expects_continue_, false)) return absl::OkStatus();
    return connection_.WriteAll("HTTP/1.1 100 Continue\r\n\r\n");
  }

  // Fills `output`. The parser would copy each byte, and limit the size of a read.
  absl::StatusOr<size_t> ReadSizedBody(std::span<char> output) {
    size_t size =
        boost::asio::buffer_copy(boost::asio::buffer(output.data(), output.size()), input_.data());
    input_.consume(size);
    while (size < output.size()) {
      ASSIGN_OR_RETURN(const size_t byte_count, connection_.ReadSome(output.subspan(size)));
      size += byte_count;
    }
    *unread_bytes_ -= size;
    return size;
  }

  // Passes buffered input to the parser, and receives more if that is not enough.
  absl::Status ParseSome() {
    if (input_.size() > 0) {
      beast::error_code error;
      input_.consume(parser_.put(input_.data(), error));
      if (!error || error == beast::http::error::need_buffer) return absl::OkStatus();
      if (error != beast::http::error::need_more || input_.size() == kInputBufferBytes) {
        return absl::InvalidArgumentError("malformed HTTP request: " + error.message());
      }
    }
    return ReceiveInput();
  }

  absl::Status ReceiveInput() {
    const auto space = input_.prepare(kInputBufferBytes - input_.size());
    ASSIGN_OR_RETURN(const size_t byte_count,
                     connection_.ReadSome({static_cast<char*>(space.data()), space.size()}));
    input_.commit(byte_count);
    return absl::OkStatus();
  }

  absl::Status WriteResponseBytes(std::string_view head, std::string_view body_bytes) {
    RACKFS_CHECK(unsent_bytes_ >= body_bytes.size());
    absl::Status status = connection_.WriteAll(head, body_bytes);
    if (status.ok()) {
      *unsent_bytes_ -= body_bytes.size();
    } else {
      has_write_failed_ = true;
    }
    return status;
  }

  Connection& connection_;
  beast::flat_buffer& input_;
  beast::http::request_parser<beast::http::buffer_body> parser_;
  Request request_;
  Fields common_headers_;
  const std::atomic<bool>& allows_keep_alive_;
  bool is_persistent_ = false;
  bool expects_continue_ = false;
  bool has_write_failed_ = false;
  // Of the request body, unless that is chunked.
  std::optional<uint64_t> unread_bytes_;
  // Of the response body. Set once the response has started.
  std::optional<uint64_t> unsent_bytes_;
};

}  // namespace

Task<> ServeRequests(Connection& connection, AsyncHandler handler,
                     const std::atomic<bool>& allows_keep_alive) {
  beast::flat_buffer input(kInputBufferBytes);
  for (;;) {
    ConnectionExchange exchange(connection, input, allows_keep_alive);
    connection.ResetTimeout();
    const absl::Status status = co_await exchange.ReadHeader();
    connection.ResetTimeout();
    if (status.ok()) {
      co_await handler(exchange);
    } else if (absl::IsInvalidArgument(status)) {
      exchange.SendResponse(400, {}, std::string(status.message())).IgnoreError();
    }
    if (!(co_await connection.FlushOutput()).ok() || !exchange.IsResponseComplete()) co_return;
    if (!status.ok() || !exchange.IsPersistent()) break;
    // Pipelined requests could occupy an event loop indefinitely.
    if (input.size() > 0) co_await connection.GetExecutor().AllowBlocking();
  }
  co_await connection.GetExecutor().AllowBlocking();
  connection.CloseGracefully();
}

}  // namespace rackfs::http
