// Mutations that require an entry, an absent path or an unchanged directory.
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "common/feature_level.h"
#include "runtime/synchronization.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

using absl::StrFormat;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ConditionalMutationTest : public ControlTest,
                                public ::testing::WithParamInterface<FeatureLevel> {
 protected:
  void SetUp() override {
    options_.master.control.initial_feature_level = GetParam();
    StartCluster(1);
  }

  FileId PutEmptyFile(const std::string& path) {
    const PublishOptions target{.path = path, .overwrite = true, .create_parents = true};
    return client_.RunTask(client_.core->WriteFile(target, {})).value().file_id;
  }

  absl::Status Remove(const std::string& path, const RemoveOptions& options) {
    return client_.RunTask(client_.core->Remove(path, options));
  }

  std::vector<std::string> ListNames(const std::string& path, const ListOptions& options = {}) {
    const ListPage page = client_.RunTask(client_.core->ListDirectory(path, options)).value();
    std::vector<std::string> names;
    names.reserve(page.entries.size());
    for (const FileInfo& entry : page.entries) names.push_back(entry.name);
    return names;
  }

  std::vector<std::string> ListKeys(const std::string& path, const std::string& delimiter = "") {
    return ListNames(path, {.tree = TreeListOptions{delimiter, "marker"}});
  }
};

TEST_P(ConditionalMutationTest, RemovalRequiresTheExpectedFile) {
  const FileId old_id = PutEmptyFile("/file");
  const FileId new_id = PutEmptyFile("/file");
  for (const FileId file_id : {FileId{0}, old_id}) {
    EXPECT_EQ(GetReason(Remove("/file", {.expected_file_id = file_id})), ErrorReason::kFileChanged);
  }
  EXPECT_OK(Remove("/file", {.expected_file_id = new_id}));
  for (const FileId file_id : {FileId{0}, new_id}) {
    const absl::Status status = Remove("/file", {.expected_file_id = file_id});
    EXPECT_TRUE(absl::IsNotFound(status));
    EXPECT_THAT(status.message(), ::testing::HasSubstr("/file"));
  }
  EXPECT_THAT(ListNames("/"), ElementsAre("data"));
}

TEST_P(ConditionalMutationTest, PublicationRequiresAPathThatHasStayedAbsent) {
  const auto look_up_target = [&] {
    const absl::Status error = client_.RunTask(client_.core->GetFileInfo("/file")).status();
    return PublishOptions{.path = "/file",
                          .expected_file_id = 0,
                          .absent_since_version = GetDetail(error, ErrorDetail::kNamespaceVersion)};
  };
  PutEmptyFile("/source");
  const PublishOptions target = look_up_target();
  PutEmptyFile("/file");
  ASSERT_OK(Remove("/file", {.purge = true}));

  // Only the first of these is sent in a batch.
  EXPECT_EQ(GetReason(client_.RunTask(client_.core->WriteFile(target, {})).status()),
            ErrorReason::kFileChanged);
  EXPECT_EQ(GetReason(client_.RunTask(client_.core->Concatenate({{"/source"}}, target)).status()),
            ErrorReason::kFileChanged);

  const PublishOptions later_target = look_up_target();
  PutEmptyFile("/sibling");
  ASSERT_OK(Remove("/sibling", {}));
  EXPECT_OK(client_.RunTask(client_.core->WriteFile(later_target, {})));
}

class DirectoryVersionTest : public ConditionalMutationTest {
 protected:
  std::optional<uint64_t> FetchVersion() {
    const absl::Status error =
        client_.RunTask(client_.core->GetFileInfo(MakeRelativePath(0, ""))).status();
    return GetDetail(error, ErrorDetail::kNamespaceVersion);
  }

  absl::StatusOr<FileInfo> CreateDirectory(const std::string& path,
                                           std::optional<uint64_t> version = {}) {
    return client_.RunTask(client_.core->CreateDirectory(
        path, {.create_parents = true, .unchanged_since_version = version}));
  }

  absl::Status MarkDirectory(FileId file_id, std::optional<uint64_t> version = {}) {
    const FileUpdate update{.set_attributes = {{"marker", "1"}},
                            .unchanged_since_version = version};
    return client_.RunTask(client_.core->UpdateFile(FileReference::FromId(file_id), update))
        .status();
  }
};

TEST_P(DirectoryVersionTest, MutationRequiresAnUnchangedDirectory) {
  const FileId file_id = CreateDirectory("/parent/directory").value().file_id;
  std::optional<uint64_t> version = FetchVersion();
  ASSERT_OK(MarkDirectory(CreateDirectory("/parent").value().file_id));
  ASSERT_OK(MarkDirectory(file_id, version));

  EXPECT_EQ(GetReason(MarkDirectory(file_id, version)), ErrorReason::kFileChanged);
  EXPECT_EQ(GetReason(Remove("/parent/directory", {.unchanged_since_version = version})),
            ErrorReason::kFileChanged);

  version = FetchVersion();
  ASSERT_OK(MarkDirectory(file_id));
  ASSERT_OK(Remove("/parent/directory", {.unchanged_since_version = FetchVersion()}));
  EXPECT_EQ(GetReason(CreateDirectory("/parent/directory", version).status()),
            ErrorReason::kFileChanged);
  EXPECT_OK(CreateDirectory("/parent/directory", FetchVersion()));
}

TEST_P(DirectoryVersionTest, RemovalKeepsADirectoryWhoseUpdateIsPending) {
  const ClientNode writer = cluster_->StartClient("writer");
  ASSERT_OK(writer.RunTask(writer.core->CreateDirectory("/session", {})));
  for (int round = 0; round < 40; ++round) {
    const std::string path = StrFormat("/%d", round);
    const FileId file_id = CreateDirectory(path).value().file_id;
    const std::optional<uint64_t> version = FetchVersion();
    const auto update = StartTask(writer.process->GetRuntime(),
                                  writer.core->UpdateFile(FileReference::FromId(file_id),
                                                          {.set_attributes = {{"marker", "1"}}}));
    GetWorld().RunFor(round * 50us);

    const absl::Status removal = Remove(path, {.purge = true, .unchanged_since_version = version});

    EXPECT_NE(removal.ok(), writer.RunTask(update.TakeValue())->ok()) << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Levels, DirectoryVersionTest,
                         ::testing::Values(kFeatureLevel4, kFeatureLevel5));

TEST_P(ConditionalMutationTest, RemovalKeepsAFileWhoseProposalIsPending) {
  const ClientNode writer = cluster_->StartClient("writer");
  ASSERT_OK(writer.RunTask(writer.core->CreateDirectory("/session", {})));
  Runtime& runtime = writer.process->GetRuntime();
  for (int round = 0; round < 40; ++round) {
    const std::string directory = StrFormat("/%d", round);
    const FileId file_id = PutEmptyFile(directory + "/file");
    PutEmptyFile(directory + "-next/file");
    // Another file gets the path, alternately by an overwrite and by two renames of directories.
    if (round % 2 == 0) {
      StartTask(runtime,
                writer.core->WriteFile({.path = directory + "//file", .overwrite = true}, {}));
    } else {
      StartTask(runtime, writer.core->Rename(directory, directory + "-old", {}));
      StartTask(runtime, writer.core->Rename(directory + "-next", directory, {}));
    }
    GetWorld().RunFor(round * 50us);

    Remove(directory + "/file", {.expected_file_id = file_id}).IgnoreError();

    GetWorld().RunFor(100ms);
    const TrashPage trash = client_.RunTask(client_.core->ListTrash(directory)).value();
    for (const TrashEntry& entry : trash.entries) EXPECT_EQ(entry.file.file_id, file_id) << round;
  }
}

TEST_P(ConditionalMutationTest, DeposedLeaderDoesNotReportAFileAsAbsent) {
  // The session and the connection make the client ask the present leader first.
  PutEmptyFile("/first");
  ServerNode& old_leader = *cluster_->FindLeader();
  old_leader.process->Pause();
  const ClientNode writer = cluster_->StartClient("writer");
  const FileId file_id = writer.RunTask(writer.core->OpenOrCreateFile("/file")).value().file_id;
  const auto removal = StartTask(client_.process->GetRuntime(),
                                 client_.core->Remove("/file", {.expected_file_id = file_id}));
  GetWorld().RunFor(10ms);

  old_leader.process->Resume();

  EXPECT_OK(*client_.RunTask(removal.TakeValue()));
  EXPECT_THAT(ListNames("/"), ElementsAre("data", "first"));
}

TEST_P(ConditionalMutationTest, EmptiedParentsAreRemovedWithTheirLastEntry) {
  const std::vector<std::string> paths = {"/bucket/a/b/c/key", "/bucket/a/d/key",
                                          "/bucket/kept/e/key", "/bucket/refilled/key"};
  for (const std::string& path : paths) PutEmptyFile(path);
  PutEmptyFile("/bucket/plain/key");
  ASSERT_OK(client_.RunTask(
      client_.core->UpdateFile("/bucket/kept", {.set_attributes = {{"owner", "1"}}})));

  for (const std::string& path : paths) ASSERT_OK(Remove(path, {.removes_empty_parents = true}));
  ASSERT_OK(Remove("/bucket/plain/key", {}));
  ASSERT_OK(client_.RunTask(
      client_.core->CreateDirectory("/bucket/refilled/new", {.create_parents = true})));

  const auto expected_keys = ElementsAre("kept", "plain", "refilled/new");
  EXPECT_THAT(ListKeys("/bucket"), expected_keys);
  EXPECT_THAT(ListKeys("/bucket", "/"), ElementsAre("kept", "plain", "refilled"));
  EXPECT_TRUE(absl::IsNotFound(
      client_.RunTask(client_.core->ListDirectory("/bucket/a/b", {.tree = TreeListOptions{}}))
          .status()));
  cluster_->FindLeader()->process->Kill();
  GetWorld().RunFor(30s);
  EXPECT_THAT(ListKeys("/bucket"), expected_keys);
  EXPECT_THAT(ListNames("/bucket"), ElementsAre("kept", "plain", "refilled"));
  EXPECT_THAT(ListNames("/bucket/kept"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Levels, ConditionalMutationTest,
                         ::testing::Values(kFeatureLevel4, kFeatureLevel5));

}  // namespace
}  // namespace rackfs
