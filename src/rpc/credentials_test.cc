#include "rpc/credentials.h"

#include <gmock/gmock.h>
#include <openssl/hmac.h>

namespace rackfs {
namespace {

// Each character of `letters` stands for one secret.
ClusterKeys CreateKeys(std::string_view letters) {
  std::vector<std::string> secrets;
  for (const char letter : letters) secrets.emplace_back(32, letter);
  return ClusterKeys::Create(secrets).value();
}

TEST(ClusterKeysTest, RefusesMissingAndShortSecrets) {
  EXPECT_TRUE(absl::IsInvalidArgument(ClusterKeys::Create({}).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(
      ClusterKeys::Create({std::string(32, 'a'), std::string(31, 'b')}).status()));
}

TEST(ClusterKeysTest, IdentitiesEncodeThePrincipal) {
  const ClusterKeys keys = CreateKeys("a");
  const PresharedKey key = keys.DeriveAccessKey(0xffffffff, 0xfedcba9876543210);
  EXPECT_THAT(key.identity, ::testing::MatchesRegex("[0-9A-Za-z]+"));
  EXPECT_THAT(ParseIdentity(key.identity),
              ::testing::Optional(::testing::FieldsAre(false, 0xffffffff, 0xfedcba9876543210)));
  EXPECT_TRUE(ParseIdentity(keys.GetServerKey().identity).value().is_server);
  EXPECT_EQ(keys.FindSecret(key.identity), key.secret);
  EXPECT_NE(keys.DeriveAccessKey(1, 1).secret, keys.DeriveAccessKey(1, 2).secret);
  EXPECT_NE(keys.DeriveAccessKey(1, 1).secret, keys.DeriveAccessKey(2, 1).secret);
}

// The expected values come from Python's hmac module. Changing them invalidates issued keys.
TEST(ClusterKeysTest, DerivationIsStable) {
  const PresharedKey key = CreateKeys("a").DeriveAccessKey(7, 9);
  EXPECT_EQ(key.identity, "RFA10000000700000000000000091b9986b3");
  EXPECT_EQ(key.secret, "0f25cb45136d1285e3e0489c2f625db82108c8d7d82e81736f211ec890b3b7ce");
}

TEST(ClusterKeysTest, SignatureIsTheHmacOfPurposeAndMessage) {
  for (const int secret_bytes : {32, 64, 65, 200}) {
    const std::string secret(secret_bytes, '\xe7');
    const std::string message(secret_bytes, 'm');
    const std::string input = static_cast<char>(SignaturePurpose::kHeartbeat) + message;
    std::string expected(32, '\0');
    HMAC(EVP_sha256(), secret.data(), secret_bytes,
         reinterpret_cast<const unsigned char*>(input.data()), input.size(),
         reinterpret_cast<unsigned char*>(expected.data()), nullptr);

    EXPECT_EQ(ClusterKeys::Create({secret})->Sign(SignaturePurpose::kHeartbeat, message),
              message + expected);
  }
}

TEST(ClusterKeysTest, RefusesMalformedAndForeignIdentities) {
  const ClusterKeys keys = CreateKeys("a");
  const std::string identity = keys.DeriveAccessKey(1, 1).identity;
  EXPECT_EQ(keys.FindSecret(identity + "0"), std::nullopt);
  EXPECT_EQ(CreateKeys("b").FindSecret(identity), std::nullopt);
  for (size_t index = 0; index < identity.size(); ++index) {
    EXPECT_FALSE(ParseIdentity(identity.substr(0, index)));
    EXPECT_FALSE(ParseIdentity(std::string(identity).replace(index, 1, "x")));
  }
}

TEST(ClusterKeysTest, OldKeysAndSignaturesStayValidDuringRotation) {
  const PresharedKey old_key = CreateKeys("a").GetServerKey();
  const std::string old_token = CreateKeys("a").Sign(SignaturePurpose::kChunkToken, "grant");
  const ClusterKeys rotated_keys = CreateKeys("ba");
  EXPECT_EQ(rotated_keys.FindSecret(old_key.identity), old_key.secret);
  EXPECT_EQ(rotated_keys.Verify(SignaturePurpose::kChunkToken, old_token), "grant");
  EXPECT_EQ(rotated_keys.GetServerKey().secret, CreateKeys("b").GetServerKey().secret);
  EXPECT_EQ(CreateKeys("b").Verify(SignaturePurpose::kChunkToken, old_token), std::nullopt);
}

TEST(ClusterKeysTest, RejectsAlteredMessagesAndOtherPurposes) {
  const ClusterKeys keys = CreateKeys("a");
  const std::string token = keys.Sign(SignaturePurpose::kChunkToken, "grant");
  EXPECT_EQ(keys.Verify(SignaturePurpose::kHeartbeat, token), std::nullopt);
  for (size_t index = 0; index < token.size(); ++index) {
    std::string altered_token = token;
    altered_token[index] ^= 1;
    EXPECT_EQ(keys.Verify(SignaturePurpose::kChunkToken, altered_token), std::nullopt);
    EXPECT_EQ(keys.Verify(SignaturePurpose::kChunkToken, token.substr(0, index)), std::nullopt);
  }
}

}  // namespace
}  // namespace rackfs
