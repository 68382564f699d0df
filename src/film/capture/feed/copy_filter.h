#pragma once

#include <deque>
#include <map>

#include "film/media/ts/packet.h"

namespace kvod::capture {

// Finds the datagrams of a plain UDP feed that have come twice. Filler, silence and still pictures
// repeat by themselves, so it takes more than the same bytes. A whole datagram shows that far more
// often than one of its packets can. What is still in doubt is left to Continuity.
class CopyFilter {
 public:
  bool is_copy(ByteView datagram);

 private:
  struct Passed {
    std::size_t hash = 0;
    std::size_t position = 0;
  };

  bool breaks_the_count(std::span<const ByteView> packets) const;
  void note(ByteView datagram, std::size_t hash);

  std::deque<Passed> latest_;  // newest first
  std::size_t position_ = 0;   // the bytes that have passed
  std::map<media::ts::Pid, int> counters_;
};

}  // namespace kvod::capture
