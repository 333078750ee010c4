#include "simulation/harness/disk_damage.h"

#include <absl/strings/str_format.h>

#include "common/check.h"
#include "common/constants.h"

namespace rackfs {
namespace {

constexpr size_t kSectorBytes = SimulatedInode::kSectorBytes;

}  // namespace

std::string DamageRandomFile(SimulatedDisk& disk, SeededRandom& random) {
  std::vector<std::string> paths = disk.ListFiles();
  std::erase_if(paths, [](const std::string& path) { return path.find('/') == std::string::npos; });
  if (paths.empty()) return "";
  const std::string& path = random.ChooseElement(paths);
  const std::string content = *disk.ReadFile(path);
  if (content.empty()) return "";

  // Headers and indexes are near the ends of a file.
  const uint64_t distance = random.GetLogUniform(content.size());
  const uint64_t offset = random.ChooseValue(
      {distance - 1, content.size() - distance, random.GetBelow(content.size())});
  const uint64_t sector_offset = offset / kSectorBytes * kSectorBytes;
  const auto describe = [&](const char* damage, const absl::Status& status) {
    RACKFS_CHECK(status.ok());
    return absl::StrFormat("damage=%s path=%s offset=%d size=%d", damage, path, offset,
                           content.size());
  };
  switch (random.GetBelow(8)) {
    case 0:
      return describe("zeroed_sector",
                      disk.OverwriteBytes(path, sector_offset, std::string(kSectorBytes, '\0')));
    case 1:
      return describe("random_bytes",
                      disk.OverwriteBytes(path, sector_offset, random.GetBytes(kBlockBytes)));
    case 2: {
      const std::string source = *disk.ReadFile(random.ChooseElement(paths));
      const size_t source_offset = random.GetBelow(source.size() / kSectorBytes + 1) * kSectorBytes;
      return describe(
          "misdirected_write",
          disk.OverwriteBytes(path, sector_offset, source.substr(source_offset, kSectorBytes)));
    }
    case 3:
      return describe("truncation", disk.TruncateFile(path, offset));
    case 4:
      return describe("deletion", disk.RemoveFile(path));
    default:
      return describe("bit_flip", disk.FlipBit(path, offset));
  }
}

void ExchangeDisks(SimulatedDisk& first, SimulatedDisk& second) {
  const SimulatedDisk::Image first_image = first.SaveImage();
  first.RestoreImage(second.SaveImage());
  second.RestoreImage(first_image);
}

}  // namespace rackfs
