#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "film/capture/order.pb.h"

namespace kvod::guide {

using capture::Listing;

struct Guide {
  static constexpr std::size_t kMostBytes = 256 << 20;  // once it is unpacked

  // By the guide's ids, and then by their starts. Each has its dates and a title, but no channel.
  std::map<std::string, std::vector<Listing>> channels;
  std::vector<std::string> faults;  // a sentence for each programme that is left out
};

// Reads the programmes of some channels from XMLTV, which may be packed by gzip. Throws UsageError
// if it is no whole document of that kind.
Guide read_xmltv(std::string_view file, const std::set<std::string>& guide_ids);

// At most so many bytes of a UTF-8 text, and no part of a character.
std::string shortened(std::string_view text, std::size_t most_bytes);

}  // namespace kvod::guide
