#pragma once

#include <cstddef>
#include <cstdint>

namespace rackfs {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline constexpr size_t kReplicaCount = 3;

inline constexpr uint64_t kMinChunkBytes = 1 * kMiB;
inline constexpr uint64_t kMaxChunkBytes = 1 * kGiB;

// The largest range that one checksum covers.
inline constexpr uint64_t kBlockBytes = 64 * kKiB;

// The largest range of one WriteChunk or ReadChunk request.
inline constexpr uint64_t kMaxFrameBytes = 4 * kMiB;

// The largest write credit, and the largest disk write of a replica.
inline constexpr uint64_t kWriteBurstBytes = 8 * kMiB;

// The largest record append or atomic write at an offset.
inline constexpr uint64_t kMaxAtomicWriteBytes = 64 * kMiB;

inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 50;
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxPathBytes = 4096;
inline constexpr size_t kMaxPathDepth = 128;

// The total size of the keys and values of one file's attributes.
inline constexpr size_t kMaxAttributeBytes = 8 * kKiB;

// The fraction of each host, disk and rack uplink that background copies may use.
inline constexpr double kBackgroundBandwidthFraction = 0.25;

}  // namespace rackfs
