// Writes and reads objects through an S3 endpoint and through the client library, alternately.
#include <atomic>
#include <cstdlib>
#include <functional>
#include <iostream>
#include <thread>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/time/clock.h>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <openssl/rand.h>

#include "common/check.h"
#include "common/constants.h"
#include "common/units.h"
#include "rackfs/client.h"
#include "s3/checksums.h"
#include "s3/signature.h"

namespace rackfs::s3 {
namespace {

namespace beast = boost::beast;
using boost::asio::ip::tcp;

constexpr int kRoundCount = 3;

struct Workload {
  ClientConfig config;
  std::string port;
  std::string bucket;
  uint64_t object_count = 0;
  uint64_t thread_count = 0;
  Buffer content;
  std::string payload_hash;
};

class S3Connection {
 public:
  explicit S3Connection(const Workload& workload) : workload_(workload) {
    boost::asio::connect(socket_, tcp::resolver(io_context_).resolve("127.0.0.1", workload.port));
    socket_.set_option(tcp::no_delay(true));
    input_.reserve(64 * kKiB);
  }

  void PutObject(const std::string& path) {
    SendRequest("PUT", path, workload_.content.GetView(), workload_.payload_hash);
    VerifyResponse({});
  }

  void GetObject(const std::string& path) {
    SendRequest("GET", path, {}, "UNSIGNED-PAYLOAD");
    VerifyResponse(workload_.content.GetView());
  }

 private:
  void SendRequest(std::string_view method, const std::string& path, std::string_view body,
                   const std::string& payload_hash) {
    constexpr const char* kSignedNames = "host;x-amz-content-sha256;x-amz-date";
    const std::string time = absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone());
    const std::string scope = time.substr(0, 8) + "/us-east-1/s3/aws4_request";
    const auto format_headers = [&](const char* line_end) {
      return absl::StrCat("host:127.0.0.1:", workload_.port, line_end,
                          "x-amz-content-sha256:", payload_hash, line_end, "x-amz-date:", time,
                          line_end);
    };
    const std::string canonical_request = absl::StrFormat(
        "%s\n%s\n\n%s\n%s\n%s", method, path, format_headers("\n"), kSignedNames, payload_hash);
    const std::string signature =
        SignatureVerifier({.scope = scope, .timestamp = time}, workload_.config.secret_key)
            .ComputeSignature("", ComputeHexDigest(Algorithm::kSha256, canonical_request));
    const std::string head = absl::StrFormat(
        "%s %s HTTP/1.1\r\n%sContent-Length: %d\r\nAuthorization: AWS4-HMAC-SHA256 "
        "Credential=%s/%s, SignedHeaders=%s, Signature=%s\r\n\r\n",
        method, path, format_headers("\r\n"), body.size(), workload_.config.access_key, scope,
        kSignedNames, signature);
    boost::asio::write(socket_, std::array{boost::asio::buffer(head), boost::asio::buffer(body)});
  }

  void VerifyResponse(std::string_view expected_body) {
    beast::http::response_parser<beast::http::empty_body> parser;
    parser.body_limit(UINT64_MAX);
    beast::http::read_header(socket_, input_, parser);
    RACKFS_CHECK(parser.get().result_int() == 200 &&
                 parser.content_length() == expected_body.size());
    while (!expected_body.empty()) {
      if (input_.size() == 0) input_.commit(socket_.read_some(input_.prepare(256 * kKiB)));
      RACKFS_CHECK(expected_body.starts_with(
          std::string_view(static_cast<const char*>(input_.data().data()), input_.size())));
      expected_body.remove_prefix(input_.size());
      input_.clear();
    }
  }

  const Workload& workload_;
  boost::asio::io_context io_context_;
  tcp::socket socket_{io_context_};
  beast::flat_buffer input_;
};

void VerifyFile(Client& client, const std::string& path, std::string_view expected_content) {
  const ReadStream stream = client.OpenReadStream(path).Get().value();
  while (!expected_content.empty()) {
    const Buffer block = stream.ReadNext().Get().value();
    RACKFS_CHECK(!block.empty() && expected_content.starts_with(block.GetView()));
    expected_content.remove_prefix(block.size());
  }
}

void MeasureRate(const Workload& workload, const char* name,
                 const std::function<void(S3Connection&, const std::string&)>& transfer_object) {
  const absl::Time start_time = absl::Now();
  std::atomic<uint64_t> next_index = 0;
  std::vector<std::jthread> threads(workload.thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      S3Connection connection(workload);
      for (uint64_t index = next_index++; index < workload.object_count; index = next_index++) {
        transfer_object(connection, absl::StrCat("/", workload.bucket, "/object", index));
      }
    });
  }
  threads.clear();
  const double rate = workload.object_count / absl::ToDoubleSeconds(absl::Now() - start_time);
  absl::PrintF("%-11s %8.0f objects/s %6.0f MB/s\n", name, rate,
               rate * workload.content.size() / 1e6);
}

void RunBenchmark(const Workload& workload) {
  const std::unique_ptr<Client> client = Client::Create(workload.config).value();
  for (int round = 0; round < kRoundCount; ++round) {
    MeasureRate(workload, "library put", [&](S3Connection&, const std::string& path) {
      RACKFS_CHECK(
          client->WriteFile({.path = path, .overwrite = true}, workload.content).Get().ok());
    });
    MeasureRate(workload, "library get", [&](S3Connection&, const std::string& path) {
      VerifyFile(*client, path, workload.content.GetView());
    });
    MeasureRate(workload, "S3 put", &S3Connection::PutObject);
    MeasureRate(workload, "S3 get", &S3Connection::GetObject);
  }
}

}  // namespace
}  // namespace rackfs::s3

int main(int argument_count, char** arguments) try {
  using namespace rackfs;
  if (argument_count != 7) {
    std::cerr << "usage: s3_benchmark CLIENT_CONFIG LOOPBACK_PORT BUCKET SIZE COUNT THREADS\n";
    return EXIT_FAILURE;
  }
  s3::Workload workload{.config = LoadClientConfig(arguments[1]).value(),
                        .port = arguments[2],
                        .bucket = arguments[3],
                        .object_count = std::stoul(arguments[5]),
                        .thread_count = std::stoul(arguments[6]),
                        .content = Buffer::Allocate(ParseSize(arguments[4]).value())};
  const Buffer& content = workload.content;
  RACKFS_CHECK(
      RAND_bytes_ex(nullptr, reinterpret_cast<uint8_t*>(content.data()), content.size(), 0) == 1);
  workload.payload_hash = s3::ComputeHexDigest(s3::Algorithm::kSha256, content.GetView());
  s3::RunBenchmark(workload);
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return EXIT_FAILURE;
}
