#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "rackfs/buffer.h"
#include "s3/checksums.h"
#include "s3/md5_workers.h"

namespace rackfs::s3 {

// Computes the MD5 and other digests of a sequence of blocks. MD5 is the slowest step of an upload,
// so it runs on Md5Workers.
class ContentHasher {
 public:
  explicit ContentHasher(const std::set<Algorithm>& other_algorithms);

  void AddBlock(const Buffer& block);
  // Call at most once.
  std::map<Algorithm, std::string> FinishDigests();

 private:
  std::map<Algorithm, Hasher> other_hashers_;
  const std::shared_ptr<Md5Workers::Stream> md5_stream_ = std::make_shared<Md5Workers::Stream>();
};

}  // namespace rackfs::s3
