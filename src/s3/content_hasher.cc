#include "s3/content_hasher.h"

namespace rackfs::s3 {

ContentHasher::ContentHasher(const std::set<Algorithm>& other_algorithms) {
  for (const Algorithm algorithm : other_algorithms) other_hashers_.emplace(algorithm, algorithm);
}

void ContentHasher::AddBlock(const Buffer& block) {
  Md5Workers::GetInstance().AddBlock(md5_stream_, block);
  for (auto& [algorithm, hasher] : other_hashers_) hasher.AddBytes(block.GetView());
}

std::map<Algorithm, std::string> ContentHasher::FinishDigests() {
  std::map<Algorithm, std::string> digests = {
      {Algorithm::kMd5, Md5Workers::GetInstance().FinishDigest(*md5_stream_)}};
  for (auto& [algorithm, hasher] : other_hashers_) digests[algorithm] = hasher.FinishDigest();
  return digests;
}

}  // namespace rackfs::s3
