// Serializes a point-in-time capture of ClusterState.
#include <functional>

#include "metadata/cluster/cluster_state.h"
#include "proto/cluster_snapshot.pb.h"

namespace rackfs {
namespace {

using Record = proto::ClusterSnapshotRecord;

void EncodeServer(const ServerRecord& server, Record::Server& output) {
  output.set_name(server.name);
  output.set_rack(server.rack);
  output.set_host(server.host);
  output.set_address(server.address);
  output.set_boot_id(server.boot_id);
  output.set_registration_log_index(server.registration_log_index);
  output.set_maintenance_until_unix_ms(server.maintenance_until_unix_ms);
  output.set_is_dead(server.is_dead);
  output.set_is_removed(server.is_removed);
  output.set_zone(server.zone);
}

void EncodeDisk(const DiskRecord& disk, Record::Disk& output) {
  output.set_disk_id(disk.disk_id);
  output.set_server_index(disk.server_index);
  output.set_path(disk.path);
  output.set_is_failed(disk.is_failed);
  output.set_is_reconciled(disk.is_reconciled);
  output.set_is_draining(disk.is_draining);
  output.set_has_changed_rack(disk.has_changed_rack);
  output.set_scrub_cursor_chunk_id(disk.scrub.cursor_chunk_id);
  output.set_scrub_pass_start_unix_ms(disk.scrub.pass_start_unix_ms);
  output.set_previous_scrub_pass_start_unix_ms(disk.scrub.previous_pass_start_unix_ms);
  if (!disk.scrub.history.ranges().empty()) *output.mutable_scrub_history() = disk.scrub.history;
  output.set_bad_replica_unix_ms(disk.scrub.bad_replica_unix_ms);
}

uint32_t EncodeReplica(Replica replica) {
  return static_cast<uint32_t>(replica.state) << 24 | replica.disk_index;
}

void EncodeChunk(const ChunkRecord& chunk, Record& output) {
  output.add_chunk_words(static_cast<uint32_t>(chunk.referenced_bytes));
  output.add_chunk_words(static_cast<uint32_t>(chunk.is_single_copy) << 31 |
                         chunk.referenced_bytes >> 32);
  output.add_chunk_words(chunk.tag);
  output.add_chunk_words(chunk.crc32c);
  output.add_chunk_words(static_cast<uint32_t>(chunk.is_sealed) << 31 | chunk.length);
  for (const Replica replica : chunk.first_replicas) output.add_chunk_words(EncodeReplica(replica));
}

void EncodeHold(ChunkId chunk_id, BackupHolds::Hold hold, Record::BackupHold& output) {
  output.set_chunk_id(chunk_id);
  output.set_log_index(hold.log_index);
  output.set_backup_unix_ms(hold.backup_unix_ms);
}

void EncodeStripe(const Stripe& stripe, proto::StripeRecord& output) {
  output.set_stripe_id(stripe.stripe_id);
  proto::StripeCode& code = *output.mutable_code();
  code.set_storage_class(stripe.storage_class);
  code.set_matrix(stripe.matrix);
  code.set_data_position_count(stripe.data_position_count);
  code.set_max_members_per_rack(stripe.max_members_per_rack);
  code.set_max_members_per_zone(stripe.max_members_per_zone);
  for (const ChunkId chunk_id : stripe.GetDataChunkIds()) output.add_data_chunk_ids(chunk_id);
  for (const ChunkId chunk_id : stripe.GetParityChunkIds()) output.add_parity_chunk_ids(chunk_id);
  output.set_commit_log_index(stripe.commit_log_index);
  if (stripe.vacancy_unix_ms) output.set_vacancy_unix_ms(*stripe.vacancy_unix_ms);
  for (const DiskId disk_id : stripe.staging_disk_ids) output.add_staging_disk_ids(disk_id);
}

// Reads a sequence of sections. A section encodes one element per call and returns false at its
// end.
class SectionReader : public SnapshotReader {
 public:
  using Section = std::function<bool(Record&)>;

  // A record holds at most `batch_size` elements, all of one section.
  void AddSection(size_t batch_size, Section section) {
    sections_.emplace_back(batch_size, std::move(section));
  }

  // Adds a section that calls `encode(element, record)` for each element of `capture`.
  template <typename Capture, typename Encode>
  void AddArray(size_t batch_size, Capture capture, Encode encode) {
    AddSection(batch_size,
               [capture = std::move(capture), encode, index = size_t{0}](Record& record) mutable {
                 if (index == capture.size) return false;
                 encode(capture[index++], record);
                 return true;
               });
  }

  // Adds a section that calls `encode(page_index, entry, record)` for each entry of each page.
  template <typename Page, typename Encode>
  void AddPages(size_t batch_size, std::vector<std::shared_ptr<const Page>> pages, Encode encode) {
    AddSection(batch_size,
               [pages = std::move(pages), encode, page_index = size_t{0},
                entry = std::optional<typename Page::const_iterator>()](Record& record) mutable {
                 for (; page_index < pages.size(); ++page_index, entry.reset()) {
                   if (!entry) entry = pages[page_index]->begin();
                   if (*entry == pages[page_index]->end()) continue;
                   encode(page_index, *(*entry)++, record);
                   return true;
                 }
                 return false;
               });
  }

  // Like AddPages(), for a container that is small enough to copy.
  template <typename Container, typename Encode>
  void AddCopy(size_t batch_size, const Container& container, Encode encode) {
    AddPages(batch_size, std::vector{std::make_shared<const Container>(container)},
             [encode](size_t /*page_index*/, const auto& entry, Record& record) {
               encode(entry, record);
             });
  }

  std::optional<std::string> ReadRecord() override {
    for (; section_index_ < sections_.size(); ++section_index_) {
      auto& [batch_size, section] = sections_[section_index_];
      Record record;
      size_t element_count = 0;
      while (element_count < batch_size && section(record)) ++element_count;
      if (element_count > 0) return record.SerializeAsString();
    }
    return std::nullopt;
  }

 private:
  std::vector<std::pair<size_t, Section>> sections_;
  size_t section_index_ = 0;
};

}  // namespace

std::unique_ptr<SnapshotReader> ClusterState::CreateSnapshotReader() {
  constexpr size_t kLargeElementBatchSize = 256;
  constexpr size_t kSmallElementBatchSize = 32768;

  Record::Header header;
  header.set_history_id(history_id_);
  header.set_epoch(epoch_);
  header.set_restore_epoch(restore_epoch_);
  header.set_epoch_start_unix_ms(epoch_start_unix_ms_);
  if (epoch_start_unix_ms_ != 0) header.set_epoch_start_log_index(epoch_start_log_index_);
  header.set_freeze_reason(freeze_reason_);
  header.set_freeze_log_index(freeze_log_index_);
  if (backup_before_freeze_log_index_) {
    header.set_backup_before_freeze_log_index(*backup_before_freeze_log_index_);
  }
  if (backup_before_freeze_unix_ms_) {
    header.set_backup_before_freeze_unix_ms(*backup_before_freeze_unix_ms_);
  }
  proposers_.EncodeProposers(header);
  *header.mutable_background_policy() = background_policy_;
  if (!logged_settings_.entries().empty()) *header.mutable_settings() = logged_settings_;
  *header.mutable_backup_progress() = backup_holds_.GetProgress();
  if (feature_level_ > kFeatureLevel1) header.set_feature_level(feature_level_);
  header.mutable_restores()->Add(restores_.begin(), restores_.end());

  auto reader = std::make_unique<SectionReader>();
  reader->AddCopy(1, std::array{header}, [](const Record::Header& value, Record& record) {
    *record.mutable_header() = value;
  });
  reader->AddArray(kLargeElementBatchSize, servers_.CaptureServers(),
                   [](const ServerRecord& server, Record& record) {
                     EncodeServer(server, *record.add_servers());
                   });
  reader->AddArray(
      kLargeElementBatchSize, servers_.CaptureDisks(),
      [](const DiskRecord& disk, Record& record) { EncodeDisk(disk, *record.add_disks()); });
  reader->AddArray(kSmallElementBatchSize, chunks_.CaptureRecords(), EncodeChunk);
  reader->AddArray(kSmallElementBatchSize, chunks_.CaptureOwners(),
                   [](TeamId owner, Record& record) { record.add_chunk_owners(owner); });
  reader->AddPages(kSmallElementBatchSize, chunks_.CaptureExtraReplicas(),
                   [](size_t /*shard_index*/, const auto& entry, Record& record) {
                     Record::ExtraReplicas& output = *record.add_extra_replicas();
                     output.set_slot(entry.first);
                     for (const Replica replica : entry.second)
                       output.add_replicas(EncodeReplica(replica));
                   });
  reader->AddCopy(kSmallElementBatchSize, open_chunks_, [](const auto& entry, Record& record) {
    Record::OpenChunk& output = *record.add_open_chunks();
    output.set_chunk_id(entry.first);
    output.set_session_id(entry.second);
  });
  reader->AddCopy(
      kSmallElementBatchSize, unconfirmed_chunks_,
      [](ChunkId chunk_id, Record& record) { record.add_unconfirmed_chunk_ids(chunk_id); });
  reader->AddCopy(kLargeElementBatchSize, repair_tasks_, [](const auto& entry, Record& record) {
    Record::RepairTask& output = *record.add_repair_tasks();
    output.set_task_id(entry.first);
    *output.mutable_task() = entry.second;
  });
  reader->AddPages(kSmallElementBatchSize, pending_deletions_.CapturePages(),
                   [](size_t disk_index, const auto& entry, Record& record) {
                     Record::PendingDeletion& output = *record.add_pending_deletions();
                     output.set_disk_index(disk_index);
                     output.set_chunk_id(entry.first);
                     output.set_log_index(entry.second.log_index);
                     output.set_length(entry.second.length);
                     output.set_owner(entry.second.owner);
                   });
  reader->AddCopy(kSmallElementBatchSize, backup_holds_.GetHolds(),
                  [](const auto& entry, Record& record) {
                    EncodeHold(entry.first, entry.second, *record.add_backup_holds());
                  });
  reader->AddCopy(kSmallElementBatchSize, member_holds_.GetHolds(),
                  [](const auto& entry, Record& record) {
                    EncodeHold(entry.first, entry.second, *record.add_member_holds());
                  });
  reader->AddPages(kLargeElementBatchSize, stripes_.CaptureShards(),
                   [](size_t /*shard_index*/, const auto& entry, Record& record) {
                     EncodeStripe(entry.second, *record.add_stripes());
                   });
  reader->AddCopy(kLargeElementBatchSize, retired_stripes_.GetPersistentStripes(),
                  [](const auto& entry, Record& record) {
                    EncodeStripe(*entry.second, *record.add_retired_stripes());
                  });
  return reader;
}

}  // namespace rackfs
