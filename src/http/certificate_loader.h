#pragma once

#include <memory>
#include <string>

#include <absl/status/status.h>
#include <openssl/ssl.h>

#include "common/clock.h"

namespace rackfs::http {

// Keeps the TLS context of a server current with its PEM files.
//
// Thread ownership: not thread-safe.
class CertificateLoader {
 public:
  CertificateLoader(std::string certificate_path, std::string private_key_path);

  // Loads the files. Returns InvalidArgument, and keeps the previous context, if they are unusable.
  // With `checks_dates`, that includes a certificate that has expired or is not yet valid.
  absl::Status LoadFiles(bool checks_dates);

  // Returns the context for a new connection, after loading the files if they have changed. It is
  // valid until the next call. Requires one successful LoadFiles().
  SSL_CTX* RefreshContext();

 private:
  using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

  std::string ReadFiles() const;

  const std::string certificate_path_;
  const std::string private_key_path_;
  Context context_{nullptr, SSL_CTX_free};
  // The content of both files before the last attempt to load them.
  std::string file_content_;
  // Set after a failed attempt, because the same files can become valid.
  TimePoint retry_time_ = TimePoint::max();
};

}  // namespace rackfs::http
