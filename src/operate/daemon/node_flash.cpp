#include "operate/daemon/node_flash.h"

#include "service/flash/folder/track_folder.h"

namespace kvod::daemon {

NodeFlash::NodeFlash(Shell& shell)
    : shell_(shell),
      stream_bytes_(bytes_per_s(shell.cluster.budgets.bitrate_kbps)),
      drive_(shell.node.flash->folder, stream_bytes_, shell.generated(), shell.loop().poster()) {}

flash::Config NodeFlash::config() {
  // To the millisecond, so that a size that was worked out from a time gives that time.
  const Seconds capacity = shell_.node.flash->bytes() / flash::stored_bytes_per_s(stream_bytes_);
  return {&drive_, &shell_.disk(drive_), from_stream_seconds(std::round(capacity * 1000) / 1000)};
}

void NodeFlash::steer(access::AccessNode& node) {
  const auto heard = [this, &node, post = shell_.loop().poster()](
                         const std::shared_ptr<const flash::Popularity>& popularity) {
    post([this, &node, popularity](Time now) {
      pool_->add(node.take_viewings());
      node.follow(now, popularity->rank(shell_.directory()));
    });
  };
  pool_.emplace(shell_.store, AccessId{shell_.node.name.id}, heard);
}

Json NodeFlash::describe(const flash::Status& status) const {
  const double stored = flash::stored_bytes_per_s(stream_bytes_);
  Json json{{"failing", status.failing},
            {"size_bytes", std::round(to_stream_seconds(status.capacity) * stored)},
            {"used_bytes", std::round(to_stream_seconds(status.used) * stored)},
            {"titles", status.titles},
            {"scan_tracks", status.scan_tracks},
            {"filling", status.filling},
            {"viewers", status.viewers},
            {"reads", status.reads},
            {"reading_s", status.reading},
            {"read_s", to_stream_seconds(status.read)},
            {"written_s", to_stream_seconds(status.written)},
            {"drive_writes",
             to_stream_seconds(status.written_in_life) * stored / shell_.node.flash->bytes()}};
  if (status.speed_limit) json["speed_limit"] = *status.speed_limit;
  return json;
}

}  // namespace kvod::daemon
