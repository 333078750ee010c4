#include "cli/local_cluster/local_gateway.h"

#include <fstream>

#include <absl/strings/str_cat.h>

#include "cli/local_cluster/node_process.h"
#include "cli/local_cluster/port_range.h"
#include "client/transfer/local_file.h"
#include "common/status.h"
#include "rackfs/client_config.h"

namespace rackfs {
namespace {

std::string GetLockPath(const ClusterDirectory& directory) {
  return directory.GetPath() + "/run/s3.lock";
}

absl::StatusOr<std::string> LoadOrChooseAddress(const ClusterDirectory& directory) {
  const std::string path = directory.GetPath() + "/s3.address";
  std::string address;
  if (std::ifstream(path) >> address) return address;
  ASSIGN_OR_RETURN(const uint32_t port, ReservePortRange(1));
  address = absl::StrCat("127.0.0.1:", port);
  RETURN_IF_ERROR(ReplaceLocalFile(path, address + "\n", kPublicFileMode));
  return address;
}

}  // namespace

absl::StatusOr<LocalGateway> StartLocalGateway(const ClusterDirectory& directory,
                                               Duration timeout) {
  ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(directory.GetClientConfigPath()));
  ASSIGN_OR_RETURN(const std::string address, LoadOrChooseAddress(directory));
  LocalGateway gateway = {"http://" + address, directory.GetPath() + "/s3.credentials"};
  RETURN_IF_ERROR(ReplaceLocalFile(
      gateway.credentials_path,
      absl::StrFormat("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n",
                      config.access_key, config.secret_key),
      kPrivateFileMode));
  if (FindLockHolder(GetLockPath(directory))) return gateway;

  const std::string log_path = directory.GetPath() + "/logs/s3.log";
  ASSIGN_OR_RETURN(
      const FileDescriptor readiness_pipe,
      SpawnNodeProcess({"s3", "--listen", address, "--config", directory.GetClientConfigPath()},
                       GetLockPath(directory), log_path));
  if (WaitForReadiness(readiness_pipe, std::chrono::steady_clock::now() + timeout)) return gateway;
  return absl::FailedPreconditionError("the S3 gateway did not start; see " + log_path);
}

absl::Status StopLocalGateway(const ClusterDirectory& directory) {
  const std::optional<pid_t> pid = FindLockHolder(GetLockPath(directory));
  return pid ? TerminateProcesses({*pid}) : absl::OkStatus();
}

}  // namespace rackfs
