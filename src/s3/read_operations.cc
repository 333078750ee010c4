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

absl::StatusOr<ReadStream> OpenStream(Context& context, FileReference file, FileRange range) {
  absl::StatusOr<ReadStream> stream = context.client.OpenReadStream(std::move(file), range).Get();
  if (stream.ok()) return stream;
  return TranslateLookupError(context.client, context.request.object, stream.status());
}

// An error before the first block gets an error response, and a later one closes the connection.
absl::Status SendStream(Context& context, const ResponsePlan& plan, const ReadStream& stream) {
  RETURN_IF_ERROR(context.ReserveMemory(GetDownloadDemand(plan.range.length)));
  uint64_t remaining_bytes = plan.range.length;
  while (remaining_bytes > 0) {
    ASSIGN_OR_RETURN(const Buffer block, stream.ReadNext().Get());
    if (block.empty() || block.size() > remaining_bytes) {
      return absl::InternalError("the length of the read stream differs from the requested one");
    }
    RETURN_IF_ERROR(context.exchange.HasStartedResponse()
                        ? context.exchange.WriteBody(block.GetView())
                        : context.exchange.StartResponse(plan.status_code, plan.headers,
                                                         plan.range.length, block.GetView()));
    remaining_bytes -= block.size();
  }
  return absl::OkStatus();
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
  ASSIGN_OR_RETURN(ReadStream stream, OpenStream(context, request.object.GetPath(), opened_range));
  const FileInfo file = stream.GetFileInfo();
  ASSIGN_OR_RETURN(const ResponsePlan plan, PlanResponse(request, file));
  if (plan.range.length == 0) return context.exchange.SendResponse(plan.status_code, plan.headers);

  if (plan.range.offset != opened_range.offset || plan.range.length > opened_range.length) {
    ASSIGN_OR_RETURN(stream, OpenStream(context, FileReference::FromId(file.file_id), plan.range));
    if (stream.GetFileInfo().rewrite_version != file.rewrite_version) {
      return MakeError("SlowDown", "the object changed while it was being opened");
    }
  }
  return SendStream(context, plan, stream);
}

absl::Status HeadObject(Context& context) {
  ASSIGN_OR_RETURN(const FileInfo file, FindObject(context.client, context.request.object));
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
