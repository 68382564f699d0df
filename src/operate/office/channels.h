#pragma once

#include "film/guide/channels.h"
#include "operate/cluster/cluster.h"
#include "operate/office/json.h"

namespace kvod::office {

capture::Recorders recorders_of(const cluster::Cluster& cluster);

// These block, and throw Error or UsageError.
Json list_channels(const cluster::Cluster& cluster);  // by name
Json put_channel(const cluster::Cluster& cluster, const std::string& name,
                 const guide::Channel::Terms& terms);
bool remove_channel(const cluster::Cluster& cluster, const std::string& name);  // if there is one
Json load_guide(const cluster::Cluster& cluster, std::string_view xmltv);

}  // namespace kvod::office
