#include "protocol/mutation_size.h"

#include <openssl/sha.h>

#include "common/path.h"

namespace rackfs {

std::string ComputePathDigest(std::span<const std::string_view> components) {
  const std::string path = JoinPath(components);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(path.data()), path.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

}  // namespace rackfs
