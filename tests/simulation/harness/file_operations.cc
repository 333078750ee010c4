#include "simulation/harness/file_operations.h"

#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

using enum OperationKind;

absl::StatusOr<Observation> ObserveSize(const absl::StatusOr<FileInfo>& file) {
  RETURN_IF_ERROR(file.status());
  return Observation{file->size};
}

absl::StatusOr<Observation> ObserveNumber(const absl::StatusOr<uint64_t>& number) {
  RETURN_IF_ERROR(number.status());
  return Observation{*number};
}

absl::StatusOr<Observation> ObserveSuccess(const absl::Status& status) {
  RETURN_IF_ERROR(status);
  return Observation{};
}

// Writes `data` in three parts, with a flush after the first, and closes `writer`.
Task<absl::StatusOr<FileInfo>> WriteInParts(std::shared_ptr<StreamWriter> writer, Buffer data) {
  const size_t half = data.size() / 2;
  CO_RETURN_IF_ERROR(co_await writer->Write(data.Slice(0, half)));
  CO_RETURN_IF_ERROR((co_await writer->Flush()).status());
  CO_RETURN_IF_ERROR(co_await writer->Write(data.Slice(half, half / 2)));
  CO_RETURN_IF_ERROR(co_await writer->Write(data.Slice(half + half / 2)));
  co_return co_await writer->Close({});
}

Task<absl::StatusOr<Observation>> ExecuteMutation(ClientCore& client, FileOperation operation,
                                                  Buffer data) {
  const std::string& path = operation.path;
  const PublishOptions target{.path = path, .overwrite = operation.overwrite};
  switch (operation.kind) {
    case kUpload:
      co_return ObserveSize(co_await client.WriteFile(target, data));
    case kStreamUpload:
      co_return ObserveSize(co_await WriteInParts(client.CreateFile(target), data));
    case kCreateFile:
      co_return ObserveSize(co_await client.OpenOrCreateFile(path));
    case kAppend: {
      CO_ASSIGN_OR_RETURN(auto writer, co_await client.OpenAppender(path));
      co_return ObserveSize(co_await WriteInParts(std::move(writer), data));
    }
    case kAppendRecord:
      co_return ObserveNumber(co_await client.AppendRecord(path, data));
    case kWriteAt:
      co_return ObserveSize(co_await client.WriteAt(path, operation.range.offset, data));
    case kTruncate:
      co_return ObserveSize(co_await client.Truncate(path, operation.range.offset));
    case kConcatenate: {
      std::vector<ConcatenationSource> sources;
      sources.reserve(operation.source_paths.size());
      for (const std::string& source : operation.source_paths) sources.push_back({.file = source});
      co_return ObserveSize(co_await client.Concatenate(sources, target));
    }
    case kSnapshot:
      co_return ObserveSuccess(
          (co_await client.CreateSnapshot(operation.source_paths.front(), path)).status());
    case kRename:
      co_return ObserveSuccess(
          co_await client.Rename(operation.source_paths.front(), path, {operation.overwrite}));
    case kRemove:
      co_return ObserveSuccess(
          co_await client.Remove(path, {.recursive = true, .purge = operation.purge}));
    case kUndelete:
      co_return ObserveSuccess((co_await client.Undelete(path)).status());
    case kPurge:
      co_return ObserveNumber(co_await client.PurgeTrash(path));
    default:
      co_return ObserveSuccess((co_await client.CreateDirectory(path)).status());
  }
}

Task<absl::StatusOr<Observation>> ReadStream(ClientCore& client, FileOperation operation) {
  CO_ASSIGN_OR_RETURN(const auto reader,
                      co_await client.OpenReadStream(operation.path, operation.range));
  Observation observation;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await reader->ReadNext());
    if (bytes.empty()) co_return observation;
    observation.number += bytes.size();
    observation.crc32c = ExtendCrc32c(observation.crc32c, bytes.GetView());
  }
}

Task<absl::StatusOr<Observation>> ListEntries(ClientCore& client, std::string path_prefix) {
  const ListOptions options{.prefix = path_prefix.substr(path_prefix.rfind('/') + 1)};
  CO_ASSIGN_OR_RETURN(const ListPage page,
                      co_await client.ListDirectory(FileModel::kRootDirectory, options));
  Observation observation;
  for (const FileInfo& entry : page.entries) {
    absl::StrAppendFormat(&observation.listing, "%s:%d ", entry.name, entry.size);
  }
  co_return observation;
}

Task<absl::StatusOr<Observation>> ExecuteQuery(ClientCore& client, FileOperation operation) {
  switch (operation.kind) {
    case kRead: {
      CO_ASSIGN_OR_RETURN(const Buffer bytes,
                          co_await client.ReadFile(operation.path, operation.range));
      co_return Observation{bytes.size(), ComputeCrc32c(bytes.GetView())};
    }
    case kStreamRead:
      co_return co_await ReadStream(client, operation);
    case kChecksum: {
      CO_ASSIGN_OR_RETURN(const FileChecksum checksum,
                          co_await client.ComputeChecksum(operation.path, operation.range));
      co_return Observation{checksum.file.size, checksum.crc32c};
    }
    case kGetSize:
      co_return ObserveSize(co_await client.GetFileInfo(operation.path));
    default:
      co_return co_await ListEntries(client, operation.path);
  }
}

}  // namespace

OperationGenerator::OperationGenerator(std::string path_prefix)
    : path_prefix_(std::move(path_prefix)) {
  for (const char* name : {"f0", "f1", "f2", "d0/f0", "d1/f0"})
    file_paths_.push_back(path_prefix_ + name);
  for (const char* name : {"d0", "d1"}) directory_paths_.push_back(path_prefix_ + name);
}

FileOperation OperationGenerator::DrawOperation(SeededRandom& random,
                                                uint64_t max_data_bytes) const {
  FileOperation operation;
  operation.kind = static_cast<OperationKind>(random.GetInRange(0, static_cast<int>(kList)));
  const OperationKind kind = operation.kind;
  const bool is_tree_operation = kind >= kSnapshot && kind <= kPurge && random.DrawBernoulli(0.25);
  const auto& paths =
      is_tree_operation || kind == kCreateDirectory ? directory_paths_ : file_paths_;
  const size_t path_index = random.GetBelow(paths.size());
  operation.path = kind == kList ? path_prefix_ : paths[path_index];

  const auto draw_length = [&] {
    return random.DrawBernoulli(0.3) ? random.GetInRange(1, max_data_bytes)
                                     : random.GetLogUniform(max_data_bytes);
  };
  if (kind <= kWriteAt && kind != kCreateFile)
    operation.data = DataPool::DrawRange(random, draw_length());
  if (kind == kWriteAt || kind == kTruncate) operation.range.offset = draw_length() - 1;
  if (kind >= kRead && random.DrawBernoulli(0.5))
    operation.range = {draw_length() - 1, draw_length()};
  if (kind == kConcatenate)
    operation.source_paths = {random.ChooseElement(paths), random.ChooseElement(paths)};
  if (kind == kSnapshot || kind == kRename) {
    operation.source_paths = {
        paths[(path_index + random.GetInRange(1, paths.size() - 1)) % paths.size()]};
  }
  const bool can_overwrite =
      kind <= kStreamUpload || kind == kConcatenate || (kind == kRename && !is_tree_operation);
  operation.overwrite = can_overwrite && random.DrawBernoulli(0.7);
  operation.purge = kind == kRemove && random.DrawBernoulli(0.3);
  return operation;
}

std::vector<FileOperation> OperationGenerator::GetFinalQueries() const {
  std::vector<FileOperation> queries = {{.kind = kList, .path = path_prefix_}};
  for (const std::string& path : file_paths_) queries.push_back({.kind = kRead, .path = path});
  return queries;
}

Task<absl::StatusOr<Observation>> ExecuteOperation(ClientCore& client, const DataPool& pool,
                                                   FileOperation operation) {
  Buffer data = pool.GetBytes(operation.data);
  return operation.IsMutation() ? ExecuteMutation(client, std::move(operation), std::move(data))
                                : ExecuteQuery(client, std::move(operation));
}

}  // namespace rackfs
