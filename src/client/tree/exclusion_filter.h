#pragma once

#include <string>
#include <vector>

#include <absl/status/statusor.h>

namespace rackfs {

// The patterns of TreeTransferOptions::excluded_patterns.
//
// Thread ownership: immutable.
class ExclusionFilter {
 public:
  // Returns InvalidArgument for a pattern that can match no path, contains "**" or "{a,b}", or
  // begins with one of `roots`, which are the paths of the compared trees. Such a pattern would not
  // protect from deletion what its author expects.
  static absl::StatusOr<ExclusionFilter> ParsePatterns(const std::vector<std::string>& patterns,
                                                       const std::vector<std::string>& roots);

  // `path` is relative to the root of the tree. Its ancestors are not checked.
  bool IsExcluded(const std::string& path, bool is_directory) const;

 private:
  struct Pattern {
    std::string glob;
    size_t component_count = 0;
    bool is_anchored = false;
    bool requires_directory = false;
  };

  std::vector<Pattern> patterns_;
};

}  // namespace rackfs
