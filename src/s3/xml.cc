#include "s3/xml.h"

#include <charconv>
#include <sstream>

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include "s3/errors.h"
#include "s3/payload.h"

namespace rackfs::s3 {
namespace {

// Enough for 10,000 parts with checksums, or 1,000 keys of the greatest length.
constexpr uint64_t kMaxDocumentBytes = 4 * kMiB;
// The parsed form of the smallest element, "<a/>", has 64 bytes.
constexpr uint64_t kMemoryPerDocumentByte = 20;

// pugixml decodes a reference to zero, or one that overflows to it, as the end of the text.
bool HasInvalidCharacterReference(std::string_view text) {
  for (size_t index = text.find("&#"); index != std::string_view::npos; index = text.find("&#")) {
    text.remove_prefix(index + 2);
    const bool is_hexadecimal = text.starts_with('x');
    uint32_t code_point = 1;
    const std::from_chars_result result = std::from_chars(
        text.begin() + (is_hexadecimal ? 1 : 0), text.end(), code_point, is_hexadecimal ? 16 : 10);
    if (code_point == 0 || result.ec == std::errc::result_out_of_range) return true;
  }
  return false;
}

}  // namespace

XmlElement& XmlElement::AddText(const std::string& name, const std::string& text) {
  node_.append_child(name.c_str()).text() = text.c_str();
  return *this;
}

XmlElement& XmlElement::AddNumber(const char* name, uint64_t value) {
  return AddText(name, std::to_string(value));
}

XmlElement& XmlElement::AddBoolean(const char* name, bool value) {
  return AddText(name, value ? "true" : "false");
}

XmlElement& XmlElement::AddTime(const char* name, int64_t unix_ns) {
  // Whole seconds, so that it equals the Last-Modified header.
  return AddText(name, absl::FormatTime("%E4Y-%m-%dT%H:%M:%S.000Z", absl::FromUnixNanos(unix_ns),
                                        absl::UTCTimeZone()));
}

XmlElement& XmlElement::AddChecksum(const std::optional<Checksum>& checksum) {
  if (!checksum) return *this;
  return AddText("Checksum" + GetAlgorithmName(checksum->algorithm), checksum->value);
}

XmlElement& XmlElement::AddObjectChecksum(const std::optional<Checksum>& checksum) {
  if (!checksum) return *this;
  return AddChecksum(checksum).AddText("ChecksumType",
                                       GetChecksumTypeName(checksum->IsComposite()));
}

XmlElement& XmlElement::AddChecksumMethod(Algorithm algorithm, bool is_composite) {
  return AddText("ChecksumAlgorithm", GetAlgorithmName(algorithm))
      .AddText("ChecksumType", GetChecksumTypeName(is_composite));
}

XmlElement& XmlElement::AddAccount(const char* name, const std::string& account) {
  AddElement(name).AddText("ID", account).AddText("DisplayName", account);
  return *this;
}

XmlElement& XmlElement::AddError(const absl::Status& status) {
  // A message may quote any bytes of the request.
  std::string message(status.message());
  if (!std::ranges::all_of(message, absl::ascii_isprint)) message = absl::CHexEscape(message);
  return AddText("Code", GetErrorCode(status).name).AddText("Message", message);
}

XmlResponse::XmlResponse(const char* root_name) : XmlElement({}) {
  node_ = document_.append_child(root_name);
  // botocore does not recognize an error that has a namespace.
  if (std::string_view(root_name) != "Error") {
    node_.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  }
}

absl::Status XmlResponse::SendTo(http::Exchange& exchange, int status_code,
                                 http::Fields headers) const {
  std::ostringstream stream;
  document_.save(stream, "", pugi::format_raw);
  headers["Content-Type"] = "application/xml";
  // A parser turns a literal carriage return into a line feed, and pugixml does not escape it.
  return exchange.SendResponse(status_code, headers,
                               absl::StrReplaceAll(std::move(stream).str(), {{"\r", "&#13;"}}));
}

absl::StatusOr<pugi::xml_document> ReadXmlPayload(Context& context, const char* root_name) {
  ASSIGN_OR_RETURN(const std::optional<uint64_t> size, GetPayloadSize(context));
  RETURN_IF_ERROR(context.ReserveMemory(
      {std::min(size.value_or(UINT64_MAX), kMaxDocumentBytes) * kMemoryPerDocumentByte}));
  ASSIGN_OR_RETURN(const std::string text, ReadSmallPayload(context, kMaxDocumentBytes));
  return ParseXmlDocument(text, root_name);
}

absl::StatusOr<pugi::xml_document> ParseXmlDocument(const std::string& text,
                                                    const char* root_name) {
  if (HasInvalidCharacterReference(text)) {
    return MakeError("MalformedXML", "a character reference is zero or out of range");
  }
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(
      text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata, pugi::encoding_utf8);
  if (!result) return MakeError("MalformedXML", result.description());
  if (std::string_view(document.document_element().name()) != root_name) {
    return MakeError("MalformedXML", absl::StrFormat("expected the root element %s", root_name));
  }
  return document;
}

absl::StatusOr<std::string> GetElementText(pugi::xml_node element) {
  std::string text;
  for (const pugi::xml_node child : element.children()) {
    if (child.type() == pugi::node_element) {
      return MakeError("MalformedXML",
                       absl::StrFormat("%s must contain only text", element.name()));
    }
    text += child.value();
  }
  return text;
}

}  // namespace rackfs::s3
