#pragma once

#include <pugixml.hpp>

#include <cstdint>
#include <string>

#include <absl/status/statusor.h>

#include "http/exchange.h"
#include "s3/checksums.h"
#include "s3/context.h"

namespace rackfs::s3 {

// A handle to an element of an XmlResponse.
class XmlElement {
 public:
  explicit XmlElement(pugi::xml_node node) : node_(node) {}

  XmlElement AddElement(const char* name) { return XmlElement(node_.append_child(name)); }

  // These append a child with text, and return this element.
  XmlElement& AddText(const std::string& name, const std::string& text);
  XmlElement& AddNumber(const char* name, uint64_t value);
  XmlElement& AddBoolean(const char* name, bool value);
  XmlElement& AddTime(const char* name, int64_t unix_ns);
  // Does nothing without a `checksum`.
  XmlElement& AddChecksum(const std::optional<Checksum>& checksum);
  // Also appends ChecksumType.
  XmlElement& AddObjectChecksum(const std::optional<Checksum>& checksum);
  // Appends ChecksumAlgorithm and ChecksumType.
  XmlElement& AddChecksumMethod(Algorithm algorithm, bool is_composite);
  // Appends an Owner or Initiator.
  XmlElement& AddAccount(const char* name, const std::string& account);
  // Appends the Code and Message of `status`.
  XmlElement& AddError(const absl::Status& status);

 protected:
  pugi::xml_node node_;
};

// A document and its root element.
class XmlResponse : public XmlElement {
 public:
  explicit XmlResponse(const char* root_name);

  absl::Status SendTo(http::Exchange& exchange, int status_code = 200,
                      http::Fields headers = {}) const;

 private:
  pugi::xml_document document_;
};

// Reads and parses the request body, whose root element must be `root_name`.
absl::StatusOr<pugi::xml_document> ReadXmlPayload(Context& context, const char* root_name);
// Returns MalformedXML unless `text` is a document with the root element `root_name`.
absl::StatusOr<pugi::xml_document> ParseXmlDocument(const std::string& text, const char* root_name);

// Returns all text of `element`. pugixml's accessors stop at a comment or a CDATA boundary.
absl::StatusOr<std::string> GetElementText(pugi::xml_node element);

}  // namespace rackfs::s3
