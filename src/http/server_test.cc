#include "http/server.h"

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include <boost/asio/ip/tcp.hpp>
#include <gmock/gmock.h>

#include "client/future_source.h"
#include "http/connection_executor.h"

namespace rackfs::http {
namespace {

using boost::asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kLastRequest = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";

void EchoBody(Exchange& exchange) {
  std::string body(100, '\0');
  const absl::StatusOr<size_t> size = exchange.ReadBody(body);
  exchange.SendResponse(size.ok() ? 200 : 408, {}, body.substr(0, size.value_or(0))).IgnoreError();
}

class ServerTest : public testing::Test {
 protected:
  tcp::iostream SendRequest(const std::string& text) {
    if (!server_) server_ = Server::Start(options_).value();
    const std::string url = server_->GetUrl();
    tcp::iostream stream("127.0.0.1", url.substr(url.rfind(':') + 1));
    stream << text << std::flush;
    return stream;
  }

  static std::string ReadUntilClosed(tcp::iostream stream) {
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  std::string GetResponse(const std::string& text) { return ReadUntilClosed(SendRequest(text)); }

  ServerOptions options_ = {.address = "127.0.0.1:0", .handler = EchoBody};
  std::unique_ptr<Server> server_;
};

TEST_F(ServerTest, ServesPipelinedRequestsWithBothBodyEncodings) {
  const std::string responses = GetResponse(
      "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\nabc"
      "PUT / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n"
      "1\r\nd\r\n2\r\nef\r\n0\r\n\r\n");
  EXPECT_THAT(responses, StartsWith("HTTP/1.1 100 Continue"));
  EXPECT_THAT(responses, HasSubstr("\r\n\r\nabcHTTP/1.1 200"));
  EXPECT_THAT(responses, EndsWith("\r\n\r\ndef"));
}

TEST_F(ServerTest, RefusesMalformedRequests) {
  for (const std::string& header :
       {std::string("Content-Length: x"), std::string("Transfer-Encoding: gzip"),
        "Name: " + std::string(100'000, 'x')}) {
    EXPECT_THAT(GetResponse("PUT / HTTP/1.1\r\n" + header + "\r\n\r\n"),
                StartsWith("HTTP/1.1 400"));
  }
}

TEST_F(ServerTest, DoesNotParseUnreadBodyAsRequest) {
  options_.handler = [](Exchange& exchange) { exchange.SendResponse(403, {}, "no").IgnoreError(); };
  const std::string response =
      GetResponse("PUT / HTTP/1.1\r\nContent-Length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(response, HasSubstr("Connection: close"));
  EXPECT_EQ(response.rfind("HTTP/1.1"), 0);
}

TEST_F(ServerTest, ClosesConnectionAfterIncompleteResponse) {
  options_.handler = [](Exchange& exchange) {
    exchange.StartResponse(200, {{"Name", "a\r\nb"}}, 10, "part").IgnoreError();
  };
  const std::string response = GetResponse("GET / HTTP/1.1\r\n\r\n");
  EXPECT_THAT(response, HasSubstr("Name: a  b\r\n"));
  EXPECT_THAT(response, EndsWith("Content-Length: 10\r\n\r\npart"));
}

TEST_F(ServerTest, DrainFinishesRunningRequestAndClosesIdleConnection) {
  tcp::iostream idle_stream = SendRequest("");
  tcp::iostream stream =
      SendRequest("PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n");
  ASSERT_EQ(stream.peek(), 'H');
  EXPECT_FALSE(server_->DrainConnections(10ms));
  EXPECT_TRUE(SendRequest(kLastRequest).fail());

  auto is_drained = std::async(std::launch::async, [&] { return server_->DrainConnections(30s); });
  EXPECT_EQ(ReadUntilClosed(std::move(idle_stream)), "");
  stream << "abc" << std::flush;

  const std::string response = ReadUntilClosed(std::move(stream));
  EXPECT_THAT(response, HasSubstr("Connection: close"));
  EXPECT_THAT(response, EndsWith("abc"));
  EXPECT_TRUE(is_drained.get());
}

TEST_F(ServerTest, TimesOutIdleAndSlowClients) {
  options_.timeout = 200ms;
  EXPECT_EQ(GetResponse(""), "");
  EXPECT_EQ(GetResponse("GET / HT"), "");
  tcp::iostream stream = SendRequest("PUT / HTTP/1.1\r\nContent-Length: 20\r\n\r\n");
  for (int byte_count = 0; byte_count < 20 && stream.socket().available() == 0; ++byte_count) {
    stream << 'x' << std::flush;
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_THAT(ReadUntilClosed(std::move(stream)), StartsWith("HTTP/1.1 408"));
}

TEST_F(ServerTest, RefusesConnectionWhileAllAreBusy) {
  options_.max_connection_count = 1;
  std::promise<void> handler_start;
  options_.handler = [&](Exchange& exchange) {
    handler_start.set_value();
    EchoBody(exchange);
  };
  const tcp::iostream busy_stream = SendRequest("PUT / HTTP/1.1\r\nContent-Length: 1\r\n\r\n");
  handler_start.get_future().wait();
  EXPECT_THAT(GetResponse(kLastRequest), StartsWith("HTTP/1.1 503"));
  server_.reset();
}

TEST_F(ServerTest, ReplacesIdleConnectionAtLimit) {
  options_.max_connection_count = 1;
  tcp::iostream idle_stream = SendRequest("");
  std::this_thread::sleep_for(1500ms);
  EXPECT_THAT(GetResponse(kLastRequest), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(ReadUntilClosed(std::move(idle_stream)), "");
}

// Moves its connections to the event loops, by completing their first requests together.
class EventLoopTest : public ServerTest {
 protected:
  static constexpr size_t kConnectionCount = 8;
  static constexpr size_t kLargeBodyBytes = 16 << 20;

  // Sends `request` on a connection whose previous request has ended on an event loop.
  tcp::iostream SendRequestOnLoop(const std::string& request) {
    options_.async_handler = std::bind_front(&EventLoopTest::HandleRequest, this);
    for (const auto& source : sources_) futures_.push_back(source.GetFuture());
    std::vector<tcp::iostream> streams;
    while (streams.size() < kConnectionCount) {
      streams.push_back(SendRequest("GET /wait HTTP/1.1\r\n\r\n"));
      while (wait_count_ < streams.size()) std::this_thread::sleep_for(1ms);
    }
    for (FutureSource<absl::Status>& source : sources_) source.SetResult(absl::OkStatus());
    tcp::iostream stream = std::move(streams.back());
    for (std::string line; std::getline(stream, line) && line != "\r";) {
    }
    stream << request << std::flush;
    return stream;
  }

  Task<> HandleRequest(Exchange& exchange) {
    if (exchange.GetRequest().target == "/wait") {
      Future<absl::Status> future = std::move(futures_.at(wait_count_++));
      (co_await exchange.GetExecutor().WaitForResult(std::move(future))).IgnoreError();
      exchange.SendResponse(204).IgnoreError();
    } else if (exchange.GetRequest().target == "/large") {
      exchange.SendResponse(200, {}, std::string(kLargeBodyBytes, 'x')).IgnoreError();
    } else {
      co_await exchange.PrepareBody();
      EchoBody(exchange);
    }
  }

  void TearDown() override { server_.reset(); }

  std::array<FutureSource<absl::Status>, kConnectionCount> sources_;
  std::atomic<size_t> wait_count_ = 0;
  std::vector<Future<absl::Status>> futures_;
};

TEST_F(EventLoopTest, ReceivesBodyAfterContinue) {
  tcp::iostream stream = SendRequestOnLoop(
      "PUT / HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n");
  std::string line;
  std::getline(stream, line);
  EXPECT_EQ(line, "HTTP/1.1 100 Continue\r");
  stream << "abc" << std::flush;
  EXPECT_THAT(ReadUntilClosed(std::move(stream)), EndsWith("\r\n\r\nabc"));
}

TEST_F(EventLoopTest, CompletesResponseThatExceedsSocketBuffer) {
  const std::string response =
      ReadUntilClosed(SendRequestOnLoop("GET /large HTTP/1.1\r\nConnection: close\r\n\r\n"));
  EXPECT_EQ(response.size() - response.find("\r\n\r\n") - 4, kLargeBodyBytes);
}

TEST_F(EventLoopTest, TimesOutMissingBody) {
  options_.timeout = 1s;
  EXPECT_THAT(ReadUntilClosed(SendRequestOnLoop("PUT / HTTP/1.1\r\nContent-Length: 3\r\n\r\n")),
              StartsWith("HTTP/1.1 408"));
}

}  // namespace
}  // namespace rackfs::http
