#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "chunkserver/chunkserver.h"
#include "chunkserver/replica/disk_audit.h"
#include "common/crc32c.h"
#include "common/testing.h"
#include "proto/heartbeat.pb.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/signed_message.h"
#include "rpc/rpc_client.h"
#include "runtime/simulated/simulated_world.h"
#include "runtime/synchronization.h"

namespace rackfs {

inline constexpr auto kOk = proto::REPLICA_OUTCOME_OK;
inline constexpr auto kRetry = proto::REPLICA_OUTCOME_RETRY;
inline constexpr auto kDamaged = proto::REPLICA_OUTCOME_DAMAGED;
inline constexpr auto kMissing = proto::REPLICA_OUTCOME_MISSING;

struct TestChunk {
  proto::ChunkSummary GetSummary() const {
    proto::ChunkSummary summary;
    summary.set_chunk_id(id);
    summary.set_length(data.size());
    summary.set_crc32c(ComputeCrc32c(data));
    return summary;
  }
  TestChunk GetPrefix(size_t length) const { return {id, data.substr(0, length)}; }

  ChunkId id = 0;
  std::string data;
};

// A chunkserver and its first disk, or only another disk of that server.
struct TestNode {
  // Returns the path of the only file of `chunk`, or an empty string.
  std::string FindReplicaPath(const TestChunk& chunk) const {
    std::vector<std::string> paths = disk->ListFiles();
    std::erase_if(paths, [&](const std::string& path) {
      return !path.starts_with(absl::StrFormat("replicas/%016x", chunk.id));
    });
    EXPECT_LE(paths.size(), 1);
    return paths.empty() ? "" : paths.front();
  }

  ChunkserverOptions options;
  SimulatedHost* host = nullptr;
  SimulatedDisk* disk = nullptr;
  SimulatedProcess* process = nullptr;
  DiskId disk_id = 0;
};

using Chain = std::vector<const TestNode*>;

// Simulated chunkservers, and one process that acts as their client and their leader.
class ChunkserverFixture {
 public:
  explicit ChunkserverFixture(uint64_t seed = 1) : world_(seed) {
    spdlog::set_level(spdlog::level::off);
    stamp_.set_history_id(77);
    stamp_.set_ballot_round(5);
    stamp_.set_first_log_index(10);
    stamp_.set_applied_log_index(20);
    runtime_.Spawn(AnswerHeartbeats());
  }

  // Returns a node that is not running yet.
  TestNode& DefineNode() {
    const std::string name = absl::StrFormat("server%d", nodes_.size());
    SimulatedHost& host = world_.AddHost(name);
    const ChunkserverOptions options{.name = name,
                                     .rack = "rack0",
                                     .host = name,
                                     .address = name + ":7000",
                                     .cluster_id = "test",
                                     .master_addresses = {"master:7000"},
                                     .disk_directories = {"/data"},
                                     .format_empty_disks = true};
    return nodes_.emplace_back(options, &host, &host.AddDisk("/data"));
  }

  absl::Status StartNode(TestNode& node) {
    node.process = &node.host->StartProcess();
    auto& server = node.process->CreateComponent<Chunkserver>(
        node.process->GetRuntime(), node.process->AddRuntime(), keys_, node.options);
    RETURN_IF_ERROR(world_.RunTask(*node.process, server.Start()));
    node.disk_id = GetRegistration(node).disks(0).disk_id();
    return absl::OkStatus();
  }

  TestNode& AddNode() {
    TestNode& node = DefineNode();
    EXPECT_OK(StartNode(node));
    return node;
  }

  void RestartNode(TestNode& node) {
    node.process->Kill();
    ASSERT_OK(StartNode(node));
  }

  void CyclePower(TestNode& node) {
    node.host->CutPower();
    // The peers of the old process would otherwise find out only during their next call.
    client_process_.GetHost().ResetConnections();
    ASSERT_OK(StartNode(node));
  }

  template <typename T>
  T Await(Task<T> task) {
    return world_.RunTask(client_process_, std::move(task));
  }

  template <typename Request, typename Response>
  Task<absl::StatusOr<Message<Response>>> Call(Method<Request, Response> method,
                                               const TestNode& node, Request request,
                                               Buffer payload = {}) {
    co_return co_await client_.Call(
        method, node.options.address, std::move(request),
        {.deadline = runtime_.GetTime() + timeout_, .payload = std::move(payload)});
  }

  TestChunk MakeChunk(size_t length) {
    return {++last_chunk_id_, world_.GetRandom().GetBytes(length)};
  }

  proto::ChunkGrant MakeGrant(ChunkId chunk_id, const Chain& chain = {}) const {
    proto::ChunkGrant grant;
    grant.set_chunk_id(chunk_id);
    if (!chain.empty()) grant.set_operation(proto::ChunkGrant::OPERATION_WRITE);
    grant.set_format_version(kChunkTokenFormatVersion);
    grant.set_expiry_unix_ms(runtime_.GetUnixTimeMs() + 60'000);
    grant.set_length(chunk_capacity_);
    for (const TestNode* node : chain) *grant.add_replicas() = GetLocation(*node);
    return grant;
  }

  std::string SignGrant(const proto::ChunkGrant& grant) const {
    return keys_.Sign(SignaturePurpose::kChunkToken, grant.SerializeAsString());
  }

  proto::WriteChunkRequest MakeWriteRequest(const Chain& chain, ChunkId chunk_id, uint64_t offset,
                                            std::string_view frame) const {
    proto::WriteChunkRequest request;
    request.set_write_token(SignGrant(MakeGrant(chunk_id, chain)));
    request.set_offset(offset);
    for (const uint32_t crc : ComputeBlockChecksums(offset, frame)) request.add_block_crc32cs(crc);
    return request;
  }

  Task<absl::Status> WriteFrame(Chain chain, const TestChunk& chunk, uint64_t offset,
                                uint64_t length) {
    const Buffer frame = Buffer::CopyFrom(std::string_view(chunk.data).substr(offset, length));
    const auto request = MakeWriteRequest(chain, chunk.id, offset, frame.GetView());
    co_return (co_await Call(kWriteChunkMethod, *chain.front(), request, frame)).status();
  }

  TestChunk WriteChunk(const Chain& chain, TestChunk chunk, size_t frame_bytes = 256 * kKiB) {
    for (size_t offset = 0; offset < chunk.data.size(); offset += frame_bytes) {
      EXPECT_OK(Await(WriteFrame(chain, chunk, offset, frame_bytes)));
    }
    return chunk;
  }

  TestChunk WriteSealedChunk(const Chain& chain, size_t length, size_t frame_bytes = 256 * kKiB) {
    TestChunk chunk = WriteChunk(chain, MakeChunk(length), frame_bytes);
    for (const TestNode* node : chain) EXPECT_EQ(Await(Seal(*node, chunk)), kOk);
    return chunk;
  }

  template <typename Request>
  Request MakeReadRequest(const TestNode& node, ChunkId chunk_id, uint64_t offset,
                          uint64_t length) const {
    Request request;
    request.set_read_token(SignGrant(MakeGrant(chunk_id)));
    request.set_disk_id(node.disk_id);
    request.set_offset(offset);
    request.set_length(length);
    return request;
  }

  // Returns the verified prefix of the range.
  Task<absl::StatusOr<std::string>> Read(const TestNode& node, ChunkId chunk_id, uint64_t offset,
                                         uint64_t length) {
    const auto request = MakeReadRequest<proto::ReadChunkRequest>(node, chunk_id, offset, length);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await Call(kReadChunkMethod, node, request));
    const VerifiedRange range =
        VerifyReadReply(reply.header, reply.payload, chunk_id, offset, length);
    EXPECT_FALSE(range.is_corrupt);
    EXPECT_EQ(range.data.size(), reply.payload.size());
    co_return std::string(range.data.GetView());
  }

  ::testing::AssertionResult HasContent(const TestNode& node, const TestChunk& chunk) {
    for (size_t offset = 0; offset < chunk.data.size(); offset += kMaxFrameBytes) {
      const std::string expected = chunk.data.substr(offset, kMaxFrameBytes);
      const auto actual = Await(Read(node, chunk.id, offset, expected.size()));
      if (actual.ok() && *actual == expected) continue;
      return ::testing::AssertionFailure() << "offset=" << offset << " status=" << actual.status();
    }
    return ::testing::AssertionSuccess();
  }

  template <typename Request>
  Request MakeCommand(const TestNode& node) const {
    Request request;
    *request.mutable_stamp() = stamp_;
    request.set_disk_id(node.disk_id);
    return request;
  }

  // These return the outcome of the only item, or kRetry if the request fails.

  Task<int> Seal(const TestNode& node, const TestChunk& chunk) {
    auto request = MakeCommand<proto::SealReplicasRequest>(node);
    *request.add_chunks() = chunk.GetSummary();
    return GetOutcome(Call(kSealReplicasMethod, node, request));
  }

  Task<int> Verify(const TestNode& node, const TestChunk& chunk,
                   uint64_t bytes_per_second = 100 * kMiB) {
    auto request = MakeCommand<proto::VerifyReplicasRequest>(node);
    *request.add_chunks() = chunk.GetSummary();
    request.set_bytes_per_second(bytes_per_second);
    return GetOutcome(Call(kVerifyReplicasMethod, node, request));
  }

  Task<int> Delete(const TestNode& node, const TestChunk& chunk, LogIndex deletion_index = 15) {
    auto request = MakeCommand<proto::DeleteReplicasRequest>(node);
    auto& deletion = *request.add_deletions();
    deletion.set_chunk_id(chunk.id);
    deletion.set_deletion_log_index(deletion_index);
    return GetOutcome(Call(kDeleteReplicasMethod, node, request));
  }

  Task<int> Repair(const TestNode& node, const TestChunk& chunk, const Chain& sources,
                   LogIndex placement_index = 12) {
    auto request = MakeRepairRequest(node, {chunk}, sources, 20 * kMiB);
    request.set_placement_log_index(placement_index);
    return GetOutcome(Call(kRepairReplicasMethod, node, request));
  }

  proto::RepairReplicasRequest MakeRepairRequest(const TestNode& node,
                                                 const std::vector<TestChunk>& chunks,
                                                 const Chain& sources,
                                                 uint64_t bytes_per_second) const {
    auto request = MakeCommand<proto::RepairReplicasRequest>(node);
    for (const TestChunk& chunk : chunks) *request.add_chunks() = chunk.GetSummary();
    for (const TestNode* source : sources) *request.add_sources() = GetLocation(*source);
    request.set_bytes_per_second(bytes_per_second);
    return request;
  }

  proto::GetRegistrationResponse GetRegistration(const TestNode& node) {
    return Await(Call(kGetRegistrationMethod, node, proto::GetRegistrationRequest()))
        .value()
        .header;
  }

  // Returns the outcome for each chunk that has a finding, without acknowledging any.
  std::map<ChunkId, int> GetFindings(const TestNode& node) {
    proto::CollectFindingsRequest request;
    *request.mutable_stamp() = stamp_;
    std::map<ChunkId, int> outcomes;
    const auto reply = Await(Call(kCollectFindingsMethod, node, request)).value();
    for (const auto& finding : reply.header.findings()) {
      outcomes[finding.chunk_id()] = finding.outcome();
    }
    return outcomes;
  }

  // Runs long enough for the next heartbeat to reflect the present state.
  const proto::Heartbeat& AwaitHeartbeat(const TestNode& node) {
    world_.RunFor(2s);
    return heartbeats_[node.options.name];
  }

 protected:
  SimulatedWorld world_;
  const ClusterKeys keys_ = ClusterKeys::Create({std::string(32, 'k')}).value();
  SimulatedProcess& client_process_ = world_.StartProcess("master");
  Runtime& runtime_ = client_process_.GetRuntime();
  RpcClient& client_ = client_process_.CreateComponent<RpcClient>(
      runtime_, RpcClientOptions{.key = keys_.GetServerKey()});
  Duration timeout_ = 60s;
  uint64_t chunk_capacity_ = kMaxChunkBytes;
  proto::LeaderStamp stamp_;
  // The template of heartbeat replies.
  proto::HeartbeatReply heartbeat_reply_;
  bool sends_time_ = true;
  std::map<std::string, proto::Heartbeat> heartbeats_;

 private:
  static proto::ReplicaLocation GetLocation(const TestNode& node) {
    proto::ReplicaLocation location;
    location.set_disk_id(node.disk_id);
    location.set_address(node.options.address);
    return location;
  }

  static Task<int> GetOutcome(Task<absl::StatusOr<Message<proto::ReplicaOutcomes>>> call) {
    const auto reply = co_await call;
    co_return reply.ok() ? reply->header.outcomes(0) : kRetry;
  }

  Task<> AnswerHeartbeats() {
    const auto socket = runtime_.GetNetwork().OpenDatagramSocket("master:7000").value();
    while (true) {
      const Datagram datagram = co_await socket->Receive();
      const proto::Heartbeat heartbeat =
          ParseSignedMessage<proto::Heartbeat>(keys_, SignaturePurpose::kHeartbeat, datagram.bytes)
              .value();
      heartbeats_[heartbeat.name()] = heartbeat;
      proto::HeartbeatReply reply = heartbeat_reply_;
      reply.set_format_version(kHeartbeatFormatVersion);
      reply.set_boot_id(heartbeat.boot_id());
      reply.set_sequence(heartbeat.sequence());
      if (sends_time_) reply.set_time_unix_ms(runtime_.GetUnixTimeMs());
      socket->Send(datagram.peer,
                   keys_.Sign(SignaturePurpose::kHeartbeatReply, reply.SerializeAsString()));
    }
  }

  std::deque<TestNode> nodes_;
  ChunkId last_chunk_id_ = 0;
};

class ChunkserverTest : public ::testing::Test, public ChunkserverFixture {
 protected:
  TestNode& first_ = AddNode();
  TestNode& second_ = AddNode();
  TestNode& third_ = AddNode();
  const Chain chain_ = {&first_, &second_, &third_};
};

}  // namespace rackfs
