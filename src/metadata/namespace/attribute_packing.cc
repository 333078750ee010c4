#include "metadata/namespace/attribute_packing.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

namespace rackfs::metadata {
namespace {

// A code below kFirstRunCode is itself. A run code has the alphabet and the length of the digits
// that follow it. A phrase code is an index of the dictionary. kEscapeCode precedes any other byte.
constexpr uint8_t kFirstRunCode = 0x80;
constexpr uint8_t kFirstPhraseCode = 0xC0;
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
static_assert(kKeys.size() + kPhrases.size() <= kEscapeCode - kFirstPhraseCode);

struct Dictionary {
  Dictionary() {
    // With the tags and the length that surround a key in a proto::Attribute.
    for (const std::string key : kKeys) {
      phrases.push_back(std::string{'\x0A', static_cast<char>(key.size())} + key + '\x12');
    }
    phrases.insert(phrases.end(), kPhrases.begin(), kPhrases.end());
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
  std::vector<std::string> phrases;
  std::array<std::vector<size_t>, 256> indexes_by_first_byte;
  // Negative for a byte outside the alphabet.
  std::array<std::array<int8_t, 256>, kAlphabets.size()> digit_values{};
};

const Dictionary& GetDictionary() {
  static const auto* const kDictionary = new Dictionary();
  return *kDictionary;
}

// These two encode a prefix of `bytes` and return its length, or return zero.

size_t PackPhrase(const Dictionary& dictionary, std::string_view bytes, std::string& output) {
  for (const size_t index : dictionary.indexes_by_first_byte[static_cast<uint8_t>(bytes[0])]) {
    if (!bytes.starts_with(dictionary.phrases[index])) continue;
    output += static_cast<char>(kFirstPhraseCode + index);
    return dictionary.phrases[index].size();
  }
  return 0;
}

size_t PackRun(const Dictionary& dictionary, std::string_view bytes, std::string& output) {
  bytes = bytes.substr(0, kMinRunLength + kRunLengthCount - 1);
  std::array<size_t, kAlphabets.size()> lengths = {};
  for (size_t alphabet = 0; alphabet < kAlphabets.size(); ++alphabet) {
    size_t& length = lengths[alphabet];
    while (length < bytes.size() && dictionary.GetDigitValue(alphabet, bytes[length]) >= 0)
      ++length;
  }
  const size_t alphabet = std::ranges::max_element(lengths) - lengths.begin();
  const size_t length = lengths[alphabet];
  if (length < kMinRunLength) return 0;
  output += static_cast<char>(kFirstRunCode + alphabet * kRunLengthCount + length - kMinRunLength);
  for (size_t index = 0; index < length; index += 2) {
    const int low = dictionary.GetDigitValue(alphabet, bytes[index]);
    const int high = index + 1 < length ? dictionary.GetDigitValue(alphabet, bytes[index + 1]) : 0;
    output += static_cast<char>(high << 4 | low);
  }
  return length;
}

}  // namespace

std::string PackAttributes(std::string_view bytes) {
  const Dictionary& dictionary = GetDictionary();
  std::string output;
  output.reserve(bytes.size());
  while (!bytes.empty()) {
    size_t length = PackPhrase(dictionary, bytes, output);
    if (length == 0) length = PackRun(dictionary, bytes, output);
    if (length == 0) {
      if (static_cast<uint8_t>(bytes[0]) >= kFirstRunCode) output += static_cast<char>(kEscapeCode);
      output += bytes[length++];
    }
    bytes.remove_prefix(length);
  }
  return output;
}

std::string UnpackAttributes(std::string_view packed_bytes) {
  const Dictionary& dictionary = GetDictionary();
  std::string output;
  output.reserve(3 * packed_bytes.size());
  for (size_t position = 0; position < packed_bytes.size();) {
    const auto code = static_cast<uint8_t>(packed_bytes[position++]);
    if (code < kFirstRunCode) {
      output += static_cast<char>(code);
    } else if (code == kEscapeCode) {
      output += packed_bytes[position++];
    } else if (code >= kFirstPhraseCode) {
      output += dictionary.phrases[code - kFirstPhraseCode];
    } else {
      const std::string_view alphabet = kAlphabets[(code - kFirstRunCode) / kRunLengthCount];
      const size_t length = (code - kFirstRunCode) % kRunLengthCount + kMinRunLength;
      for (size_t index = 0; index < length; ++index) {
        const auto pair = static_cast<uint8_t>(packed_bytes[position + index / 2]);
        output += alphabet[index % 2 == 0 ? pair & 0xF : pair >> 4];
      }
      position += (length + 1) / 2;
    }
  }
  return output;
}

}  // namespace rackfs::metadata
