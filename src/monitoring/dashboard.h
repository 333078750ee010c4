#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "http/encoding.h"
#include "http/exchange.h"
#include "monitoring/status_history.h"
#include "rackfs/client.h"
#include "rpc/credentials.h"

namespace rackfs::monitoring {

// The web page of one master. It is a client of the cluster: it samples the status from the leader
// with the server key, so it works the same on a follower.
//
// Thread ownership: thread-safe. Lifetime: must outlive the calls of ServeRequest().
class Dashboard {
 public:
  using StatusFormatter = std::function<nlohmann::ordered_json(const proto::ClusterStatus&)>;

  // Uses only `masters` and `encryption` of `config`.
  static absl::StatusOr<std::unique_ptr<Dashboard>> Start(ClusterKeys keys, ClientConfig config,
                                                          StatusFormatter format_status);

  // Requires HTTP Basic authentication with a key of the administrator, on a confidential
  // connection.
  void ServeRequest(http::Exchange& exchange);

 private:
  Dashboard(ClusterKeys keys, std::unique_ptr<Client> client, StatusFormatter format_status);

  // Returns Unauthenticated for a wrong or revoked key. Any other error means that the secret is
  // correct, but that no master could check for a revocation.
  absl::Status Authenticate(const http::Request& request);
  void SendStatus(http::Exchange& exchange, const http::Target& target);
  void SampleStatus(const std::stop_token& stop_token);

  const ClusterKeys keys_;
  const std::unique_ptr<Client> client_;
  const StatusFormatter format_status_;
  StatusHistory history_;
  std::jthread sampler_;
};

}  // namespace rackfs::monitoring
