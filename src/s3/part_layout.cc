#include "s3/part_layout.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "s3/object_metadata.h"

namespace rackfs::s3 {
namespace {

// Runs of equal parts, as in "12x8388608 1x100".
constexpr const char* kPartsAttribute = "s3.parts";
// Half of the attribute space that the headers leave.
constexpr size_t kMaxPartsAttributeBytes = 512;

}  // namespace

Attributes EncodePartSizes(const std::vector<uint64_t>& part_sizes) {
  std::string text;
  for (auto start = part_sizes.begin(); start != part_sizes.end();) {
    const auto end =
        std::find_if(start, part_sizes.end(), [&](uint64_t size) { return size != *start; });
    absl::StrAppend(&text, text.empty() ? "" : " ", end - start, "x", *start);
    start = end;
  }
  if (text.empty() || text.size() > kMaxPartsAttributeBytes) return {};
  return {{kPartsAttribute, text}};
}

std::vector<uint64_t> GetPartSizes(const FileInfo& file) {
  const auto attribute = file.attributes.find(kPartsAttribute);
  if (attribute == file.attributes.end() || !FindPublishedDigest(file)) return {};
  std::vector<uint64_t> part_sizes;
  uint64_t total_size = 0;
  for (const absl::string_view run : absl::StrSplit(attribute->second, ' ')) {
    const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(run, 'x');
    uint64_t count = 0;
    uint64_t size = 0;
    if (!absl::SimpleAtoi(fields.first, &count) || !absl::SimpleAtoi(fields.second, &size) ||
        count == 0 || count > kMaxPartNumber - part_sizes.size() ||
        size > (file.size - total_size) / count) {
      return {};
    }
    part_sizes.insert(part_sizes.end(), count, size);
    total_size += count * size;
  }
  if (total_size != file.size) return {};
  return part_sizes;
}

}  // namespace rackfs::s3
