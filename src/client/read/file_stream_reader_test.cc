#include "chunkserver/replica/replica_format.h"
#include "client/testing.h"
#include "client/write/write_pipeline.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

class FileStreamReaderTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeShortTokenOptions() {
    SimulatedClusterOptions options;
    options.master.token_lifetime = 10s;
    return options;
  }

  FileStreamReaderTest() : ClientCoreTest(MakeShortTokenOptions()) {}

  const Buffer data_ = WriteRandomFile("/file", 10 * kMiB);
};

TEST_F(FileStreamReaderTest, RangesAreCutAtTheEndOfTheFile) {
  for (const FileRange range : {FileRange{0, 0},
                                {kMiB - 1, 2},
                                {5, 3 * kMiB},
                                {9 * kMiB, 2 * kMiB},
                                {10 * kMiB, 1},
                                {7, kToEndOfFile}}) {
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, RunTask(core_.ReadFile("/file", range)));
    EXPECT_TRUE(bytes.GetView() == data_.GetView().substr(range.offset, range.length));
  }
  EXPECT_TRUE(RunTask(core_.ReadFile("/file", {kToEndOfFile - 1, 5})).value().empty());
  EXPECT_EQ(GetReason(RunTask(core_.ReadFile("/")).status()), ErrorReason::kIsDirectory);
}

TEST_F(FileStreamReaderTest, StreamSurvivesTokenExpiryAppendAndOverwrite) {
  ASSERT_OK_AND_ASSIGN(const auto stream, RunTask(core_.OpenReadStream("/file")));
  ASSERT_OK(RunTask(core_.AppendRecord("/file", GenerateData(10))));
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file", .overwrite = true}, GenerateData(10))));
  world_.RunFor(20s);

  std::string output;
  EXPECT_OK(DrainStream(*stream, output));
  EXPECT_TRUE(output == data_.GetView());
}

TEST_F(FileStreamReaderTest, StreamFailsInsteadOfMixingVersions) {
  ASSERT_OK_AND_ASSIGN(const auto stream, RunTask(core_.OpenReadStream("/file")));
  ASSERT_OK(RunTask(core_.WriteAt("/file", 9 * kMiB, GenerateData(10))));
  world_.RunFor(20s);

  std::string output;
  EXPECT_EQ(GetReason(DrainStream(*stream, output)), ErrorReason::kFileChanged);
  EXPECT_TRUE(data_.GetView().starts_with(output));
}

TEST_F(ClientCoreTest, ExtentThatMatchesOnlyItsBlockChecksumsIsDataLoss) {
  constexpr uint32_t kLength = 100;
  WriteRandomFile("/file", kLength);
  const ExtentInfo extent = LocateExtents("/file").at(0);
  const Buffer other_data = GenerateData(kLength);
  const std::array checksums = {ComputeCrc32c(other_data.GetView())};
  const Buffer record =
      EncodeRecord(extent.chunk_id, {.length = kLength}, checksums, other_data).at(0);
  for (const ReplicaInfo& replica : extent.replicas) {
    world_.GetHost(replica.server_name).KillProcesses();
    ASSERT_OK(GetDisk(replica).OverwriteBytes(
        absl::StrFormat("replicas/%016x.open", extent.chunk_id), 0, record.GetView()));
    cluster_.StartNode(cluster_.GetNode(replica.server_name));
  }
  world_.RunFor(5s);

  const absl::Status status = RunTask(core_.ReadFile("/file")).status();

  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
  EXPECT_THAT(std::string(status.message()), ::testing::HasSubstr("committed checksum"));
}

// The chunk has its committed checksum, so the chunkservers serve it and only the client can
// object.
TEST_F(ClientCoreTest, ClientComparesAnExtentWithItsCommittedChecksum) {
  const AccessKey key = RunTask(core_.CreateAccessKey("admin")).value();
  auto& context = client_.process->CreateComponent<ClientContext>(
      core_.GetRuntime(), ClientConfig{.masters = core_.GetMasterAddresses(),
                                       .access_key = key.access_key,
                                       .secret_key = key.secret_key,
                                       .encryption = cluster_.GetOptions().use_encryption});
  const Buffer data = GenerateData(100);
  proto::MutationRequest request;
  proto::Commit& commit = *request.mutable_commit();
  commit.mutable_create()->set_path("/file");
  ASSERT_OK(RunTask(WriteAtomically(context, {data}, commit)));
  commit.mutable_create()->set_path("/mismatch");
  proto::ChunkSummary& chunk = *commit.add_chunks();
  chunk.set_chunk_id(LocateExtents("/file").at(0).chunk_id);
  chunk.set_length(data.size());
  chunk.set_crc32c(ComputeCrc32c(data.GetView()));
  proto::Extent& extent = *commit.add_extents();
  extent.set_chunk_id(chunk.chunk_id());
  extent.set_length(data.size() / 2);
  extent.set_crc32c(chunk.crc32c());
  ASSERT_OK(RunTask(context.session.ApplyMutation(request)));

  const absl::Status status = RunTask(core_.ReadFile("/mismatch")).status();

  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
  EXPECT_THAT(std::string(status.message()), ::testing::HasSubstr("actual_crc32c"));
}

TEST_F(FileStreamReaderTest, IdleStreamsDoNotBlockOthers) {
  std::vector<std::shared_ptr<StreamReader>> streams;
  streams.reserve(150);
  for (int count = 0; count < 150; ++count) {
    streams.push_back(RunTask(core_.OpenReadStream("/file")).value());
  }
  world_.RunFor(2s);

  EXPECT_LT(GetClientInterface().ingress.transferred_bytes, 128 * kMiB);
  ExpectContent("/file", data_.GetView());
}

TEST_F(FileStreamReaderTest, ReadsMoreExtentsThanOneLookupReturns) {
  std::vector<ConcatenationSource> sources;
  std::string expected;
  for (uint64_t index = 0; index < 2500; ++index) {
    sources.push_back({"/file", {index * 100, 3}});
    expected += data_.GetView().substr(index * 100, 3);
  }
  ASSERT_OK(RunTask(core_.Concatenate(sources, {.path = "/fragmented"})));

  ExpectContent("/fragmented", expected);
}

TEST_F(FileStreamReaderTest, RangeReaderSeesWritesOfOtherClients) {
  ASSERT_OK_AND_ASSIGN(const auto reader, RunTask(core_.OpenReader("/file")));
  const ClientNode writer = cluster_.StartClient("writer");
  const uint64_t offset = data_.size() - 1;
  EXPECT_EQ(RunTask(reader->Read(offset, 10))->GetView(), data_.GetView().substr(offset));

  ASSERT_OK(writer.RunTask(writer.core->WriteAt("/file", offset, Buffer::CopyFrom("a"))));
  EXPECT_EQ(RunTask(reader->Read(offset, 10))->GetView(), "a");

  ASSERT_OK(writer.RunTask(writer.core->AppendRecord("/file", Buffer::CopyFrom("b"))));
  EXPECT_EQ(RunTask(reader->Read(offset, 10))->GetView(), "ab");

  ASSERT_OK(writer.RunTask(writer.core->Truncate("/file", 0)));
  EXPECT_EQ(RunTask(reader->Read(offset, 10))->GetView(), "");
}

}  // namespace
}  // namespace rackfs
