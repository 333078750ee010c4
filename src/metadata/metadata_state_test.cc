// Compares random operation sequences with NamespaceModel. The test parameter is the seed.
#include "metadata/metadata_state.h"

#include <functional>
#include <random>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "metadata/namespace_model.h"
#include "metadata/state_fixture.h"
#include "metadata/teams/usage.h"

namespace rackfs::metadata {
namespace {

using Bytes = NamespaceModel::Bytes;

constexpr int kStepCount = 1500;
// Several times the copy budget, so that tree snapshots stay incomplete during later operations.
constexpr size_t kMaxModelEntries = 6000;

class RandomOperationsTest : public StateFixture, public testing::WithParamInterface<int> {
 protected:
  // A replica that was loaded from a snapshot must return the same results from then on.
  std::string ApplyBytes(LogIndex log_index, const std::string& command) override {
    std::string result = StateDriver::ApplyBytes(log_index, command);
    if (replica_) EXPECT_EQ(replica_->Apply(log_index, command), result);
    return result;
  }

  void ReloadReplica() {
    const std::vector<std::string> records = GetRecords();
    if (replica_) ASSERT_TRUE(ReadRecords(*replica_->CreateSnapshotReader()) == records);
    replica_ = std::make_unique<MetadataState>();
    ASSERT_OK(LoadRecords(records, *replica_));
  }

  size_t DrawBelow(size_t limit) { return random_() % limit; }

  // Usually an existing path. Each step towards the root makes large subtrees likelier.
  std::string DrawPath() {
    const NamespaceModel::Tree& tree = model_.GetTree();
    if (tree.empty()) return "/a";
    std::string path = std::next(tree.begin(), static_cast<int>(DrawBelow(tree.size())))->first;
    while (DrawBelow(3) == 0 && path.rfind('/') > 0) path.resize(path.rfind('/'));
    return path;
  }

  std::string DrawDestination() {
    static constexpr const char* kNames[] = {"/a", "/a.", "/a0", "/b", "/c", "/d", "/e", "/z"};
    std::string path = DrawPath();
    if (DrawBelow(8) == 0) return path;
    while (!path.empty() && (DrawBelow(2) == 0 || path.size() > 24)) path.resize(path.rfind('/'));
    return path + kNames[DrawBelow(std::size(kNames))];
  }

  // Usually one of a few files, which thus grow to many segments.
  std::string DrawFile() {
    return DrawBelow(3) == 0 ? DrawPath() : StrFormat("/h%d", DrawBelow(3));
  }

  size_t GetModelSize(const std::string& path) const {
    return model_.FindBytes(path) ? model_.FindBytes(path)->size() : 0;
  }

  // Applies `operation` to the model unless the state has deferred the request.
  void CheckRequest(const proto::MutationRequest& request, const std::function<bool()>& operation) {
    const absl::Status status = Mutate(request).status();
    if (GetReason(status) == ErrorReason::kOverloaded) {
      ++deferred_count_;
      ASSERT_TRUE(RunMaintenanceStep());
    } else {
      ASSERT_EQ(status.ok(), operation()) << status << " " << request.ShortDebugString();
    }
  }
  void CheckRequest(const std::string& text, const std::function<bool()>& operation) {
    CheckRequest(ParseText<proto::MutationRequest>(text), operation);
  }

  // Commits random ranges of the open chunk, of which some are contiguous.
  void CheckCommit(const std::string& text, const std::function<bool(const Bytes&)>& operation) {
    if (chunk_id_ == 0 || DrawBelow(5) == 0) {
      ASSERT_OK(Mutate(StrFormat("release_chunks {chunk_ids: %d}", chunk_id_)));
      chunk_id_ = AllocateChunk();
      chunk_length_ = 0;
    }
    auto request = ParseText<proto::MutationRequest>(StrFormat("commit {%s}", text));
    Bytes bytes;
    for (size_t count = 1 + DrawBelow(DrawBelow(4) == 0 ? 400 : 3); count > 0; --count) {
      chunk_length_ += DrawBelow(2);
      const size_t length = 1 + DrawBelow(3);
      AddExtent(*request.mutable_commit(), chunk_id_, chunk_length_, length);
      for (size_t index = 0; index < length; ++index) {
        bytes.emplace_back(chunk_id_, chunk_length_++);
      }
    }
    CheckRequest(request, [&] { return operation(bytes); });
  }

  void CheckConcatenation(const std::string& path) {
    std::string sources;
    Bytes bytes;
    for (size_t count = DrawBelow(4); count > 0; --count) {
      const std::string source = DrawFile();
      const std::shared_ptr<const Bytes> content = model_.FindBytes(source);
      if (!content || bytes.size() + content->size() > 4000) continue;
      const size_t offset = DrawBelow(2) * DrawBelow(content->size() + 1);
      const size_t end = content->size() - DrawBelow(2) * DrawBelow(content->size() - offset + 1);
      sources += StrFormat("sources {file {path: '%s'} offset: %d length: %d}", source, offset,
                           end - offset);
      bytes.insert(bytes.end(), content->data() + offset, content->data() + end);
    }
    CheckRequest(StrFormat("concatenate {%s target {path: '%s' overwrite: true}}", sources, path),
                 [&] { return model_.CreateFile(path, bytes, true); });
  }

  void RunContentOperation() {
    const std::string path = DrawFile();
    const size_t size = GetModelSize(path);
    const size_t offset = DrawBelow(size + 10);
    const size_t choice = DrawBelow(20);
    if (choice < 2) {
      CheckCommit(StrFormat("create {path: '%s' overwrite: %d}", path, choice),
                  [&](const Bytes& bytes) { return model_.CreateFile(path, bytes, choice == 1); });
    } else if (choice < 7) {
      CheckCommit(StrFormat("file {path: '%s'} record_append {}", path),
                  [&](const Bytes& bytes) { return model_.WriteAt(path, size, bytes); });
    } else if (choice < 14) {
      CheckCommit(StrFormat("file {path: '%s'} write_at {offset: %d}", path, offset),
                  [&](const Bytes& bytes) { return model_.WriteAt(path, offset, bytes); });
    } else if (choice < 16) {
      CheckRequest(StrFormat("truncate {file {path: '%s'} size: %d}", path, offset),
                   [&] { return model_.Truncate(path, offset); });
    } else if (choice < 19) {
      CheckConcatenation(choice == 16 ? path : DrawDestination());
    } else {
      const int64_t date = GetTimeUnixMs() + kLifetimeMs / 20;
      CheckRequest(
          StrFormat("update_file {file {path: '%s'} retain_until_unix_ms: %d}", path, date),
          [&] { return model_.LockFile(path, date); });
    }
  }

  void RunNamespaceOperation() {
    const std::string source = DrawPath();
    const std::string path = DrawDestination();
    const bool flag = DrawBelow(2) == 0;
    const size_t choice = DrawBelow(20);
    if (choice < 3) {
      CheckRequest(StrFormat("create_directory {path: '%s'}", path),
                   [&] { return model_.CreateDirectory(path); });
    } else if (choice < 8) {
      CheckRequest(
          StrFormat("rename {source: '%s' destination: '%s' overwrite: %d}", source, path, flag),
          [&] { return model_.Rename(source, path, flag); });
    } else if (choice < 16 && model_.GetTree().size() < kMaxModelEntries) {
      const std::string tree = flag ? source : source.substr(0, source.find('/', 1));
      CheckRequest(StrFormat("create_snapshot {source: '%s' destination: '%s'}", tree, path),
                   [&] { return model_.CreateSnapshot(tree, path); });
    } else if (choice < 18) {
      const bool is_recursive = DrawBelow(3) != 0;
      CheckRequest(
          StrFormat("remove {path: '%s' recursive: %d purge: %d}", source, is_recursive, flag),
          [&] { return model_.Remove(source, is_recursive, flag); });
    } else if (!model_.GetTrash().empty()) {
      const std::string deleted = model_.GetTrash()[DrawBelow(model_.GetTrash().size())].path;
      CheckRequest(StrFormat("%s {path: '%s'}", flag ? "undelete" : "purge_trash", deleted), [&] {
        if (!flag) model_.PurgeTrash(deleted);
        return !flag || model_.Undelete(deleted);
      });
    }
  }

  void CompareFile(const proto::FileInfo& file, const std::string& path) {
    Bytes bytes;
    uint64_t extent_count = 0;
    GetState().VisitExtents(file.file_id(), 0, [&](uint64_t offset, const proto::Extent& extent) {
      const ChunkId chunk_id = extent.chunk_id();
      EXPECT_EQ(offset, bytes.size());
      EXPECT_TRUE(chunk_id == 0 || GetState().GetClusterState().GetChunks().FindChunk(chunk_id));
      for (uint64_t index = 0; index < extent.length(); ++index) {
        bytes.emplace_back(chunk_id, chunk_id == 0 ? 0 : extent.chunk_offset() + index);
      }
      ++extent_count;
      return true;
    });
    ASSERT_TRUE(model_.FindBytes(path) && bytes == *model_.FindBytes(path)) << path;
    EXPECT_EQ(file.size(), bytes.size());
    EXPECT_EQ(file.extent_count(), extent_count);
  }

  // Compares everything below `path`, and returns its usage.
  Usage CompareDirectory(const std::string& path) {
    Usage usage;
    proto::QueryRequest request;
    request.mutable_list_directory()->set_path(path + "/");
    for (bool has_more = true; has_more;) {
      const auto page = GetState().Query(GetClient().principal, request).value();
      for (const proto::FileInfo& entry : page.entries()) {
        const std::string entry_path = path + "/" + entry.name();
        const auto size = static_cast<int64_t>(entry.size());
        if (entry.is_directory()) {
          EXPECT_TRUE(model_.GetTree().contains(entry_path) && !model_.FindBytes(entry_path));
          const Usage below = CompareDirectory(entry_path);
          EXPECT_EQ(size, below.byte_count);
          EXPECT_EQ(static_cast<int64_t>(entry.file_count()), below.file_count);
          usage += below + Usage{.directory_count = 1};
        } else {
          CompareFile(entry, entry_path);
          usage += {.byte_count = size, .file_count = 1};
        }
        request.mutable_list_directory()->set_start_after(entry.name() +
                                                          (entry.is_directory() ? "/" : ""));
      }
      has_more = page.has_more();
    }
    return usage;
  }

  // Also the only point at which time advances, so that the model knows when trash expires.
  void CompareState() {
    ReloadReplica();
    AdvanceTime(kLifetimeMs / 3);
    model_.SetTime(GetTimeUnixMs());
    model_.ExpireTrash(kLifetimeMs);
    FinishMaintenance();
    const Usage usage = CompareDirectory("");
    ASSERT_EQ(usage.GetEntryCount(), std::ssize(model_.GetTree()));
    ASSERT_EQ(ListTrashPaths("/").size(), model_.GetTrash().size());
    ASSERT_EQ(static_cast<int64_t>(Query("list_teams {}").value().teams(0).used_bytes()),
              usage.byte_count);
  }

  void CreateLargeDirectory(const std::string& path) {
    CheckRequest(StrFormat("create_directory {path: '%s'}", path),
                 [&] { return model_.CreateDirectory(path); });
    for (int index = 0; index < kCopyBudget + 100; ++index) {
      const std::string file = StrFormat("%s/%d", path, index);
      CheckRequest(StrFormat("commit {create {path: '%s'}}", file),
                   [&] { return model_.CreateFile(file, {}, false); });
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  NamespaceModel model_;
  std::unique_ptr<MetadataState> replica_;
  ChunkId chunk_id_ = 0;
  uint64_t chunk_length_ = 0;
  int deferred_count_ = 0;
};

TEST_P(RandomOperationsTest, AgreeWithModelAndLeaveNoChunkAfterPurge) {
  model_.SetTime(GetTimeUnixMs());
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(StrFormat("seed=%d step=%d", GetParam(), step));
    if (step % 300 == 0) CreateLargeDirectory(StrFormat("/large%d", step));
    DrawBelow(2) == 0 ? RunContentOperation() : RunNamespaceOperation();
    if (DrawBelow(100) == 0) ReloadReplica();
    if (step % 100 == 99) CompareState();
  }
  EXPECT_GT(deferred_count_, 0) << "no request met an incomplete tree snapshot";

  for (const std::string& name : ListNames("/")) {
    ASSERT_OK(Mutate(StrFormat("remove {path: '/%s' recursive: true}", name)));
  }
  ASSERT_OK(Mutate("purge_trash {path: '/'}"));
  ASSERT_OK(Mutate("close_session {}"));
  FinishMaintenance();
  EXPECT_EQ(GetChunkCount(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperationsTest, testing::Range(0, 8));
INSTANTIATE_TEST_SUITE_P(Regressions, RandomOperationsTest, testing::Values(32));

TEST(MetadataStateDeathTest, ExitsOnUnknownCommandVersion) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("death_test"));
  proto::Command command;
  command.set_format_version(kCommandFormatVersion + 1);

  EXPECT_EXIT(MetadataState().Apply(7, command.SerializeAsString()),
              testing::ExitedWithCode(EXIT_FAILURE),
              absl::StrFormat("log_index=7 .* actual_version=%d", kCommandFormatVersion + 1));
}

}  // namespace
}  // namespace rackfs::metadata
