#pragma once

#include <string>

#include "base/core/time.h"
#include "base/os/descriptor.h"

namespace kvod::watch {

// Hears from mpv where its picture is, over mpv's JSON IPC.
class MpvLink {
 public:
  struct Picture {
    Seconds clock = -1;  // as Playout::clock; negative until there is a picture
    bool paused = false;

    bool operator==(const Picture&) const = default;
  };

  MpvLink();  // throws Error

  // For `--input-ipc-client`. mpv quits when the link is destroyed.
  int players_end() const { return players_end_.get(); }
  Picture read();  // never blocks

 private:
  os::Descriptor ours_;
  os::Descriptor players_end_;
  std::string unread_;
  Picture picture_;
};

}  // namespace kvod::watch
