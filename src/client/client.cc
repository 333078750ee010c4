#include "rackfs/client.h"

#include <system_error>

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include "client/administration.h"
#include "client/client_loop.h"
#include "client/tree_undeletion.h"
#include "common/buffer_pool.h"
#include "common/client_buffer_limits.h"
#include "common/units.h"

namespace rackfs {
namespace {

// A Client with static storage duration connects in its destructor, so the global state that it
// uses must be created before it, or never be destroyed.
[[maybe_unused]] const bool kIsProcessStateInitialized = [] {
  spdlog::default_logger_raw();
  BufferPool::GetInstance();
  return OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1;
}();

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> Client::Create(ClientConfig config) {
  if (config.masters.empty()) return absl::InvalidArgumentError("masters must not be empty");
  if (config.access_key.empty() || config.secret_key.empty()) {
    return absl::InvalidArgumentError("access_key and secret_key must not be empty");
  }
  if (config.timeout <= 0s) return absl::InvalidArgumentError("timeout must be positive");
  if (config.memory_bytes < kMinClientMemoryBytes) {
    return absl::InvalidArgumentError(absl::StrFormat("memory must be at least %s, got %s",
                                                      FormatSize(kMinClientMemoryBytes),
                                                      FormatSize(config.memory_bytes)));
  }
  // Keeps the arithmetic on deadlines from overflowing.
  config.timeout = std::min<Duration>(config.timeout, std::chrono::years(10));
  try {
    return std::unique_ptr<Client>(
        new Client(std::make_shared<ClientLoop>(std::move(config)), /*owns_loop=*/true));
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("cannot start the event loop of the client: %s", error.what()));
  }
}

Client::~Client() {
  if (owns_loop_) loop_->Stop();
}

Future<absl::StatusOr<FileInfo>> Client::GetFileInfo(FileReference file, FileInfoOptions options) {
  return loop_->StartOperation(loop_->GetCore().GetFileInfo(std::move(file), options));
}

Future<absl::StatusOr<ListPage>> Client::ListDirectory(FileReference directory,
                                                       ListOptions options) {
  return loop_->StartOperation(
      loop_->GetCore().ListDirectory(std::move(directory), std::move(options)));
}

Future<absl::StatusOr<FileInfo>> Client::CreateDirectory(std::string path,
                                                         CreateDirectoryOptions options) {
  return loop_->StartOperation(
      loop_->GetCore().CreateDirectory(std::move(path), std::move(options)));
}

Future<absl::StatusOr<FileInfo>> Client::OpenOrCreateFile(std::string path) {
  return loop_->StartOperation(loop_->GetCore().OpenOrCreateFile(std::move(path)));
}

Future<absl::Status> Client::Rename(std::string source, std::string destination,
                                    RenameOptions options) {
  return loop_->StartOperation(
      loop_->GetCore().Rename(std::move(source), std::move(destination), options));
}

Future<absl::Status> Client::Remove(std::string path, RemoveOptions options) {
  return loop_->StartOperation(loop_->GetCore().Remove(std::move(path), options));
}

Future<absl::StatusOr<FileInfo>> Client::UpdateFile(FileReference file, FileUpdate update) {
  return loop_->StartOperation(loop_->GetCore().UpdateFile(std::move(file), std::move(update)));
}

Future<absl::StatusOr<FileInfo>> Client::Truncate(FileReference file, uint64_t size,
                                                  TruncateOptions options) {
  return loop_->StartOperation(
      loop_->GetCore().Truncate(std::move(file), size, std::move(options)));
}

Future<absl::StatusOr<FileInfo>> Client::CreateSnapshot(std::string source, std::string destination,
                                                        SnapshotOptions options) {
  return loop_->StartOperation(
      loop_->GetCore().CreateSnapshot(std::move(source), std::move(destination), options));
}

Future<absl::Status> Client::SetStorageClass(std::string path, std::optional<StorageRule> rule) {
  return loop_->StartOperation(loop_->GetCore().SetStorageClass(std::move(path), rule));
}

Future<absl::StatusOr<StorageInfo>> Client::GetStorageClass(std::string path,
                                                            StorageInfoOptions options) {
  return loop_->StartOperation(loop_->GetCore().GetStorageClass(std::move(path), options));
}

Future<absl::StatusOr<FileInfo>> Client::Concatenate(std::vector<ConcatenationSource> sources,
                                                     PublishOptions target,
                                                     std::vector<uint64_t> discarded_file_ids) {
  return loop_->StartOperation(loop_->GetCore().Concatenate(std::move(sources), std::move(target),
                                                            std::move(discarded_file_ids)));
}

Future<absl::StatusOr<Capacity>> Client::GetCapacity(std::optional<FileReference> file) {
  return loop_->StartOperation(loop_->GetCore().GetCapacity(std::move(file)));
}

Future<absl::StatusOr<TrashPage>> Client::ListTrash(std::string path, std::string page_token) {
  return loop_->StartOperation(loop_->GetCore().ListTrash(std::move(path), std::move(page_token)));
}

Future<absl::StatusOr<FileInfo>> Client::Undelete(std::string path, UndeleteOptions options) {
  return loop_->StartOperation(loop_->GetCore().Undelete(std::move(path), std::move(options)));
}

Future<absl::StatusOr<UndeleteTreeResult>> Client::UndeleteTree(std::string path,
                                                                UndeleteTreeOptions options) {
  return loop_->StartOperation(
      rackfs::UndeleteTree(loop_->GetCore(), std::move(path), std::move(options)));
}

Future<absl::StatusOr<uint64_t>> Client::PurgeTrash(std::string path) {
  return loop_->StartOperation(loop_->GetCore().PurgeTrash(std::move(path)));
}

Future<absl::StatusOr<Buffer>> Client::ReadFile(FileReference file, FileRange range) {
  return loop_->StartOperation(loop_->GetCore().ReadFile(std::move(file), range));
}

Future<absl::StatusOr<FileReader>> Client::OpenReader(FileReference file) {
  return loop_->OpenHandle<FileReader>(loop_->GetCore().OpenReader(std::move(file)));
}

Future<absl::StatusOr<ReadStream>> Client::OpenReadStream(FileReference file, FileRange range) {
  return loop_->OpenHandle<ReadStream>(
      loop_->GetCore().OpenRefusableStream(std::move(file), range));
}

Future<absl::StatusOr<std::shared_ptr<ReadDelegation>>> Client::AcquireDelegation(
    uint64_t file_id, std::function<void()> on_recall) {
  return loop_->StartOperation(loop_->GetCore().AcquireDelegation(file_id, std::move(on_recall)));
}

Future<absl::StatusOr<DirectoryChanges>> Client::ListDirectoryChanges(uint64_t directory_id,
                                                                      uint64_t after_version) {
  return loop_->StartOperation(loop_->GetCore().ListDirectoryChanges(directory_id, after_version));
}

Future<absl::StatusOr<ListPage>> Client::ListPathEntries(uint64_t file_id) {
  return loop_->StartOperation(loop_->GetCore().ListPathEntries(file_id));
}

Future<absl::StatusOr<LockResult>> Client::SetLock(FileReference file, FileLock lock,
                                                   LockOptions options) {
  return loop_->StartOperation(loop_->GetCore().SetLock(std::move(file), lock, options));
}

FileWriter Client::CreateFile(PublishOptions target) {
  return loop_->CreateHandle<FileWriter>(loop_->GetCore().CreateFile(std::move(target)));
}

Future<absl::StatusOr<FileInfo>> Client::WriteFile(PublishOptions target, Buffer data) {
  return loop_->StartOperation(loop_->GetCore().WriteFile(std::move(target), std::move(data)));
}

Future<absl::StatusOr<FileWriter>> Client::OpenAppender(FileReference file) {
  return loop_->OpenHandle<FileWriter>(loop_->GetCore().OpenAppender(std::move(file)));
}

FileWriter Client::OpenWriterAt(FileReference file, uint64_t offset, WriteAtOptions options) {
  return loop_->CreateHandle<FileWriter>(
      loop_->GetCore().OpenWriterAt(std::move(file), offset, options));
}

Future<absl::StatusOr<uint64_t>> Client::AppendRecord(FileReference file, Buffer record) {
  return loop_->StartOperation(loop_->GetCore().AppendRecord(std::move(file), std::move(record)));
}

Future<absl::StatusOr<FileInfo>> Client::WriteAt(FileReference file, uint64_t offset, Buffer data) {
  return loop_->StartOperation(loop_->GetCore().WriteAt(std::move(file), offset, std::move(data)));
}

Future<absl::StatusOr<FileInfo>> Client::CreateStagingFile(StagingOptions options) {
  return loop_->StartOperation(loop_->GetCore().CreateStagingFile(std::move(options)));
}

Future<absl::StatusOr<ListPage>> Client::ListStagingFiles(ListOptions options) {
  return loop_->StartOperation(loop_->GetCore().ListStagingFiles(std::move(options)));
}

Future<absl::StatusOr<UploadPage>> Client::ListUploads(uint64_t start_after) {
  return loop_->StartOperation(loop_->GetCore().ListUploads(start_after));
}

Future<absl::StatusOr<FileInfo>> Client::ConcatenateIntoStagingFile(
    std::vector<ConcatenationSource> sources, uint64_t file_id,
    std::vector<uint64_t> discarded_file_ids) {
  return loop_->StartOperation(loop_->GetCore().ConcatenateIntoStagingFile(
      std::move(sources), file_id, std::move(discarded_file_ids)));
}

Future<absl::StatusOr<FileInfo>> Client::PublishStagingFile(uint64_t file_id,
                                                            uint64_t expected_size,
                                                            PublishOptions target) {
  return loop_->StartOperation(
      loop_->GetCore().PublishStagingFile(file_id, expected_size, std::move(target)));
}

Future<absl::Status> Client::DiscardStagingFiles(std::vector<uint64_t> file_ids,
                                                 uint64_t required_file_id) {
  return loop_->StartOperation(
      loop_->GetCore().DiscardStagingFiles(std::move(file_ids), required_file_id));
}

Future<absl::StatusOr<FileChecksum>> Client::ComputeChecksum(FileReference file, FileRange range) {
  return loop_->StartOperation(loop_->GetCore().ComputeChecksum(std::move(file), range));
}

Future<absl::StatusOr<FileLayout>> Client::LocateFile(FileReference file, FileRange range) {
  return loop_->StartOperation(loop_->GetCore().LocateFile(std::move(file), range));
}

Future<absl::StatusOr<FileCheck>> Client::CheckFile(FileReference file, CheckOptions options) {
  return loop_->StartOperation(loop_->GetCore().CheckFile(std::move(file), options));
}

Future<absl::StatusOr<AccessKey>> Client::CreateTeam(std::string name) {
  return loop_->StartOperation(loop_->GetCore().CreateTeam(std::move(name)));
}

Future<absl::Status> Client::RemoveTeam(std::string name) {
  return loop_->StartOperation(loop_->GetCore().RemoveTeam(std::move(name)));
}

Future<absl::StatusOr<std::vector<TeamInfo>>> Client::ListTeams(std::string team) {
  return loop_->StartOperation(loop_->GetCore().ListTeams(std::move(team)));
}

Future<absl::Status> Client::SetQuota(std::string team, QuotaUpdate quota) {
  return loop_->StartOperation(loop_->GetCore().SetQuota(std::move(team), quota));
}

Future<absl::Status> Client::SetGrant(std::string team, std::string grantee, AccessLevel level) {
  return loop_->StartOperation(
      loop_->GetCore().SetGrant(std::move(team), std::move(grantee), level));
}

Future<absl::StatusOr<AccessKey>> Client::CreateAccessKey(std::string team) {
  return loop_->StartOperation(loop_->GetCore().CreateAccessKey(std::move(team)));
}

Future<absl::StatusOr<AccessKey>> Client::CreateKeyWithOptions(std::string team,
                                                               KeyOptions options) {
  return loop_->StartOperation(
      loop_->GetCore().CreateKeyWithOptions(std::move(team), std::move(options)));
}

Future<absl::StatusOr<AccessKey>> Client::CreateReadOnlyKey(std::string team) {
  return loop_->StartOperation(loop_->GetCore().CreateReadOnlyKey(std::move(team)));
}

Future<absl::Status> Client::RevokeAccessKey(std::string team, uint64_t key_id) {
  return loop_->StartOperation(loop_->GetCore().RevokeAccessKey(std::move(team), key_id));
}

Future<absl::StatusOr<AccessKey>> Client::GetAccessKey(std::string access_key) {
  return loop_->StartOperation(loop_->GetCore().GetAccessKey(std::move(access_key)));
}

Future<absl::StatusOr<proto::ClusterStatus>> GetClusterStatus(
    Client& client, proto::GetClusterStatusRequest request) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().GetClusterStatus(std::move(request)));
}

Future<absl::StatusOr<proto::MovedFiles>> ListMovedFiles(Client& client,
                                                         proto::ListMovedFiles listing) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().ListMovedFiles(std::move(listing)));
}

Future<absl::StatusOr<proto::QueryResponse>> QueryDirectory(Client& client,
                                                            proto::ListDirectory listing) {
  proto::QueryRequest request;
  *request.mutable_list_directory() = std::move(listing);
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().SendQuery(std::move(request)));
}

Future<absl::Status> FillFileCheck(Client& client, FileReference file, CheckOptions options,
                                   FileCheck& check, StripeChecks& stripe_checks) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(
      loop.GetCore().FillFileCheck(std::move(file), options, check, &stripe_checks));
}

std::vector<std::string> GetMasterAddresses(Client& client) {
  return ClientLoop::FromClient(client).GetCore().GetMasterAddresses();
}

absl::Status DisableEarlyRefusals(Client& client) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().DisableEarlyRefusals()).Get();
}

uint64_t GetRollbackCount(Client& client) {
  return ClientLoop::FromClient(client).GetCore().GetRollbackCount();
}

Future<absl::StatusOr<proto::DrainResponse>> DrainTarget(Client& client,
                                                         proto::DrainRequest request) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().DrainTarget(std::move(request)));
}

Future<absl::StatusOr<proto::AdministrationResponse>> AdministerCluster(
    Client& client, proto::AdministrationRequest request) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().AdministerCluster(std::move(request)));
}

const FileInfo& FileReader::GetFileInfo() const { return reader_->GetFileInfo(); }

Future<absl::StatusOr<Buffer>> FileReader::Read(uint64_t offset, uint64_t length,
                                                std::optional<ContentState> current_state) const {
  return loop_->StartOperation(reader_->Read(offset, length, current_state), reader_);
}

const FileInfo& ReadStream::GetFileInfo() const { return reader_->GetFileInfo(); }

Future<absl::StatusOr<Buffer>> ReadStream::ReadNext() const {
  return loop_->StartOperation(reader_->ReadNext(), reader_);
}

Future<absl::Status> FileWriter::Write(Buffer data) const {
  return loop_->StartOperation(writer_->Write(std::move(data)), writer_);
}

Future<absl::StatusOr<FileInfo>> FileWriter::Flush() const {
  return loop_->StartOperation(writer_->Flush(), writer_);
}

Future<absl::StatusOr<FileInfo>> FileWriter::Close(Attributes attributes) const {
  return loop_->StartOperation(writer_->Close(std::move(attributes)), writer_);
}

Future<absl::StatusOr<FileInfo>> FileWriter::PublishFile(PublishOptions target) const {
  return loop_->StartOperation(writer_->PublishFile(std::move(target)), writer_);
}

}  // namespace rackfs
