#pragma once

#include <string>

#include "base/os/descriptor.h"
#include "client/watch/player_link.h"

namespace kvod::watch {

// Hears from mpv where its picture is, over mpv's JSON IPC.
class MpvLink final : public PlayerLink {
 public:
  MpvLink();  // throws Error

  // For `--input-ipc-client`. mpv quits when the link is destroyed.
  int players_end() const { return players_end_.get(); }
  Picture read(Time now) override;
  bool tells_pause_from_hang() const override { return true; }

 private:
  os::Descriptor ours_;
  os::Descriptor players_end_;
  std::string unread_;
  Picture picture_;
};

}  // namespace kvod::watch
