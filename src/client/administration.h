#pragma once

#include "proto/administration.pb.h"
#include "proto/master.pb.h"
#include "rackfs/client.h"

// The administration RPCs, for the command line. They need the administrator's key.

namespace rackfs {

struct StripeChecks;

Future<absl::StatusOr<proto::ClusterStatus>> GetClusterStatus(
    Client& client, proto::GetClusterStatusRequest request);
Future<absl::StatusOr<proto::DrainResponse>> DrainTarget(Client& client,
                                                         proto::DrainRequest request);
Future<absl::StatusOr<proto::AdministrationResponse>> AdministerCluster(
    Client& client, proto::AdministrationRequest request);

// Needs no particular key.
Future<absl::StatusOr<proto::MovedFiles>> ListMovedFiles(Client& client,
                                                         proto::ListMovedFiles listing);

// Like Client::ListDirectory(), with every field of the protocol. Needs no particular key.
Future<absl::StatusOr<proto::QueryResponse>> QueryDirectory(Client& client,
                                                            proto::ListDirectory listing);

// Like Client::CheckFile(), but after an error `check` has the findings of the ranges that were
// verified. With `verify_data` and the administrator's key, it also reads the parity of the file's
// stripes, unless `stripe_checks` has them. Both references must outlive the operation.
Future<absl::Status> FillFileCheck(Client& client, FileReference file, CheckOptions options,
                                   FileCheck& check, StripeChecks& stripe_checks);

// Returns the members that a master last reported, or the configured ones. Needs no particular key,
// and does not block.
std::vector<std::string> GetMasterAddresses(Client& client);

// Counts the restores of the masters that replies to `client` have revealed. Does not block.
uint64_t GetRollbackCount(Client& client);

// Blocks. See ClientCore::DisableEarlyRefusals().
absl::Status DisableEarlyRefusals(Client& client);

}  // namespace rackfs
