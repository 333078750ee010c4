#pragma once

#include <fuse_lowlevel.h>

#include <condition_variable>
#include <utility>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "rackfs/future.h"

namespace rackfs {

// Replies with the errno of `error`, and counts it.
void ReplyWithError(fuse_req_t request, const absl::Status& error);

// Records a request that has failed with EIO or ENOLCK, as one does after the timeout.
void RecordFailure();
TimePoint GetLastFailureTime();

// For the result of an operation on the file id of a node. If that file no longer exists, its name
// can have another one, which the kernel looks up after ESTALE.
absl::Status MarkStaleNode(const absl::Status& status);

// The requests that are answered from a callback of the client.
//
// Thread ownership: thread-safe. Lifetime: call WaitUntilEmpty() before the FUSE session ends.
class PendingReplies {
 public:
  // Runs `callback`, which must not block, with the result of `future`.
  template <typename Result, typename Callback>
  void AddCallback(Future<Result> future, Callback callback) {
    ChangeCount(1);
    future.OnReady([this, callback = std::move(callback)](Result result) mutable {
      callback(std::move(result));
      ChangeCount(-1);
    });
  }

  // Passes the value of `future` to `send_reply`, or replies to `request` with its error.
  template <typename Value, typename Callback>
  void AddReply(fuse_req_t request, Future<absl::StatusOr<Value>> future, Callback send_reply,
                bool is_node_operation = false) {
    AddCallback(std::move(future), [request, is_node_operation, send_reply = std::move(send_reply)](
                                       absl::StatusOr<Value> value) mutable {
      if (value.ok()) {
        send_reply(*std::move(value));
      } else {
        ReplyWithError(request, is_node_operation ? MarkStaleNode(value.status()) : value.status());
      }
    });
  }

  // Like AddReply(), with MarkStaleNode().
  template <typename Value, typename Callback>
  void AddNodeReply(fuse_req_t request, Future<absl::StatusOr<Value>> future, Callback send_reply) {
    AddReply(request, std::move(future), std::move(send_reply), /*is_node_operation=*/true);
  }

  // Further requests must wait while this is false, which bounds the backlog of the client.
  bool HasCapacity();
  void WaitUntilEmpty();

 private:
  static constexpr int kMaxPendingCount = 64;

  void ChangeCount(int difference);

  Mutex mutex_;
  std::condition_variable completion_;
  int pending_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace rackfs
