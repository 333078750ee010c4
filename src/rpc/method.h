#pragma once

#include <cstdint>

#include <google/protobuf/empty.pb.h>

#include "rackfs/buffer.h"

namespace rackfs {

enum class MethodAccess {
  // Any authenticated party may call the method, subject to admission control.
  kClient,
  // Like kClient, but a small request is exempt from admission control, so that a refused client
  // can call it. A handler that suspends must bound its pending calls.
  kClientExempt,
  // Only holders of the cluster key may call the method. It is exempt from admission control,
  // and both sides apply Stream::MarkAsAssured() to its connection.
  kServer,
  // Like kServer, but its bytes do not use the bandwidth that a network reserves for repair. It
  // needs a lane of its own.
  kServerUnassured,
};

// Declares an RPC method with Protobuf request and response types. `id` is part of the wire format:
// Paxos uses 100-199, masters 200-299 and chunkservers 300-399.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  uint16_t id;
  const char* name;
  MethodAccess access;
};

// No server has this method, so its RPC layer answers Unimplemented without admission control.
inline constexpr Method<google::protobuf::Empty, google::protobuf::Empty> kPingMethod{
    0, "Ping", MethodAccess::kClient};

// A Protobuf header and the bulk data that travels beside it. The frame checksum covers the header;
// a method that sends a payload must carry the payload's checksums in the header.
template <typename Header>
struct Message {
  Header header;
  // A received payload of at least Buffer::kAlignment bytes is aligned for direct I/O.
  Buffer payload;
};

}  // namespace rackfs
