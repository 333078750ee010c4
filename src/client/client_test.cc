#include "rackfs/client.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <future>
#include <sstream>
#include <thread>

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "chunkserver/chunkserver.h"
#include "client/administration.h"
#include "common/testing.h"
#include "master/master.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/testing.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// Three masters and three chunkservers on loopback ports, on one thread of this process.
class LoopbackCluster {
 public:
  explicit LoopbackCluster(const fs::path& directory) {
    std::vector<Member> members;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      members.push_back(
          {absl::StrFormat("master%d", index), ReserveAddress(), absl::StrFormat("rack%d", index)});
      config_.masters.push_back(members.back().address);
    }
    for (const Member& member : members) {
      const fs::path master_directory = directory / member.rack / "master";
      const fs::path disk_directory = directory / member.rack / "disk";
      fs::create_directories(master_directory);
      fs::create_directories(disk_directory);
      masters_.emplace_back(runtime_, runtime_, keys_,
                            MasterOptions{.name = member.name,
                                          .listen_address = member.address,
                                          .cluster_id = "test",
                                          .initial_members = members,
                                          .data_directory = master_directory});
      chunkservers_.emplace_back(runtime_, runtime_, keys_,
                                 ChunkserverOptions{.name = "chunkserver-" + member.rack,
                                                    .rack = member.rack,
                                                    .host = member.rack,
                                                    .address = ReserveAddress(),
                                                    .cluster_id = "test",
                                                    .master_addresses = config_.masters,
                                                    .disk_directories = {disk_directory},
                                                    .format_empty_disks = true});
      EXPECT_OK(runtime_.RunUntilComplete(masters_.back().Start()));
      EXPECT_OK(runtime_.RunUntilComplete(chunkservers_.back().Start()));
    }
    const PresharedKey key =
        keys_.DeriveAccessKey(kAdministratorTeamId, kInitialAdministratorKeyId);
    config_.access_key = key.identity;
    config_.secret_key = key.secret;
    thread_ = std::thread([this] { runtime_.Run(); });
  }

  ~LoopbackCluster() {
    runtime_.Stop();
    thread_.join();
    runtime_.Shutdown();
  }

  const ClientConfig& GetConfig() const { return config_; }

 private:
  Address ReserveAddress() { return ports_.emplace_back(ReserveLoopbackPort()).address; }

  const ClusterKeys keys_ = *ClusterKeys::Create({std::string(32, 'k')});
  std::deque<LoopbackSocket> ports_;
  ClientConfig config_;
  LinuxRuntime runtime_;
  std::deque<Master> masters_;
  std::deque<Chunkserver> chunkservers_;
  std::thread thread_;
};

class ClientTest : public ::testing::Test {
 protected:
  static fs::path CreateTemporaryDirectory() {
    std::string path = fs::temp_directory_path() / "rackfs-client-test-XXXXXX";
    RACKFS_CHECK(mkdtemp(path.data()) != nullptr);
    return path;
  }

  static std::string ReadLocalFile(const fs::path& path) {
    return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  }

  ClientTest() {
    spdlog::set_level(spdlog::level::err);
    fs::create_directory(local_directory_);
    client_ = Client::Create(cluster_.emplace(directory_).GetConfig()).value();
  }

  ~ClientTest() override {
    client_.reset();
    cluster_.reset();
    fs::remove_all(directory_);
  }

  SeededRandom random_{1};
  const fs::path directory_ = CreateTemporaryDirectory();
  const fs::path local_directory_ = directory_ / "local";
  std::optional<LoopbackCluster> cluster_;
  std::unique_ptr<Client> client_;
};

TEST_F(ClientTest, CallbackReceivesTheResultAndMayStartAnOperation) {
  std::promise<absl::StatusOr<Buffer>> content;
  client_->WriteFile({.path = "/file"}, Buffer::CopyFrom("bytes"))
      .OnReady([&](const absl::StatusOr<FileInfo>& file) {
        EXPECT_OK(file);
        client_->ReadFile("/file").OnReady(
            [&](absl::StatusOr<Buffer> result) { content.set_value(std::move(result)); });
      });
  EXPECT_EQ(content.get_future().get().value().GetView(), "bytes");
}

TEST_F(ClientTest, FailsInTheChildOfAForkAndKeepsWorkingInTheParent) {
  ASSERT_OK(client_->WriteFile({.path = "/file"}, Buffer::CopyFrom("bytes")).Get());
  auto reader = std::make_unique<FileReader>(client_->OpenReader("/file").Get().value());
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  auto pending_upload = client_->UploadFile(pipe_ends[0], PublishOptions{.path = "/upload"});
  const auto count_child_failures = [&] {
    alarm(60);
    const std::vector<absl::Status> results = {
        client_->GetFileInfo("/file").Get().status(), reader->Read(0, 5).Get().status(),
        client_->CreateFile({.path = "/child"}).Close().Get().status(),
        client_->DownloadFile("/file", (local_directory_ / "copy").string()).Get().status(),
        pending_upload.Get().status()};
    reader.reset();
    client_.reset();
    return static_cast<int>(std::ranges::count(results, ForkDetector::MakeError()));
  };

  EXPECT_EXIT(_exit(count_child_failures()), testing::ExitedWithCode(5), "");

  close(pipe_ends[1]);
  EXPECT_OK(pending_upload.Get());
  close(pipe_ends[0]);
  EXPECT_EQ(reader->Read(0, 5).Get().value().GetView(), "bytes");
}

TEST_F(ClientTest, QueriesTeachAClientTheOtherMasters) {
  ClientConfig config = cluster_->GetConfig();
  config.masters.resize(1);
  ASSERT_OK_AND_ASSIGN(const auto reader, Client::Create(config));

  ASSERT_OK(reader->GetFileInfo("/").Get());

  EXPECT_THAT(GetMasterAddresses(*reader),
              testing::UnorderedElementsAreArray(cluster_->GetConfig().masters));
}

TEST_F(ClientTest, TransfersOnStalledPipesEndWithTheClient) {
  ASSERT_OK(client_->WriteFile({.path = "/file"}, Buffer::AllocateZeroed(8 * kMiB)).Get());
  const std::string named_pipe = local_directory_ / "pipe";
  std::array<int, 2> input{};
  std::array<int, 2> output{};
  ASSERT_TRUE(pipe(input.data()) == 0 && pipe(output.data()) == 0 &&
              mkfifo(named_pipe.c_str(), 0600) == 0);
  // The download then has less room than one piece.
  ASSERT_EQ(write(output[1], "x", 1), 1);
  std::array transfers = {client_->UploadFile(input[0], PublishOptions{.path = "/upload"}),
                          client_->UploadFile(named_pipe, {.path = "/named"}),
                          client_->DownloadFile("/file", output[1])};
  for (pollfd request = {.fd = output[1], .events = POLLOUT}; poll(&request, 1, 0) > 0;) {
    std::this_thread::sleep_for(10ms);
  }

  client_.reset();

  for (auto& transfer : transfers) {
    ASSERT_TRUE(transfer.WaitFor(60s));
    EXPECT_TRUE(absl::IsCancelled(transfer.Get().status()));
  }
  for (const int descriptor : {input[0], input[1], output[0], output[1]}) close(descriptor);
}

TEST_F(ClientTest, DownloadToAnInvalidDescriptorFails) {
  ASSERT_OK(client_->WriteFile({.path = "/file"}, Buffer::CopyFrom("bytes")).Get());
  auto download = client_->DownloadFile("/file", -1);
  ASSERT_TRUE(download.WaitFor(60s));
  EXPECT_FALSE(download.Get().ok());
}

TEST_F(ClientTest, ThreadsShareOneClient) {
  ASSERT_OK(client_->OpenOrCreateFile("/records").Get());
  ASSERT_OK_AND_ASSIGN(const FileReader reader, client_->OpenReader("/records").Get());
  std::vector<std::jthread> threads;
  for (const char letter : {'a', 'b', 'c', 'd'}) {
    threads.emplace_back([&, letter] {
      const std::string record(100, letter);
      for (int count = 0; count < 20; ++count) {
        ASSERT_OK_AND_ASSIGN(const uint64_t offset,
                             client_->AppendRecord("/records", Buffer::CopyFrom(record)).Get());
        EXPECT_EQ(reader.Read(offset, record.size()).Get().value().GetView(), record);
      }
    });
  }
}

TEST_F(ClientTest, OperationsOnHandlesThatOutliveTheClientAreCancelled) {
  const Buffer data = Buffer::CopyFrom(random_.GetBytes(8 * kMiB));
  ASSERT_OK(client_->WriteFile({.path = "/file"}, data).Get());
  ASSERT_OK_AND_ASSIGN(const ReadStream stream, client_->OpenReadStream("/file").Get());
  const FileWriter writer = client_->CreateFile({.path = "/unfinished"});
  ASSERT_OK(writer.Write(data).Get());

  client_.reset();

  EXPECT_TRUE(absl::IsCancelled(stream.ReadNext().Get().status()));
  EXPECT_TRUE(absl::IsCancelled(writer.Close().Get().status()));
}

TEST_F(ClientTest, DestructionCancelsOperationsOnAnUnreachableCluster) {
  cluster_.reset();
  auto write = client_->WriteFile({.path = "/file"}, Buffer::CopyFrom("bytes"));
  auto download = client_->DownloadFile("/file", local_directory_ / "file");
  EXPECT_FALSE(write.WaitFor(50ms));

  client_.reset();

  EXPECT_TRUE(absl::IsCancelled(write.Get().status()));
  EXPECT_TRUE(absl::IsCancelled(download.Get().status()));
}

TEST_F(ClientTest, ConfigFileHasDefaultsAndRefusesUnknownKeys) {
  const fs::path path = local_directory_ / "client.toml";
  std::ofstream(path) << "masters = ['a:1', 'b:2']\naccess_key = 'A'\nsecret_key = 'S'\n";
  ASSERT_OK_AND_ASSIGN(const ClientConfig config, LoadClientConfig(path));
  EXPECT_THAT(config.masters, ElementsAre("a:1", "b:2"));
  EXPECT_TRUE(config.encryption);

  std::ofstream(path, std::ios::app) << "encrypt = false\n";
  EXPECT_THAT(LoadClientConfig(path).status().ToString(), HasSubstr("encrypt"));
}

class TransferTest : public ClientTest {
 protected:
  void CreateSource(size_t size) {
    content_ = random_.GetBytes(size);
    std::ofstream(source_) << content_;
  }

  // Returns options for a resumable transfer that calls `action` when `byte_count` bytes are done.
  TransferOptions MakeResumableOptions(uint64_t byte_count = kToEndOfFile,
                                       const std::function<void()>& action = {}) {
    stop_source_ = {};
    const auto report_progress = [=, this](const TransferProgress& progress) {
      if (progress.completed_bytes == byte_count) action();
      resumed_bytes_ = progress.resumed_bytes;
    };
    return {report_progress, stop_source_.get_token(), /*min_resumable_bytes=*/1};
  }

  void InterruptUpload() {
    const auto stop_after_commit = [this] {
      while (client_->ListStagingFiles().Get()->entries.at(0).size == 0) {
        std::this_thread::sleep_for(1ms);
      }
      stop_source_.request_stop();
    };
    const TransferOptions options = MakeResumableOptions(10 * kMiB, stop_after_commit);
    EXPECT_TRUE(
        absl::IsCancelled(client_->UploadFile(source_, {.path = "/file"}, options).Get().status()));
    EXPECT_TRUE(absl::IsNotFound(client_->GetFileInfo("/file").Get().status()));
  }

  void InterruptDownload(uint64_t byte_count) {
    ASSERT_OK(client_->UploadFile(source_, {.path = "/file"}).Get());
    const auto options = MakeResumableOptions(byte_count, [this] { stop_source_.request_stop(); });
    EXPECT_TRUE(absl::IsCancelled(
        client_->DownloadFile("/file", destination_, {.transfer = options}).Get().status()));
    EXPECT_FALSE(fs::exists(destination_));
  }

  absl::Status ResumeUpload() {
    return client_->UploadFile(source_, {.path = "/file"}, MakeResumableOptions()).Get().status();
  }

  absl::Status ResumeDownload() {
    return client_->DownloadFile("/file", destination_, {.transfer = MakeResumableOptions()})
        .Get()
        .status();
  }

  size_t CountLocalFiles() const {
    return std::distance(fs::directory_iterator(local_directory_), {});
  }

  const fs::path source_ = local_directory_ / "source";
  const fs::path destination_ = local_directory_ / "destination";
  std::string content_;
  std::stop_source stop_source_;
  uint64_t resumed_bytes_ = 0;
};

TEST_F(TransferTest, ParallelTransferPreservesContentAndModificationTime) {
  CreateSource(65 * kMiB + 1);

  ASSERT_OK(client_->UploadFile(source_, {.path = "/file"}).Get());
  ASSERT_OK(client_->DownloadFile("/file", destination_).Get());

  EXPECT_TRUE(ReadLocalFile(destination_) == content_);
  EXPECT_EQ(fs::last_write_time(destination_), fs::last_write_time(source_));
  EXPECT_EQ(CountLocalFiles(), 2);
}

TEST_F(TransferTest, CopiesARangeThroughAPipe) {
  CreateSource(3 * kMiB);
  ASSERT_OK(client_->UploadFile(source_, {.path = "/file"}).Get());
  std::array<int, 2> descriptors = {};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);

  auto upload = client_->UploadFile(read_end.GetValue(), {.path = "/copy"});
  EXPECT_OK(client_->DownloadFile("/file", descriptors[1], {.offset = 5}).Get());
  close(descriptors[1]);

  ASSERT_OK(upload.Get());
  EXPECT_TRUE(client_->ReadFile("/copy").Get().value().GetView() == content_.substr(5));
}

TEST_F(TransferTest, DownloadReplacesALocalFileOnlyOnRequest) {
  CreateSource(10);
  ASSERT_OK(client_->WriteFile({.path = "/empty"}, {}).Get());

  EXPECT_TRUE(absl::IsAlreadyExists(client_->DownloadFile("/empty", source_).Get().status()));
  EXPECT_EQ(ReadLocalFile(source_), content_);

  EXPECT_OK(client_->DownloadFile("/empty", source_, {.overwrite = true}).Get());
  EXPECT_EQ(fs::file_size(source_), 0);
}

TEST_F(TransferTest, SourceThatChangesDuringTheUploadIsAnError) {
  CreateSource(3 * kMiB);
  TransferOptions options =
      MakeResumableOptions(kMiB, [this] { std::ofstream(source_, std::ios::app) << "more"; });
  for (const uint64_t min_resumable_bytes : {uint64_t{1}, kGiB}) {
    options.min_resumable_bytes = min_resumable_bytes;
    EXPECT_EQ(GetReason(client_->UploadFile(source_, {.path = "/file"}, options).Get().status()),
              ErrorReason::kFileChanged);
  }
  EXPECT_TRUE(absl::IsNotFound(client_->GetFileInfo("/file").Get().status()));
  EXPECT_TRUE(client_->ListStagingFiles().Get()->entries.empty());
}

TEST_F(TransferTest, InterruptedUploadResumes) {
  CreateSource(20 * kMiB);
  InterruptUpload();

  ASSERT_OK(ResumeUpload());

  EXPECT_GT(resumed_bytes_, 0);
  EXPECT_TRUE(client_->ReadFile("/file").Get().value().GetView() == content_);
}

TEST_F(TransferTest, UploadRefusesToResumeFromAChangedSource) {
  CreateSource(20 * kMiB);
  InterruptUpload();
  CreateSource(20 * kMiB);

  EXPECT_EQ(GetReason(ResumeUpload()), ErrorReason::kFileChanged);

  ASSERT_OK(ResumeUpload());
  EXPECT_TRUE(client_->ReadFile("/file").Get().value().GetView() == content_);
}

TEST_F(TransferTest, InterruptedDownloadResumes) {
  CreateSource(33 * kMiB);
  InterruptDownload(33 * kMiB);

  ASSERT_OK(ResumeDownload());

  EXPECT_EQ(resumed_bytes_, 33 * kMiB);
  EXPECT_TRUE(ReadLocalFile(destination_) == content_);
}

TEST_F(TransferTest, ResumedDownloadReplacesDamagedLocalBytes) {
  CreateSource(3 * kMiB);
  InterruptDownload(3 * kMiB);
  for (const fs::directory_entry& entry : fs::directory_iterator(local_directory_)) {
    if (entry.path() != source_) std::fstream(entry.path()) << "damage";
  }

  ASSERT_OK(ResumeDownload());

  EXPECT_TRUE(ReadLocalFile(destination_) == content_);
}

TEST_F(TransferTest, DownloadRefusesToResumeFromAChangedSource) {
  CreateSource(3 * kMiB);
  InterruptDownload(kMiB);
  ASSERT_OK(client_->WriteAt("/file", 0, Buffer::CopyFrom("changed")).Get());

  EXPECT_EQ(GetReason(ResumeDownload()), ErrorReason::kFileChanged);
  EXPECT_EQ(CountLocalFiles(), 1);
}

}  // namespace
}  // namespace rackfs
