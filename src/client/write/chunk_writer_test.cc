#include <vector>

#include "client/testing.h"
#include "common/metrics.h"

namespace rackfs {
namespace {

// Streams of separate clients on three slow disks, whose queues last for many seconds.
class BusyDiskTest : public ClientCoreTest {
 protected:
  struct Stream {
    ClientNode client;
    Promise<absl::StatusOr<FileInfo>> result;
  };

  static SimulatedClusterOptions MakeSlowCluster() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = 3;
    options.chunkservers_per_rack = 1;
    options.bandwidth.disk_bandwidth = 10'000'000;
    options.master.control.scrub_period = 24h;
    options.chunkserver.memory_limit_bytes = 64 * kMiB;
    return options;
  }

  BusyDiskTest() : ClientCoreTest(MakeSlowCluster()) {}

  static std::string GetName(size_t index) { return absl::StrFormat("stream%d", index); }

  void StartStreams(size_t count) {
    while (streams_.size() < count) {
      const std::string name = GetName(streams_.size());
      const ClientNode client = cluster_.StartClient(name);
      streams_.push_back({client, StartTask(client.process->GetRuntime(),
                                            client.core->WriteFile({.path = "/" + name}, data_))});
    }
  }

  Buffer data_ = Buffer::AllocateZeroed(12 * kMiB);
  std::vector<Stream> streams_;
};

TEST_F(BusyDiskTest, QueuedStreamsKeepTheirChunksAndSendNothingTwice) {
  StartStreams(24);
  for (size_t index = 0; index < streams_.size(); ++index) {
    ASSERT_OK(streams_[index]
                  .client.RunTask(streams_[index].result.TakeValue())
                  .value_or(absl::UnknownError("")));
    EXPECT_EQ(LocateExtents("/" + GetName(index)).size(), 1);
    EXPECT_LT(world_.GetHost(GetName(index)).GetInterface().egress.transferred_bytes,
              data_.size() + kMiB);
  }
}

TEST_F(BusyDiskTest, SuspendedClientsDelayAnotherOnlyBriefly) {
  StartStreams(24);
  world_.RunFor(2s);
  for (const Stream& stream : streams_) stream.client.process->Pause();
  const TimePoint start_time = world_.GetTime();

  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, data_)));

  // Their frames take 1.7 s, their unused credits last 3.4 s, and the write takes 1.3 s.
  EXPECT_LT(GetSecondsSince(start_time), 9);
}

TEST_F(BusyDiskTest, StreamAddsNoChainWhileServersAreCongested) {
  // The streams must outlast the write, also those that have a second chain and so twice its share.
  data_ = Buffer::AllocateZeroed(128 * kMiB);
  StartStreams(8);
  world_.RunFor(1s);
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, Buffer::AllocateZeroed(40 * kMiB))));
  ASSERT_FALSE(streams_.front().result.IsSet());
  EXPECT_EQ(LocateExtents("/file").size(), 1);
}

TEST_F(BusyDiskTest, SmallWriteDoesNotWaitForTheMemoryOfStreams) {
  for (size_t index = 0; index < 12; ++index) {
    StartInBackground(core_.WriteFile({.path = "/" + GetName(index)}, data_));
  }
  world_.RunFor(100ms);
  const TimePoint start_time = world_.GetTime();
  WriteRandomFile("/small", kBlockBytes);
  EXPECT_LT(GetSecondsSince(start_time), 1);
}

TEST_F(BusyDiskTest, CommittedBytesSurviveAPowerCutBetweenSyncs) {
  const Buffer data = GenerateData(24 * kMiB);
  ASSERT_OK_AND_ASSIGN(const auto writer, RunTask(core_.OpenAppender("/log")));
  ASSERT_OK(RunTask(writer->Write(data)));
  while (!RunTask(core_.GetFileInfo("/log")).ok()) world_.RunFor(5ms);

  for (ServerNode& node : cluster_.GetNodes()) {
    if (node.is_master) continue;
    node.disks.front()->GetConditions().survival_probability = 0;
    node.host->CutPower();
    cluster_.StartNode(node);
  }

  ASSERT_OK_AND_ASSIGN(const Buffer content, RunTask(core_.ReadFile("/log")));
  EXPECT_FALSE(content.empty());
  EXPECT_TRUE(data.GetView().starts_with(content.GetView()));
}

TEST_F(BusyDiskTest, ReadStreamsThatHaveBegunAreNotRefused) {
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file"}, data_)));
  std::vector<std::shared_ptr<StreamReader>> readers;
  for (int count = 0; count < 16; ++count) {
    readers.push_back(RunTask(core_.OpenReadStream("/file")).value());
    ASSERT_OK(RunTask(readers.back()->ReadNext()));
    world_.RunFor(1s);
  }
  const prometheus::Counter& refusals =
      GetCounter("rackfs_rpc_refused_requests_total",
                 "Client requests that were refused because of overload.");
  const double initial_refusal_count = refusals.Value();

  std::vector<Promise<absl::StatusOr<Buffer>>> reads;
  for (const auto& reader : readers) {
    for (int count = 0; count < 12; ++count) reads.push_back(StartInBackground(reader->ReadNext()));
  }
  for (const auto& read : reads) ASSERT_OK(WaitForResult(read));

  EXPECT_EQ(refusals.Value(), initial_refusal_count);
}

}  // namespace
}  // namespace rackfs
