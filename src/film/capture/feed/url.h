#pragma once

#include <string_view>

#include "base/core/address.h"
#include "base/core/bytes.h"

namespace kvod::capture {

// udp://[SOURCE@]ADDRESS:PORT[?localaddr=ADDRESS], or the same with rtp.
struct FeedUrl {
  static FeedUrl parse(std::string_view text);  // throws UsageError

  bool is_rtp = false;
  Address address;              // a group, or the recorder's own
  std::uint32_t source = 0;     // the only sender that is heard, if any
  std::uint32_t interface = 0;  // the local address at which a group is joined, if any
};

}  // namespace kvod::capture
