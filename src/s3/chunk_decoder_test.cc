#include "s3/chunk_decoder.h"

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

// Returns the data followed by the trailers, or the S3 error code.
std::string DecodeBody(std::string_view body, SignatureVerifier* verifier = nullptr) {
  const auto read_body = [&body](std::span<char> output) {
    const size_t byte_count = body.copy(output.data(), output.size());
    body.remove_prefix(byte_count);
    return byte_count;
  };
  ChunkDecoder decoder(read_body, verifier);
  std::string data(100'000, '\0');
  const absl::StatusOr<size_t> size = decoder.ReadData(data);
  if (!size.ok()) return GetErrorCode(size.status()).name;
  data.resize(*size);
  for (const auto& [name, value] : decoder.GetTrailers()) {
    absl::StrAppendFormat(&data, " %s=%s", name, value);
  }
  return data;
}

TEST(ChunkDecoderTest, AcceptsEachTrailerLineEnding) {
  for (const std::string ending : {"\r\n\r\n", "\n\r\n\r\n", "\n"}) {
    EXPECT_EQ(DecodeBody("2\r\nab\r\n1\r\nc\r\n0\r\nName: value" + ending), "abc name=value");
  }
}

TEST(ChunkDecoderTest, RefusesMalformedBodies) {
  for (const char* body : {"", "2\r\na", "2\r\nab\r\n", "2\r\nabc\r\n0\r\n\r\n", "x\r\n", "-1\r\n",
                           "10000000000000000\r\n"}) {
    EXPECT_EQ(DecodeBody(body), "IncompleteBody") << body;
  }
}

// The example of a chunked upload in the Amazon S3 API reference.
TEST(ChunkDecoderTest, VerifiesChunkSignatures) {
  std::string body =
      "10000;chunk-signature=ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648\r\n" +
      std::string(65536, 'a') +
      "\r\n400;chunk-signature="
      "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497\r\n" +
      std::string(1024, 'a') +
      "\r\n0;chunk-signature="
      "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9\r\n\r\n";
  const auto decode_signed_body = [&] {
    SignatureVerifier verifier(
        {.scope = "20130524/us-east-1/s3/aws4_request",
         .timestamp = "20130524T000000Z",
         .signature = "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9"},
        "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY");
    return DecodeBody(body, &verifier);
  };
  EXPECT_EQ(decode_signed_body(), std::string(66560, 'a'));
  body[1000] = 'b';
  EXPECT_EQ(decode_signed_body(), "SignatureDoesNotMatch");
}

// The example with trailing headers in the Amazon S3 API reference.
TEST(ChunkDecoderTest, VerifiesTheTrailerSignature) {
  const std::string chunks =
      "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" +
      std::string(65536, 'a') +
      "\r\n400;chunk-signature="
      "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" +
      std::string(1024, 'a') +
      "\r\n0;chunk-signature="
      "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n";
  const std::string signature =
      "x-amz-trailer-signature:"
      "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n";
  const auto decode_with_trailer = [&](const std::string& trailer) {
    SignatureVerifier verifier(
        {.scope = "20130524/us-east-1/s3/aws4_request",
         .timestamp = "20130524T000000Z",
         .signature = "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e"},
        "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY");
    return DecodeBody(chunks + trailer, &verifier);
  };
  EXPECT_EQ(decode_with_trailer("x-amz-checksum-crc32c:sOO8/Q==\r\n" + signature),
            std::string(66560, 'a') + " x-amz-checksum-crc32c=sOO8/Q==");
  EXPECT_EQ(decode_with_trailer("x-amz-checksum-crc32c:AAAAAA==\r\n" + signature),
            "SignatureDoesNotMatch");
  EXPECT_EQ(decode_with_trailer("x-amz-checksum-crc32c:sOO8/Q==\r\n\r\n"), "SignatureDoesNotMatch");
}

}  // namespace
}  // namespace rackfs::s3
