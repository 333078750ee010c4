#pragma once

#include <string_view>

namespace rackfs {

// Like fnmatch() with FNM_PATHNAME, but "?" and "[...]" match exactly one UTF-8 character, whatever
// the locale. A byte outside a UTF-8 sequence is a character of its own.
bool MatchesGlob(std::string_view glob, std::string_view path);

}  // namespace rackfs
