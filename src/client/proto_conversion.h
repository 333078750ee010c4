#pragma once

#include "proto/master.pb.h"
#include "rackfs/types.h"

// Conversions between the public structs and their wire form.

namespace rackfs {

proto::FileReference EncodeFileReference(const FileReference& file);
void EncodeAttributes(const Attributes& attributes,
                      google::protobuf::RepeatedPtrField<proto::Attribute>& output);
proto::PublishOptions EncodePublishOptions(const PublishOptions& options);

FileInfo DecodeFileInfo(const proto::FileInfo& file);
ReplicaInfo DecodeReplicaInfo(const proto::ReplicaLocation& replica);
AccessKey DecodeAccessKey(const proto::AccessKey& key);
TeamInfo DecodeTeamInfo(const proto::TeamInfo& team);

}  // namespace rackfs
