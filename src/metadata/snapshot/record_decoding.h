#pragma once

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/metadata_snapshot.pb.h"

// Decodes and checks the two lists that make up nearly all of the namespace in a snapshot.
// Errors are DataLoss.
//
// Thread ownership: several threads may decode at once, while no other changes the teams, the
// segments or the last sequence of `tables`.
namespace rackfs::metadata {

absl::Status DecodeSegments(const proto::MetadataRecord& record,
                            ExtentStore::Segments::Fragment& segments);

// Adds the references of the files to the segments of `tables`.
absl::Status DecodeInodes(const proto::MetadataRecord& record, Tables& tables,
                          Inodes::Fragment& inodes);

}  // namespace rackfs::metadata
