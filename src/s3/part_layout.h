#pragma once

#include <cstdint>
#include <vector>

#include "rackfs/types.h"

// The part boundaries of an object that a multipart upload has produced.

namespace rackfs::s3 {

// Returns the attribute that stores `part_sizes`, or none if they are empty or too irregular.
Attributes EncodePartSizes(const std::vector<uint64_t>& part_sizes);

// Returns no sizes if none are stored or `file` has changed since. It is then served as one part.
std::vector<uint64_t> GetPartSizes(const FileInfo& file);

}  // namespace rackfs::s3
