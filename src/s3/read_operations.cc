#include <numeric>

#include <absl/strings/match.h>

#include "http/encoding.h"
#include "s3/conditions.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/part_layout.h"
#include "s3/publication.h"

namespace rackfs::s3 {
namespace {

constexpr std::string_view kOverridePrefix = "response-";
// A longer range is opened again, unless the primary client has opened it.
constexpr uint64_t kMaxSmallRangeBytes = 4 * kMiB;
// A longer range is sent from the thread of the connection.
constexpr uint64_t kMaxBufferedRangeBytes = 64 * kKiB;
constexpr int kMaxOpenAttempts = 16;

struct ResponsePlan {
  void SelectRange(FileRange selected_range, uint64_t file_size) {
    range = selected_range;
    // Content-Range cannot describe an empty part.
    if (range.length == 0) return;
    status_code = 206;
    headers["Content-Range"] =
        absl::StrFormat("bytes %d-%d/%d", range.offset, range.offset + range.length - 1, file_size);
  }

  int status_code = 200;
  http::Fields headers;
  FileRange range;
};

// A malformed range is ignored, as HTTP requires.
absl::StatusOr<std::optional<ByteRange>> FindRequestedRange(const Request& request) {
  const std::string text = request.GetHeader("range");
  if (absl::StrContains(text, ',')) return MakeNotImplementedError("a request for several ranges");
  return ParseByteRange(text);
}

absl::Status SelectPart(const Request& request, const FileInfo& file, ResponsePlan& plan) {
  if (request.headers.contains("range")) {
    return MakeError("InvalidRequest", "a request cannot have both Range and partNumber");
  }
  ASSIGN_OR_RETURN(const uint64_t number, request.GetPartNumber());
  std::vector<uint64_t> sizes = GetPartSizes(file);
  if (sizes.empty()) {
    sizes.push_back(file.size);
  } else {
    plan.headers["x-amz-mp-parts-count"] = std::to_string(sizes.size());
  }
  if (number > sizes.size()) {
    return MakeError("InvalidPartNumber",
                     absl::StrFormat("partNumber: expected 1 to %d, got %d", sizes.size(), number));
  }
  const auto part = sizes.begin() + (number - 1);
  plan.SelectRange({std::reduce(sizes.begin(), part), *part}, file.size);
  return absl::OkStatus();
}

absl::StatusOr<ResponsePlan> PlanResponse(const Request& request, const FileInfo& file) {
  const ConditionResult condition = EvaluateConditions(request, "", file);
  if (condition == ConditionResult::kFailed) return MakePreconditionError();
  ContentDigest digest = GetDigest(file);
  const std::string date = http::FormatDate(absl::FromUnixNanos(GetLastModifiedUnixNs(file)));
  ResponsePlan plan{.headers = DecodeHeaders(SelectCurrentHeaders(file)), .range = {0, file.size}};

  ASSIGN_OR_RETURN(const std::optional<ByteRange> range, FindRequestedRange(request));
  const std::string validator = request.FindHeader("if-range").value_or(date);
  if (condition == ConditionResult::kNotModified) {
    plan.status_code = 304;
    plan.range.length = 0;
  } else if (request.parameters.contains("partNumber")) {
    RETURN_IF_ERROR(SelectPart(request, file, plan));
  } else if (range && (validator == date || validator == digest.GetQuotedEtag())) {
    ASSIGN_OR_RETURN(const FileRange resolved_range, range->ResolveRange(file.size));
    plan.SelectRange(resolved_range, file.size);
  }

  if (plan.status_code != 200 || plan.range.length != file.size ||
      request.GetHeader("x-amz-checksum-mode") != "ENABLED") {
    digest.checksum.reset();
  }
  plan.headers.merge(FormatDigestHeaders(digest));
  plan.headers["Last-Modified"] = date;
  plan.headers["Accept-Ranges"] = "bytes";
  if (file.storage_class != StorageClass::kStandard) {
    plan.headers["x-amz-storage-class"] = GetStorageClassName(file.storage_class);
  }
  for (const auto& [name, value] : request.parameters) {
    if (name.starts_with(kOverridePrefix))
      plan.headers[name.substr(kOverridePrefix.size())] = value;
  }
  return plan;
}

Task<absl::StatusOr<ReadStream>> OpenStream(Context& context, Client& client, FileRange range) {
  const ObjectName& object = context.request.object;
  absl::StatusOr<ReadStream> stream =
      co_await context.executor.WaitForResult(client.OpenReadStream(object.GetPath(), range));
  if (stream.ok()) co_return stream;
  co_await context.executor.AllowBlocking();
  co_return TranslateLookupError(client, object, stream.status());
}

// An error before the first block gets an error response, and a later one closes the connection.
Task<absl::Status> SendStream(Context& context, const ResponsePlan& plan, ReadStream stream) {
  std::optional<Future<absl::StatusOr<Buffer>>> next_block = stream.ReadNext();
  for (uint64_t remaining_bytes = plan.range.length; next_block;) {
    Future<absl::StatusOr<Buffer>> future = *std::exchange(next_block, std::nullopt);
    absl::StatusOr<Buffer> result;
    if (plan.range.length <= kMaxBufferedRangeBytes) {
      result = co_await context.executor.WaitForResult(std::move(future));
    } else {
      co_await context.executor.AllowBlocking();
      result = future.Get();
    }
    CO_ASSIGN_OR_RETURN(const Buffer block, std::move(result));
    if (block.empty() || block.size() > remaining_bytes) {
      co_return absl::InternalError("the length of the read stream differs from the requested one");
    }
    remaining_bytes -= block.size();
    if (remaining_bytes > 0) next_block = stream.ReadNext();
    CO_RETURN_IF_ERROR(context.exchange.HasStartedResponse()
                           ? context.exchange.WriteBody(block.GetView())
                           : context.exchange.StartResponse(plan.status_code, plan.headers,
                                                            plan.range.length, block.GetView()));
  }
  co_return absl::OkStatus();
}

// Returns NotFound or ErrorReason::kFileChanged if the file is purged or written after its lookup.
Task<absl::Status> SendFile(Context& context) {
  const Request& request = context.request;
  // Opening the stream also looks up the file, and most ranges do not depend on the result.
  CO_ASSIGN_OR_RETURN(const std::optional<ByteRange> requested_range, FindRequestedRange(request));
  FileRange opened_range;
  if (request.parameters.contains("partNumber")) {
    opened_range.length = 0;
  } else if (requested_range) {
    opened_range = requested_range->ResolveRange(kMaxFileBytes).value_or(FileRange{0, 0});
  }
  std::shared_ptr<Client> borrowed_client = context.clients.BorrowClient();
  Client* client = borrowed_client.get();
  CO_ASSIGN_OR_RETURN(ReadStream stream, co_await OpenStream(context, *client, opened_range));
  const FileInfo file = stream.GetFileInfo();
  CO_ASSIGN_OR_RETURN(const ResponsePlan plan, PlanResponse(request, file));
  const uint64_t length = plan.range.length;
  if (length == 0) co_return context.exchange.SendResponse(plan.status_code, plan.headers);
  if (length > kMaxBufferedRangeBytes) borrowed_client.reset();

  if (plan.range.offset != opened_range.offset || length > opened_range.length ||
      (client != &context.client && length > kMaxSmallRangeBytes)) {
    client = &context.client;
    CO_ASSIGN_OR_RETURN(stream, co_await context.executor.WaitForResult(client->OpenReadStream(
                                    FileReference::FromId(file.file_id), plan.range)));
    if (stream.GetFileInfo().rewrite_version != file.rewrite_version) {
      co_return WithReason(absl::AbortedError("the file was written"), ErrorReason::kFileChanged);
    }
  }
  CO_RETURN_IF_ERROR(context.ReserveMemory(client == &context.client
                                               ? GetDownloadDemand(length)
                                               : MemoryDemand{.gateway_bytes = length}));
  co_return co_await SendStream(context, plan, std::move(stream));
}

}  // namespace

Task<absl::Status> GetObject(Context& context) {
  if (context.request.object.IsDirectory()) co_return co_await HeadObject(context);
  for (int attempt = 0; attempt < kMaxOpenAttempts; ++attempt) {
    const absl::Status status = co_await SendFile(context);
    if (context.exchange.HasStartedResponse() ||
        GetReason(TreatMissingAsChanged(status)) != ErrorReason::kFileChanged) {
      co_return status;
    }
    context.reservations.clear();
  }
  co_return MakeError("SlowDown", "the object keeps changing while it is being opened");
}

Task<absl::Status> HeadObject(Context& context) {
  const ObjectName& object = context.request.object;
  const std::shared_ptr<Client> client = context.clients.BorrowClient();
  absl::StatusOr<FileInfo> entry =
      co_await context.executor.WaitForResult(client->GetFileInfo(object.GetPath()));
  if (!entry.ok() || entry->is_directory || object.IsDirectory()) {
    co_await context.executor.AllowBlocking();
  }
  CO_ASSIGN_OR_RETURN(const FileInfo file, ResolveObject(*client, object, std::move(entry)));
  CO_ASSIGN_OR_RETURN(const ResponsePlan plan, PlanResponse(context.request, file));
  co_return context.exchange.StartResponse(plan.status_code, plan.headers, plan.range.length, {});
}

}  // namespace rackfs::s3
