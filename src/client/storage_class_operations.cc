// The operations of ClientCore for storage classes.
#include "client/client_context.h"
#include "client/client_core.h"

namespace rackfs {

Task<absl::Status> ClientCore::SetStorageClass(std::string path, std::optional<StorageRule> rule) {
  proto::MutationRequest request;
  proto::SetStorageClass& operation = *request.mutable_set_storage_class();
  operation.set_path(std::move(path));
  if (rule) {
    operation.mutable_rule()->set_storage_class(
        static_cast<proto::StorageClass>(rule->storage_class));
    operation.mutable_rule()->set_min_age_seconds(rule->min_age.count());
  }
  co_return (co_await context_->session.ApplyMutation(std::move(request))).status();
}

Task<absl::StatusOr<StorageInfo>> ClientCore::GetStorageClass(std::string path,
                                                              StorageInfoOptions options) {
  proto::QueryRequest request;
  proto::GetStorageClass& query = *request.mutable_get_storage_class();
  query.set_path(std::move(path));
  query.set_includes_usage(options.include_usage);
  StorageInfo info;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await context_->masters.SendQuery(request));
    const proto::StorageClassInfo& page = response.storage_class();
    info.rule = {static_cast<StorageClass>(page.rule().storage_class()),
                 std::chrono::seconds(page.rule().min_age_seconds())};
    info.rule_path = page.rule_path();
    info.standard_bytes += page.standard_bytes();
    info.cold_bytes += page.cold_bytes();
    info.disk_bytes += page.disk_bytes();
    if (!response.has_more()) co_return info;
    query.set_start_key(page.start_key());
    query.set_start_offset(page.start_offset());
  }
}

}  // namespace rackfs
