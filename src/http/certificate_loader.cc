#include "http/certificate_loader.h"

#include <fstream>
#include <sstream>
#include <system_error>
#include <utility>

#include <absl/strings/str_format.h>
#include <openssl/err.h>
#include <spdlog/spdlog.h>

namespace rackfs::http {
namespace {

constexpr Duration kRetryInterval = 10s;

// Consumes the error queue of this thread.
std::string TakeErrorReason() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace

CertificateLoader::CertificateLoader(std::string certificate_path, std::string private_key_path)
    : certificate_path_(std::move(certificate_path)),
      private_key_path_(std::move(private_key_path)) {}

absl::Status CertificateLoader::LoadFiles(bool checks_dates) {
  const auto make_error = [this](const std::string& reason) {
    return absl::InvalidArgumentError(
        absl::StrFormat(R"(cannot load the certificate "%s" with the private key "%s": %s)",
                        certificate_path_, private_key_path_, reason));
  };
  file_content_ = ReadFiles();
  ERR_clear_error();
  Context context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context) return make_error(TakeErrorReason());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // The default callback would wait for the passphrase of an encrypted key on the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_path_.c_str()) != 1) {
    return make_error(TakeErrorReason());
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), private_key_path_.c_str(), SSL_FILETYPE_PEM) !=
          1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error("expected the unencrypted key of the certificate: " + TakeErrorReason());
  }
  const X509* certificate = SSL_CTX_get0_certificate(context.get());
  const int date_order = X509_cmp_timeframe(nullptr, X509_get0_notBefore(certificate),
                                            X509_get0_notAfter(certificate));
  if (checks_dates && date_order != 0) {
    return make_error(date_order > 0 ? "the certificate has expired"
                                     : "the certificate is not yet valid");
  }
  context_ = std::move(context);
  return absl::OkStatus();
}

SSL_CTX* CertificateLoader::RefreshContext() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < retry_time_ && ReadFiles() == file_content_) return context_.get();
  if (const absl::Status status = LoadFiles(/*checks_dates=*/true); status.ok()) {
    spdlog::info("loaded the certificate {}", certificate_path_);
    retry_time_ = TimePoint::max();
  } else {
    spdlog::warn("{}; the previous certificate stays in use", std::string(status.message()));
    retry_time_ = now + kRetryInterval;
  }
  return context_.get();
}

std::string CertificateLoader::ReadFiles() const {
  std::ostringstream content;
  content << std::ifstream(certificate_path_).rdbuf() << std::ifstream(private_key_path_).rdbuf();
  return content.str();
}

}  // namespace rackfs::http
