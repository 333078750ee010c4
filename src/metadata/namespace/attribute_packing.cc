#include "metadata/namespace/attribute_packing.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <absl/strings/escaping.h>
#include <google/protobuf/io/coded_stream.h>

namespace rackfs::metadata {
namespace {

// A code below kFirstRunCode is itself. A run code has the alphabet and the length of the digits
// that follow it. A phrase code is an index of kPhrases. A Base64 code is an index of kDigestSizes,
// and the decoded bytes follow. A key code is an index of kKeys, and starts an attribute whose
// value ends at the next key code, at kEndCode or with the input. kEscapeCode precedes any other
// byte.
constexpr uint8_t kFirstRunCode = 0x80;
constexpr uint8_t kFirstPhraseCode = 0xC0;
constexpr uint8_t kFirstBase64Code = 0xD8;
constexpr uint8_t kFirstKeyCode = 0xE0;
constexpr uint8_t kEndCode = 0xFE;
constexpr uint8_t kEscapeCode = 0xFF;

constexpr std::array<std::string_view, 2> kAlphabets = {"0123456789abcdef", "0123456789 -.:,/"};
constexpr size_t kMinRunLength = 4;
constexpr size_t kRunLengthCount = (kFirstPhraseCode - kFirstRunCode) / kAlphabets.size();

constexpr std::array kKeys = {"digest.md5",
                              "digest.sha1",
                              "digest.sha256",
                              "digest.sha512",
                              "posix.gid",
                              "posix.mode",
                              "posix.symlink",
                              "posix.uid",
                              "s3.digest",
                              "s3.header.cache-control",
                              "s3.header.content-disposition",
                              "s3.header.content-encoding",
                              "s3.header.content-type",
                              "s3.parts"};
// The checksum algorithms of S3, the default content types of its clients, and the top-level types.
constexpr std::array kPhrases = {" crc32 ",
                                 " crc32c ",
                                 " crc64nvme ",
                                 " sha1 ",
                                 " sha256 ",
                                 "application/octet-stream",
                                 "binary/octet-stream",
                                 "application/",
                                 "audio/",
                                 "image/",
                                 "text/",
                                 "video/",
                                 "s3.header.x-amz-meta-"};
// The bytes of a CRC-32, CRC-64, MD5, SHA-1 and SHA-256. The Base64 of each ends in "=".
constexpr std::array<size_t, 5> kDigestSizes = {4, 8, 16, 20, 32};
static_assert(kPhrases.size() <= kFirstBase64Code - kFirstPhraseCode);
static_assert(kDigestSizes.size() <= kFirstKeyCode - kFirstBase64Code);
static_assert(kKeys.size() <= kEndCode - kFirstKeyCode);

// The tags of FileInfo.attributes, Attribute.key and Attribute.value.
constexpr char kAttributeTag = 0x4A;
constexpr char kKeyTag = 0x0A;
constexpr char kValueTag = 0x12;

struct Dictionary {
  Dictionary() {
    for (size_t index = 0; index < phrases.size(); ++index) {
      indexes_by_first_byte[static_cast<uint8_t>(phrases[index][0])].push_back(index);
    }
    for (size_t alphabet = 0; alphabet < kAlphabets.size(); ++alphabet) {
      digit_values[alphabet].fill(-1);
      for (int8_t value = 0; const char digit : kAlphabets[alphabet]) {
        digit_values[alphabet][static_cast<uint8_t>(digit)] = value++;
      }
    }
  }

  int GetDigitValue(size_t alphabet, char digit) const {
    return digit_values[alphabet][static_cast<uint8_t>(digit)];
  }

  // A phrase precedes its own prefixes.
  std::vector<std::string> phrases{kPhrases.begin(), kPhrases.end()};
  std::array<std::vector<size_t>, 256> indexes_by_first_byte;
  // Negative for a byte outside the alphabet.
  std::array<std::array<int8_t, 256>, kAlphabets.size()> digit_values{};
};

const Dictionary& GetDictionary() {
  static const auto* const kDictionary = new Dictionary();
  return *kDictionary;
}

void AppendField(char tag, std::string_view content, std::string& output) {
  output += tag;
  size_t length = content.size();
  for (; length >= 0x80; length >>= 7) output += static_cast<char>(length | 0x80);
  output += static_cast<char>(length);
  output += content;
}

std::string EncodeAttribute(std::string_view key, std::string_view value) {
  std::string fields;
  AppendField(kKeyTag, key, fields);
  AppendField(kValueTag, value, fields);
  std::string attribute;
  AppendField(kAttributeTag, fields, attribute);
  return attribute;
}

// Removes a field from the start of `bytes`, and returns its content. Returns nullopt unless
// AppendField() would encode it so.
std::optional<std::string_view> TakeField(char tag, std::string_view& bytes) {
  if (!bytes.starts_with(tag)) return std::nullopt;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()) + 1,
                                               static_cast<int>(bytes.size()) - 1);
  uint64_t length = 0;
  if (!input.ReadVarint64(&length)) return std::nullopt;
  const size_t offset = 1 + google::protobuf::io::CodedOutputStream::VarintSize64(length);
  if (std::cmp_not_equal(offset - 1, input.CurrentPosition()) || length > bytes.size() - offset) {
    return std::nullopt;
  }
  const std::string_view content = bytes.substr(offset, length);
  bytes.remove_prefix(offset + length);
  return content;
}

// These three encode a prefix of `bytes` and return its length, or return zero.

size_t PackPhrase(const Dictionary& dictionary, std::string_view bytes, std::string& output) {
  for (const size_t index : dictionary.indexes_by_first_byte[static_cast<uint8_t>(bytes[0])]) {
    if (!bytes.starts_with(dictionary.phrases[index])) continue;
    output += static_cast<char>(kFirstPhraseCode + index);
    return dictionary.phrases[index].size();
  }
  return 0;
}

size_t PackBase64(std::string_view bytes, std::string& output) {
  for (size_t index = 0; index < kDigestSizes.size(); ++index) {
    const size_t length = (kDigestSizes[index] + 2) / 3 * 4;
    if (length > bytes.size() || bytes[length - 1] != '=') continue;
    const std::string text(bytes.substr(0, length));
    std::string digest;
    if (!absl::Base64Unescape(text, &digest) || digest.size() != kDigestSizes[index] ||
        absl::Base64Escape(digest) != text) {
      continue;
    }
    output += static_cast<char>(kFirstBase64Code + index);
    output += digest;
    return length;
  }
  return 0;
}

size_t PackRun(const Dictionary& dictionary, std::string_view bytes, std::string& output) {
  const size_t max_length = std::min(bytes.size(), kMinRunLength + kRunLengthCount - 1);
  std::array<size_t, kAlphabets.size()> lengths = {};
  for (size_t alphabet = 0; alphabet < kAlphabets.size(); ++alphabet) {
    size_t& length = lengths[alphabet];
    while (length < max_length && dictionary.GetDigitValue(alphabet, bytes[length]) >= 0) ++length;
  }
  const size_t alphabet = std::ranges::max_element(lengths) - lengths.begin();
  size_t length = lengths[alphabet];
  // The last digit of an odd run takes a whole byte, which it can share in the next run.
  if (length % 2 == 1 && length < bytes.size() && dictionary.GetDigitValue(0, bytes[length]) >= 0) {
    --length;
  }
  if (length < kMinRunLength) return 0;
  output += static_cast<char>(kFirstRunCode + alphabet * kRunLengthCount + length - kMinRunLength);
  for (size_t index = 0; index < length; index += 2) {
    const int low = dictionary.GetDigitValue(alphabet, bytes[index]);
    const int high = index + 1 < length ? dictionary.GetDigitValue(alphabet, bytes[index + 1]) : 0;
    output += static_cast<char>(high << 4 | low);
  }
  return length;
}

// Packs the first code of `bytes`, and removes what that covers.
void PackText(const Dictionary& dictionary, std::string_view& bytes, std::string& output) {
  size_t length = PackPhrase(dictionary, bytes, output);
  if (length == 0) length = PackBase64(bytes, output);
  if (length == 0) length = PackRun(dictionary, bytes, output);
  if (length == 0) {
    if (static_cast<uint8_t>(bytes[0]) >= kFirstRunCode) output += static_cast<char>(kEscapeCode);
    output += bytes[length++];
  }
  bytes.remove_prefix(length);
}

// Packs and removes the first attribute of `bytes`. Returns false unless its key is in kKeys.
bool PackKnownAttribute(const Dictionary& dictionary, std::string_view& bytes,
                        std::string& output) {
  std::string_view rest = bytes;
  std::string_view fields = TakeField(kAttributeTag, rest).value_or("");
  const auto* const key = std::ranges::find(kKeys, TakeField(kKeyTag, fields).value_or(""));
  std::optional<std::string_view> value = TakeField(kValueTag, fields);
  if (key == kKeys.end() || !value || !fields.empty()) return false;
  output += static_cast<char>(kFirstKeyCode + (key - kKeys.begin()));
  while (!value->empty()) PackText(dictionary, *value, output);
  bytes = rest;
  return true;
}

// Unpacks and removes the codes of `packed_bytes` up to a key code or kEndCode.
std::string UnpackText(std::string_view& packed_bytes) {
  std::string output;
  output.reserve(3 * packed_bytes.size());
  while (!packed_bytes.empty()) {
    const auto code = static_cast<uint8_t>(packed_bytes[0]);
    if (code >= kFirstKeyCode && code != kEscapeCode) break;
    const std::string_view operand = packed_bytes.substr(1);
    size_t operand_bytes = 0;
    if (code < kFirstRunCode) {
      output += static_cast<char>(code);
    } else if (code == kEscapeCode) {
      output += operand[operand_bytes++];
    } else if (code >= kFirstBase64Code) {
      operand_bytes = kDigestSizes[code - kFirstBase64Code];
      output += absl::Base64Escape(std::string(operand.substr(0, operand_bytes)));
    } else if (code >= kFirstPhraseCode) {
      output += kPhrases[code - kFirstPhraseCode];
    } else {
      const std::string_view alphabet = kAlphabets[(code - kFirstRunCode) / kRunLengthCount];
      const size_t length = (code - kFirstRunCode) % kRunLengthCount + kMinRunLength;
      for (size_t index = 0; index < length; ++index) {
        const auto pair = static_cast<uint8_t>(operand[index / 2]);
        output += alphabet[index % 2 == 0 ? pair & 0xF : pair >> 4];
      }
      operand_bytes = (length + 1) / 2;
    }
    packed_bytes = operand.substr(operand_bytes);
  }
  return output;
}

}  // namespace

std::string PackAttributes(std::string_view bytes) {
  const Dictionary& dictionary = GetDictionary();
  std::string output;
  output.reserve(bytes.size());
  for (bool is_in_value = false; !bytes.empty();) {
    if (PackKnownAttribute(dictionary, bytes, output)) {
      is_in_value = true;
      continue;
    }
    if (std::exchange(is_in_value, false)) output += static_cast<char>(kEndCode);
    // A run or a digest must not cover the tag of the next attribute.
    std::string_view rest = bytes;
    if (!TakeField(kAttributeTag, rest)) rest = {};
    std::string_view text = bytes.substr(0, bytes.size() - rest.size());
    while (!text.empty()) PackText(dictionary, text, output);
    bytes = rest;
  }
  return output;
}

std::string UnpackAttributes(std::string_view packed_bytes) {
  std::string output = UnpackText(packed_bytes);
  while (!packed_bytes.empty()) {
    const auto code = static_cast<uint8_t>(packed_bytes[0]);
    packed_bytes.remove_prefix(1);
    const std::string text = UnpackText(packed_bytes);
    output += code == kEndCode ? text : EncodeAttribute(kKeys[code - kFirstKeyCode], text);
  }
  return output;
}

}  // namespace rackfs::metadata
