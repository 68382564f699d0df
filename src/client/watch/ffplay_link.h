#pragma once

#include <string>

#include "base/os/spawn.h"
#include "client/watch/player_link.h"

namespace kvod::watch {

// Hears from ffplay where its picture is. With `-stats` it prints its clock on standard error about
// 30 times a second, except while it is paused. Its other lines go to the log.
class FfplayLink final : public PlayerLink {
 public:
  FfplayLink();  // throws Error

  int players_end() const { return pipe_.write_end.get(); }
  Picture read(Time now) override;
  bool tells_pause_from_hang() const override { return false; }

 private:
  void hear(Time now, const std::string& line);

  os::Pipe pipe_;
  std::string unread_;
  Picture picture_;
  Time heard_at_ = kNever;
};

}  // namespace kvod::watch
