#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/message.h>

#include "common/clock.h"
#include "common/status.h"
#include "rpc/admission_controller.h"
#include "rpc/credentials.h"
#include "rpc/method.h"
#include "runtime/network.h"
#include "runtime/task.h"

// The type erasure between RpcServer::RegisterHandler() and the connections of the server.

namespace rackfs {

// Attributes the retransmissions of a stream to its callers. `stream` must outlive it.
class RetransmissionMeter {
 public:
  explicit RetransmissionMeter(const Stream& stream) : stream_(stream) {}

  // Returns the bytes that the stream has retransmitted since the last call.
  uint64_t TakeBytes() {
    const uint64_t previous_bytes = taken_bytes_;
    // A closed stream reports zero.
    taken_bytes_ = std::max(taken_bytes_, stream_.GetTransportState().retransmitted_bytes);
    return taken_bytes_ - previous_bytes;
  }

 private:
  const Stream& stream_;
  uint64_t taken_bytes_ = 0;
};

struct RequestContext {
  Principal principal;
  // The team to which the request is charged: the principal's, or CallOptions::team_id of a server.
  TeamId team_id = kAdministratorTeamId;
  TimePoint deadline;
  // Unique among the connections of one RpcServer.
  uint64_t connection_id = 0;
  // That of the connection. It outlives the handler.
  RetransmissionMeter* retransmission_meter = nullptr;
  // A pool that the method has selected holds the memory of the request.
  bool has_own_pool = false;
  // Another server has passed the request on, so `principal` may have no route to this one.
  bool is_relayed = false;
  // The caller is a client of a release before 0.4.0. False for a relayed request, which the
  // relaying server has checked.
  bool lacks_feature_level = false;
};

// The request and response headers of one call, and the handler that maps one to the other.
class Invocation {
 public:
  virtual ~Invocation() = default;

  virtual google::protobuf::Message& GetRequest() = 0;
  virtual const google::protobuf::MessageLite& GetResponse() const = 0;
  virtual uint64_t EstimateReplyBytes() const = 0;
  // Requires MethodHandler::HasPoolSelector().
  virtual std::optional<AdmissionPool> SelectPool() const = 0;

  // Consumes the request, sets the response and returns the payload of the reply.
  virtual Task<absl::StatusOr<Buffer>> RunHandler(RequestContext context, Buffer payload) = 0;
};

class MethodHandler {
 public:
  virtual ~MethodHandler() = default;

  virtual const char* GetName() const = 0;
  virtual MethodAccess GetAccess() const = 0;
  virtual bool HasPoolSelector() const = 0;

  // The handler must outlive the result.
  virtual std::unique_ptr<Invocation> CreateInvocation() const = 0;
};

using MethodTable = absl::flat_hash_map<uint16_t, std::unique_ptr<MethodHandler>>;

template <typename Request, typename Response>
class TypedMethodHandler : public MethodHandler {
 public:
  using Handler =
      std::function<Task<absl::StatusOr<Message<Response>>>(RequestContext, Message<Request>)>;
  using Estimator = std::function<uint64_t(const Request&)>;
  using Selector = std::function<std::optional<AdmissionPool>(const Request&)>;

  TypedMethodHandler(Method<Request, Response> method, Handler handler, Estimator estimator,
                     Selector selector)
      : method_(method),
        handler_(std::move(handler)),
        estimator_(std::move(estimator)),
        selector_(std::move(selector)) {}

  const char* GetName() const override { return method_.name; }
  MethodAccess GetAccess() const override { return method_.access; }
  bool HasPoolSelector() const override { return selector_ != nullptr; }
  std::unique_ptr<Invocation> CreateInvocation() const override {
    return std::make_unique<TypedInvocation>(*this);
  }

 private:
  class TypedInvocation : public Invocation {
   public:
    explicit TypedInvocation(const TypedMethodHandler& owner) : owner_(owner) {}

    google::protobuf::Message& GetRequest() override { return request_; }
    const google::protobuf::MessageLite& GetResponse() const override { return response_; }
    uint64_t EstimateReplyBytes() const override {
      return owner_.estimator_ ? owner_.estimator_(request_) : 0;
    }
    std::optional<AdmissionPool> SelectPool() const override { return owner_.selector_(request_); }

    Task<absl::StatusOr<Buffer>> RunHandler(RequestContext context, Buffer payload) override {
      CO_ASSIGN_OR_RETURN(
          Message<Response> reply,
          co_await owner_.handler_(context, {std::move(request_), std::move(payload)}));
      response_ = std::move(reply.header);
      co_return std::move(reply.payload);
    }

   private:
    const TypedMethodHandler& owner_;
    Request request_;
    Response response_;
  };

  Method<Request, Response> method_;
  Handler handler_;
  Estimator estimator_;
  Selector selector_;
};

}  // namespace rackfs
