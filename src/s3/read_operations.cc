#include <future>

#include <absl/strings/match.h>

#include "http/encoding.h"
#include "s3/conditions.h"
#include "s3/errors.h"
#include "s3/object_store.h"
#include "s3/operations.h"
#include "s3/xml.h"

namespace rackfs::s3 {
namespace {

constexpr std::string_view kOverridePrefix = "response-";
// A longer range is opened again, unless the primary client has opened it.
constexpr uint64_t kMaxSmallRangeBytes = 4 * kMiB;

struct ResponsePlan {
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

absl::StatusOr<ResponsePlan> PlanResponse(const Request& request, const FileInfo& file) {
  const ConditionResult condition = EvaluateConditions(request, "", file);
  if (condition == ConditionResult::kFailed) return MakePreconditionError();
  ContentDigest digest = GetDigest(file);
  const std::string date = http::FormatDate(absl::FromUnixNanos(file.modification_time_unix_ns));
  ResponsePlan plan{.headers = DecodeHeaders(file.attributes), .range = {0, file.size}};

  ASSIGN_OR_RETURN(const std::optional<ByteRange> range, FindRequestedRange(request));
  const std::string validator = request.FindHeader("if-range").value_or(date);
  if (condition == ConditionResult::kNotModified) {
    plan.status_code = 304;
    plan.range.length = 0;
  } else if (range && (validator == date || validator == digest.GetQuotedEtag())) {
    plan.status_code = 206;
    ASSIGN_OR_RETURN(plan.range, range->ResolveRange(file.size));
    plan.headers["Content-Range"] = absl::StrFormat(
        "bytes %d-%d/%d", plan.range.offset, plan.range.offset + plan.range.length - 1, file.size);
  }

  if (plan.status_code != 200 || request.GetHeader("x-amz-checksum-mode") != "ENABLED") {
    digest.checksum.reset();
  }
  plan.headers.merge(FormatDigestHeaders(digest));
  plan.headers["Last-Modified"] = date;
  plan.headers["Accept-Ranges"] = "bytes";
  for (const auto& [name, value] : request.parameters) {
    if (name.starts_with(kOverridePrefix))
      plan.headers[name.substr(kOverridePrefix.size())] = value;
  }
  return plan;
}

struct OpenedStream {
  ReadStream stream;
  absl::StatusOr<Buffer> first_block;
  bool uses_primary_client = false;
};

// Wakes this thread once for both steps, which is all that a small object needs.
absl::StatusOr<OpenedStream> OpenStream(Context& context, Client& client, FileReference file,
                                        FileRange range) {
  std::promise<absl::StatusOr<OpenedStream>> promise;
  std::future<absl::StatusOr<OpenedStream>> future = promise.get_future();
  auto read_first_block = [promise =
                               std::move(promise)](absl::StatusOr<ReadStream> stream) mutable {
    if (!stream.ok()) return promise.set_value(stream.status());
    stream->ReadNext().OnReady(
        [promise = std::move(promise), stream = *stream](absl::StatusOr<Buffer> block) mutable {
          promise.set_value(OpenedStream{std::move(stream), std::move(block)});
        });
  };
  client.OpenReadStream(std::move(file), range).OnReady(std::move(read_first_block));
  absl::StatusOr<OpenedStream> result = future.get();
  if (!result.ok()) return TranslateLookupError(client, context.request.object, result.status());
  result->uses_primary_client = &client == &context.client;
  return result;
}

// An error before the first block gets an error response, and a later one closes the connection.
absl::Status SendStream(Context& context, const ResponsePlan& plan, OpenedStream opened) {
  RETURN_IF_ERROR(context.ReserveMemory(opened.uses_primary_client
                                            ? GetDownloadDemand(plan.range.length)
                                            : MemoryDemand{.gateway_bytes = plan.range.length}));
  ASSIGN_OR_RETURN(Buffer block, std::move(opened.first_block));
  uint64_t remaining_bytes = plan.range.length;
  for (;;) {
    if (block.empty() || block.size() > remaining_bytes) {
      return absl::InternalError("the length of the read stream differs from the requested one");
    }
    remaining_bytes -= block.size();
    std::optional<Future<absl::StatusOr<Buffer>>> next_block;
    if (remaining_bytes > 0) next_block = opened.stream.ReadNext();
    RETURN_IF_ERROR(context.exchange.HasStartedResponse()
                        ? context.exchange.WriteBody(block.GetView())
                        : context.exchange.StartResponse(plan.status_code, plan.headers,
                                                         plan.range.length, block.GetView()));
    if (!next_block) return absl::OkStatus();
    ASSIGN_OR_RETURN(block, next_block->Get());
  }
}

}  // namespace

absl::Status GetObject(Context& context) {
  const Request& request = context.request;
  if (request.object.IsDirectory()) return HeadObject(context);
  // Opening the stream also looks up the file, and most ranges do not depend on the result.
  ASSIGN_OR_RETURN(const std::optional<ByteRange> requested_range, FindRequestedRange(request));
  FileRange opened_range;
  if (requested_range) {
    opened_range = requested_range->ResolveRange(kMaxFileBytes).value_or(FileRange{0, 0});
  }
  ASSIGN_OR_RETURN(OpenedStream opened, OpenStream(context, *context.clients.BorrowClient(),
                                                   request.object.GetPath(), opened_range));
  const FileInfo file = opened.stream.GetFileInfo();
  ASSIGN_OR_RETURN(const ResponsePlan plan, PlanResponse(request, file));
  if (plan.range.length == 0) return context.exchange.SendResponse(plan.status_code, plan.headers);

  if (plan.range.offset != opened_range.offset || plan.range.length > opened_range.length ||
      (!opened.uses_primary_client && plan.range.length > kMaxSmallRangeBytes)) {
    ASSIGN_OR_RETURN(opened, OpenStream(context, context.client,
                                        FileReference::FromId(file.file_id), plan.range));
    if (opened.stream.GetFileInfo().rewrite_version != file.rewrite_version) {
      return MakeError("SlowDown", "the object changed while it was being opened");
    }
  }
  return SendStream(context, plan, std::move(opened));
}

absl::Status HeadObject(Context& context) {
  ASSIGN_OR_RETURN(const FileInfo file,
                   FindObject(*context.clients.BorrowClient(), context.request.object));
  ASSIGN_OR_RETURN(const ResponsePlan plan, PlanResponse(context.request, file));
  return context.exchange.StartResponse(plan.status_code, plan.headers, plan.range.length, {});
}

// No object has tags. The AWS CLI asks for them before a multipart copy.
absl::Status GetObjectTagging(Context& context) {
  RETURN_IF_ERROR(FindObject(context.client, context.request.object).status());
  XmlResponse response("Tagging");
  response.AddElement("TagSet");
  return response.SendTo(context.exchange);
}

}  // namespace rackfs::s3
