// The access nodes' flash, and the viewing counts that they pool.
#include <tbb/parallel_for_each.h>

#include <cmath>

#include "lab/plan/node.h"

namespace kvod::lab::plan {

void Nodes::mount_flash(int index, Seconds now) {
  Access& node = *access_[index];
  if (scenario_.cluster.flash == 0 || node.drive_is_dead) return;
  node.flash.emplace(from_stream_seconds(scenario_.cluster.flash), directory_, *node.policy,
                     node.on_drive, to_time(now));
}

void Nodes::lose_drive(int index, Seconds now) {
  Access& node = *access_[index];
  if (node.flash) {
    node.on_drive = node.flash->stock.held();
    node.flash->stock.serve_at_most(to_time(now), 0);
    node.flash->stock.restart(to_time(now), {}, 0);
  }
  node.flash.reset();
  node.drive_is_dead = true;
}

void Nodes::replace_drive(int index, Seconds now) {
  Access& node = *access_[index];
  if (!std::exchange(node.drive_is_dead, false)) return;
  node.on_drive.clear();
  if (node.up) mount_flash(index, now);
}

bool Nodes::shuns(int index, TitleId title) const {
  const Access& node = *access_[index];
  return node.drive_is_dead && node.on_drive.contains({title, Track::kPlay});
}

void Nodes::tend_flash(Seconds now) {
  if (scenario_.cluster.flash == 0) return;
  if (now >= pooled_at_ + popularity_.period()) {
    pooled_at_ = now;
    for (const auto& node : access_) {
      if (node->flash) popularity_.add(now, node->flash->stock.take_viewings());
    }
    ranking_ = popularity_.rank(directory_);
  }
  tbb::parallel_for_each(access_, [&](const std::unique_ptr<Access>& node) {
    if (!node->flash) return;
    node->usage.back().flash_written = to_stream_seconds(node->flash->advance(to_time(now)));
    if (std::fmod(now, flash::Stock::kFollowEvery) != 0) return;
    node->flash->stock.count_viewers(to_time(now));
    node->flash->stock.follow(to_time(now), ranking_);
  });
}

}  // namespace kvod::lab::plan
