#include "http/exchange.h"

namespace rackfs::http {

std::optional<std::string> FindField(const Fields& fields, std::string_view name) {
  const auto field = fields.find(name);
  if (field == fields.end()) return std::nullopt;
  return field->second;
}

}  // namespace rackfs::http
