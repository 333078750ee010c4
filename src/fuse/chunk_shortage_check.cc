#include "fuse/chunk_shortage_check.h"

#include <utility>

#include "client/client_loop.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr Duration kQueryInterval = 5s;
// The shortage ends as soon as the mounts give up their chunks, and would then return.
constexpr Duration kShortageDuration = 10min;

Task<absl::StatusOr<bool>> FetchShortage(ClientCore& core) {
  proto::QueryRequest request;
  request.mutable_get_capacity();
  CO_ASSIGN_OR_RETURN(const auto response, co_await core.SendQuery(std::move(request)));
  co_return response.has_chunk_shortage();
}

}  // namespace

bool ChunkShortageCheck::HasShortage() {
  const TimePoint now = TimePoint::clock::now();
  if (query_ && query_->WaitFor(Duration::zero()) &&
      std::exchange(query_, std::nullopt)->Get().value_or(false)) {
    shortage_end_time_ = now + kShortageDuration;
  }
  if (!query_ && now >= next_query_time_) {
    next_query_time_ = now + kQueryInterval;
    ClientLoop& loop = ClientLoop::FromClient(client_);
    query_ = loop.StartOperation(FetchShortage(loop.GetCore()));
  }
  return now < shortage_end_time_;
}

}  // namespace rackfs
