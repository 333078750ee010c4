// Serves disks with a volatile write cache as FUSE files, for use below loop devices.
//
//   volatile_disk_server MOUNT_POINT FLUSH_MICROSECONDS READ_MICROSECONDS SIZE_MIB...
//
// The files are `0`, `1`, ... and `control`, which accepts these commands:
//   cut MASK                  Fails all further requests of the disks in MASK, at one instant.
//   restore MASK PERCENT UNIT Keeps PERCENT of the unflushed writes, chosen per UNIT bytes (0: per
//                             write), and serves requests again.
//   tear MASK MODE            The next restore leaves the first 4 KiB of the last unflushed write
//   of a
//                             rackfs record garbled (MODE 1), or unreadable until rewritten (MODE
//                             2).
//   latency MASK MICROSECONDS Sets the duration of a flush.
//   seek MASK MICROSECONDS    Serializes reads at 150 MB/s, with this delay for a non-sequential
//   one. ignore MASK FLAG          With FLAG 1, flushes succeed without effect. Validates a
//   checker.
// Reading `control` returns the number of discarded bytes and of torn sectors.
#define FUSE_USE_VERSION 312
#include <fuse_lowlevel.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <deque>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <vector>

struct CachedWrite {
  uint64_t sequence, offset;
  std::string old_bytes, new_bytes;
};

struct Disk {
  std::mutex mutex;
  char* image;
  uint64_t size, last_sequence = 0;
  std::deque<CachedWrite> cache;
  std::atomic<uint64_t> flush_microseconds;
  bool ignores_flushes = false;
  uint64_t tear_mode = 0;
  std::mutex head_mutex;
  std::atomic<uint64_t> seek_microseconds = 0;
  uint64_t head_offset = 0;
  std::set<uint64_t> unreadable_offsets;
};

constexpr fuse_ino_t kControlInode = 2, kFirstDiskInode = 3;
std::deque<Disk> disks;
std::atomic<uint64_t> cut_mask, discarded_bytes, torn_count;
int read_microseconds;

bool IsCut(fuse_ino_t inode) { return cut_mask >> (inode - kFirstDiskInode) & 1; }

struct stat GetAttributes(fuse_ino_t inode) {
  struct stat attributes{};
  attributes.st_ino = inode;
  attributes.st_nlink = 1;
  attributes.st_mode = inode == FUSE_ROOT_ID ? S_IFDIR | 0700 : S_IFREG | 0600;
  if (inode >= kFirstDiskInode) attributes.st_size = disks[inode - kFirstDiskInode].size;
  return attributes;
}

// Recognizes a replica record by its magic number, and a log record by its sector indexes.
bool IsRecord(const std::string& bytes) {
  if (bytes.size() < 4096) return false;
  uint32_t words[1024];
  memcpy(words, bytes.data(), sizeof(words));
  return words[1] == 0x43524b52 ||
         (words[2] == 0 && words[130] == 1 && words[258] == 2 && words[1] == words[129]);
}

void RestoreDisk(Disk& disk, uint64_t percent, uint64_t unit_bytes) {
  std::mt19937_64 random(std::random_device{}());
  for (auto write = disk.cache.rbegin(); write != disk.cache.rend(); ++write) {
    memcpy(disk.image + write->offset, write->old_bytes.data(), write->old_bytes.size());
  }
  for (const CachedWrite& write : disk.cache) {
    const uint64_t size = write.new_bytes.size(), step = unit_bytes ? unit_bytes : size;
    for (uint64_t offset = 0; offset < size; offset += step) {
      const uint64_t length = std::min(step, size - offset);
      if (random() % 100 < percent) {
        memcpy(disk.image + write.offset + offset, write.new_bytes.data() + offset, length);
      } else {
        discarded_bytes += length;
      }
    }
  }
  for (auto write = disk.cache.rbegin(); disk.tear_mode != 0 && write != disk.cache.rend();
       ++write) {
    if (!IsRecord(write->new_bytes)) continue;
    for (int index = 2000; index < 4096; ++index) disk.image[write->offset + index] = random();
    if (disk.tear_mode == 2) disk.unreadable_offsets.insert(write->offset);
    ++torn_count;
    break;
  }
  disk.tear_mode = 0;
  disk.cache.clear();
}

void RunCommand(const std::string& line) {
  char name[16] = {};
  uint64_t mask = 0, first = 0, second = 0;
  sscanf(line.c_str(), "%15s %lu %lu %lu", name, &mask, &first, &second);
  const std::string command = name;
  if (command == "cut") cut_mask |= mask;
  for (size_t index = 0; index < disks.size(); ++index) {
    if (!(mask >> index & 1)) continue;
    const std::lock_guard lock(disks[index].mutex);
    if (command == "restore") RestoreDisk(disks[index], first, second);
    if (command == "seek") disks[index].seek_microseconds = first;
    if (command == "tear") disks[index].tear_mode = first;
    if (command == "latency") disks[index].flush_microseconds = first;
    if (command == "ignore") disks[index].ignores_flushes = first;
  }
  if (command == "restore") cut_mask &= ~mask;
}

int main(int argc, char** argv) {
  read_microseconds = atoi(argv[3]);
  for (int index = 4; index < argc; ++index) {
    Disk& disk = disks.emplace_back();
    disk.size = strtoull(argv[index], nullptr, 10) << 20;
    disk.flush_microseconds = atoi(argv[2]);
    disk.image = static_cast<char*>(mmap(nullptr, disk.size, PROT_READ | PROT_WRITE,
                                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  }
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t request, fuse_ino_t, const char* name) {
    fuse_entry_param entry{};
    entry.ino = strcmp(name, "control") == 0 ? kControlInode : kFirstDiskInode + atoi(name);
    if (entry.ino >= kFirstDiskInode + disks.size()) return void(fuse_reply_err(request, ENOENT));
    entry.attr = GetAttributes(entry.ino);
    entry.attr_timeout = entry.entry_timeout = 1e6;
    fuse_reply_entry(request, &entry);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    const struct stat attributes = GetAttributes(inode);
    fuse_reply_attr(request, &attributes, 1e6);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
    file->direct_io = 1;
    fuse_reply_open(request, file);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                       fuse_file_info*) {
    if (inode == kControlInode) {
      const std::string text =
          offset == 0 ? std::to_string(discarded_bytes) + " " + std::to_string(torn_count) : "";
      return void(fuse_reply_buf(request, text.data(), text.size()));
    }
    if (IsCut(inode)) return void(fuse_reply_err(request, EIO));
    if (read_microseconds) usleep(read_microseconds);
    Disk& disk = disks[inode - kFirstDiskInode];
    if (disk.seek_microseconds) {
      const std::lock_guard head_lock(disk.head_mutex);
      const bool is_sequential = offset - disk.head_offset < 1 << 20;
      usleep((is_sequential ? offset - disk.head_offset : disk.seek_microseconds * 150) / 150 +
             size / 150);
      disk.head_offset = offset + size;
    }
    const std::lock_guard lock(disk.mutex);
    const auto unreadable = disk.unreadable_offsets.lower_bound(offset / 4096 * 4096);
    if (unreadable != disk.unreadable_offsets.end() && *unreadable < offset + size)
      return void(fuse_reply_err(request, EIO));
    fuse_reply_buf(request, disk.image + offset, std::min<uint64_t>(size, disk.size - offset));
  };
  operations.write = [](fuse_req_t request, fuse_ino_t inode, const char* data, size_t size,
                        off_t offset, fuse_file_info*) {
    if (inode == kControlInode) {
      RunCommand({data, size});
    } else {
      Disk& disk = disks[inode - kFirstDiskInode];
      const std::lock_guard lock(disk.mutex);
      if (IsCut(inode)) return void(fuse_reply_err(request, EIO));
      disk.cache.push_back({++disk.last_sequence,
                            static_cast<uint64_t>(offset),
                            {disk.image + offset, size},
                            {data, size}});
      memcpy(disk.image + offset, data, size);
      disk.unreadable_offsets.erase(disk.unreadable_offsets.lower_bound(offset),
                                    disk.unreadable_offsets.lower_bound(offset + size));
    }
    fuse_reply_write(request, size);
  };
  // A flush covers the writes that completed before it started, and takes effect when it ends.
  operations.fsync = [](fuse_req_t request, fuse_ino_t inode, int, fuse_file_info*) {
    Disk& disk = disks[inode - kFirstDiskInode];
    std::unique_lock lock(disk.mutex);
    const uint64_t sequence = disk.last_sequence;
    lock.unlock();
    if (!IsCut(inode)) usleep(disk.flush_microseconds);
    lock.lock();
    if (IsCut(inode)) return void(fuse_reply_err(request, EIO));
    while (!disk.ignores_flushes && !disk.cache.empty() && disk.cache.front().sequence <= sequence)
      disk.cache.pop_front();
    fuse_reply_err(request, 0);
  };
  fuse_args arguments = FUSE_ARGS_INIT(1, argv);
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof(operations), nullptr);
  if (session == nullptr || fuse_session_mount(session, argv[1]) != 0) return 2;
  fuse_loop_config* config = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(config, 64);
  return fuse_session_loop_mt(session, config);
}
