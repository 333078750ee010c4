#include "metadata/feature_level_fields.h"

#include <string>

#include <google/protobuf/unknown_field_set.h>

#include "metadata/state_fixture.h"
#include "protocol/request_batch.h"

namespace rackfs::metadata {
namespace {

using Request = proto::MutationRequest;

std::string EncodeField(int number, const std::string& value) {
  google::protobuf::UnknownFieldSet fields;
  fields.AddLengthDelimited(number, value);
  std::string bytes;
  fields.SerializeToString(&bytes);
  return bytes;
}

std::string EncodeRequest(const std::string& text) {
  return ParseText<Request>(text).SerializeAsString();
}

int CountFields(const google::protobuf::Descriptor* type, FeatureLevel level) {
  int count = 0;
  for (int index = 0; type != nullptr && index < type->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = type->field(index);
    if (GetFieldLevel(field) <= level) count += 1 + CountFields(field->message_type(), level);
  }
  return count;
}

// Logs requests as a leader of release 0.1.0 does, with the fields that it does not know.
class Level1ApplyTest : public StateFixture {
 protected:
  void ApplyRequest(const std::string& fields, bool is_batched = false) {
    const std::string request =
        EncodeRequest(StrFormat("session_id: %d sequence: %d", GetClient().session_id,
                                ++GetClient().last_sequence)) +
        fields;
    std::string batch;
    AppendToBatch(request, batch);
    command_suffix_ =
        EncodeField(proto::Command::kClientFieldNumber,
                    is_batched ? EncodeField(proto::ClientCommand::kBatchFieldNumber, batch)
                               : EncodeField(proto::ClientCommand::kRequestFieldNumber, request));
    ApplyText(StrFormat("client {key_id: %d}", kInitialAdministratorKeyId));
    command_suffix_.clear();
  }

  std::string ApplyBytes(LogIndex log_index, const std::string& command) override {
    return StateFixture::ApplyBytes(log_index, command + command_suffix_);
  }

  std::string command_suffix_;
};

TEST_F(Level1ApplyTest, NewOperationDoesNotReplaceAnOldOne) {
  int directory_count = 0;
  for (const int number : {Request::kSetLockFieldNumber, Request::kRemoveTeamFieldNumber,
                           Request::kCreateReadOnlyKeyFieldNumber}) {
    for (const char* operation : {"", "\x80"}) {
      for (const bool is_batched : {false, true}) {
        const std::string path = StrFormat("/%d", ++directory_count);
        ApplyRequest(EncodeRequest(StrFormat("create_directory {path: '%s'}", path)) +
                         EncodeField(number, operation),
                     is_batched);
        EXPECT_OK(GetFileInfo(path));
      }
    }
  }
}

TEST_F(Level1ApplyTest, NewStringFieldNeedNotBeUtf8) {
  ApplyRequest(EncodeRequest("allocate_chunks {placements {disk_ids: [1, 2, 3]}}") +
               EncodeField(Request::kAllocateChunksFieldNumber,
                           EncodeField(proto::AllocateChunks::kRackFieldNumber, "\xff")));
  EXPECT_EQ(GetChunkCount(), 1U);
}

TEST_F(Level1ApplyTest, MalformedOldFieldInvalidatesTheRequest) {
  ApplyRequest(EncodeField(Request::kCommitFieldNumber, "\x80") +
               EncodeRequest("create_directory {path: '/d'}") + EncodeRequest("set_lock {}"));
  EXPECT_THAT(ListNames("/"), IsEmpty());
}

TEST(FeatureLevelFieldsTest, EveryNewFieldOfACommandIsListed) {
  constexpr int kRelease010ClientFieldCount = 159;
  constexpr int kRelease020FieldCount = 277;
  constexpr int kRelease030FieldCount = 323;
  constexpr int kRelease040FieldCount = 400;
  constexpr int kRelease050FieldCount = 421;
  EXPECT_EQ(CountFields(proto::ClientCommand::descriptor(), kFeatureLevel1),
            kRelease010ClientFieldCount);
  EXPECT_EQ(CountFields(proto::Command::descriptor(), kFeatureLevel2), kRelease020FieldCount);
  EXPECT_EQ(CountFields(proto::Command::descriptor(), kFeatureLevel3), kRelease030FieldCount);
  EXPECT_EQ(CountFields(proto::Command::descriptor(), kFeatureLevel4), kRelease040FieldCount);
  EXPECT_EQ(CountFields(proto::Command::descriptor(), kFeatureLevel5), kRelease050FieldCount)
      << "level 5 is released, so the new field needs the list of a new level";
}

}  // namespace
}  // namespace rackfs::metadata
