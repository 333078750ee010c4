#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "runtime/network.h"

namespace rackfs {

// The authenticated party of a connection.
struct Principal {
  // True for a master or chunkserver, which holds the cluster key.
  bool is_server = false;
  TeamId team_id = kAdministratorTeamId;
  // Distinguishes the access keys of a team. The masters check it against the replicated state.
  uint64_t key_id = 0;
};

// The key id of the administrator's key that is created with the cluster.
inline constexpr uint64_t kInitialAdministratorKeyId = 1;

// Keeps the signatures of different message types from being interchangeable.
enum class SignaturePurpose { kChunkToken, kHeartbeat, kHeartbeatReply, kWriteReceipt };

// The secrets that all servers share. The first signs and all verify, which allows rotation.
//
// An access key (PresharedKey::identity) is alphanumeric and encodes the team id, the key id and a
// fingerprint of a cluster key. Its secret key is an HMAC of the access key under that cluster key,
// so any server can authenticate a client without state, and the masters store no secrets.
//
// Thread ownership: immutable and thread-safe. Copies are cheap.
class ClusterKeys {
 public:
  // Returns InvalidArgument if `secrets` is empty or a secret is shorter than 32 bytes.
  static absl::StatusOr<ClusterKeys> Create(const std::vector<std::string>& secrets);

  // The key with which a server connects to another server.
  PresharedKey GetServerKey() const;

  PresharedKey DeriveAccessKey(TeamId team_id, uint64_t key_id) const;

  // Returns the secret of a server identity or access key, or nullopt if it is malformed or names
  // an unknown cluster key.
  std::optional<std::string> FindSecret(const std::string& identity) const;

  // Returns `message` followed by its HMAC-SHA256.
  std::string Sign(SignaturePurpose purpose, std::string_view message) const;

  // Returns the message inside `signed_message`, or nullopt if the signature is invalid.
  std::optional<std::string_view> Verify(SignaturePurpose purpose,
                                         std::string_view signed_message) const;

 private:
  struct State;
  explicit ClusterKeys(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

// Decodes a server identity or access key without authenticating it.
std::optional<Principal> ParseIdentity(const std::string& identity);

}  // namespace rackfs
