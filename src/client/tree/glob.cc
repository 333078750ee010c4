#include "client/tree/glob.h"

#include <clocale>
#include <cwctype>
#include <optional>
#include <string>

#include <boost/locale/utf.hpp>

namespace rackfs {
namespace {

// Removes the first character of `text`, which must not be empty.
char32_t ConsumeCharacter(std::string_view& text) {
  namespace utf = boost::locale::utf;
  // No UTF-8 sequence encodes a surrogate.
  constexpr char32_t kFirstRawByte = 0xdc00;
  const auto* end = text.begin();
  utf::code_point character = utf::utf_traits<char>::decode(end, text.end());
  if (character == utf::illegal || character == utf::incomplete) {
    character = kFirstRawByte + static_cast<unsigned char>(text.front());
    end = text.begin() + 1;
  }
  text = {end, text.end()};
  return character;
}

char32_t ConsumeLiteral(std::string_view& glob) {
  if (glob.size() > 1 && glob.front() == '\\') glob.remove_prefix(1);
  return ConsumeCharacter(glob);
}

bool IsInClass(char32_t character, const std::string& class_name) {
  static auto* const kUtf8Locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (kUtf8Locale == nullptr) return iswctype(character, wctype(class_name.c_str())) != 0;
  return iswctype_l(character, wctype_l(class_name.c_str(), kUtf8Locale), kUtf8Locale) != 0;
}

// Removes the "[...]" at the start of `glob`, and returns whether it has `character`. Returns
// nullopt, and removes nothing, if there is none.
std::optional<bool> ConsumeSet(std::string_view& glob, char32_t character) {
  if (!glob.starts_with('[')) return std::nullopt;
  std::string_view rest = glob.substr(1);
  const bool is_negated = rest.starts_with('!') || rest.starts_with('^');
  if (is_negated) rest.remove_prefix(1);
  bool is_member = false;
  for (bool is_first = true; is_first || !rest.starts_with(']'); is_first = false) {
    if (rest.empty()) return std::nullopt;
    const size_t class_end = rest.starts_with("[:") ? rest.find(":]", 2) : std::string_view::npos;
    if (class_end != std::string_view::npos) {
      is_member |= IsInClass(character, std::string(rest.substr(2, class_end - 2)));
      rest.remove_prefix(class_end + 2);
      continue;
    }
    const char32_t first = ConsumeLiteral(rest);
    char32_t last = first;
    if (rest.size() > 1 && rest[0] == '-' && rest[1] != ']') {
      rest.remove_prefix(1);
      last = ConsumeLiteral(rest);
    }
    is_member |= first <= character && character <= last;
  }
  glob = rest.substr(1);
  return is_member != is_negated;
}

// Removes one element other than "*" from `glob`, and one character from `path`.
bool ConsumeMatch(std::string_view& glob, std::string_view& path) {
  const char32_t character = ConsumeCharacter(path);
  if (glob.starts_with('?')) {
    glob.remove_prefix(1);
    return character != '/';
  }
  if (const std::optional<bool> is_member = ConsumeSet(glob, character)) {
    return *is_member && character != '/';
  }
  return !glob.empty() && ConsumeLiteral(glob) == character;
}

}  // namespace

bool MatchesGlob(std::string_view glob, std::string_view path) {
  // What follows the last "*" in each argument. A mismatch gives that "*" one more character.
  std::string_view glob_after_star;
  std::string_view path_after_star;
  while (!glob.empty() || !path.empty()) {
    if (glob.starts_with('*')) {
      glob.remove_prefix(1);
      glob_after_star = glob;
      path_after_star = path;
    } else if (path.empty() || !ConsumeMatch(glob, path)) {
      if (path_after_star.empty() || ConsumeCharacter(path_after_star) == '/') return false;
      glob = glob_after_star;
      path = path_after_star;
    }
  }
  return true;
}

}  // namespace rackfs
