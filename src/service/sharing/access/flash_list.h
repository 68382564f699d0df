#pragma once

#include <vector>

#include "service/sharing/messages.h"

namespace kvod::sharing {

// The titles that one node has on flash. They are too many for one word to its peers, so each word
// has the next page of them.
class FlashList {
 public:
  bool has(TitleId title) const;
  void set(TitleId title, bool on_flash);

  // After the last comes the first again.
  FlashPage next_page();
  // Replaces what the page covers.
  void read(const FlashPage& page);

 private:
  std::vector<std::uint32_t> marks_;  // in order
  std::uint32_t next_ = 0;
};

}  // namespace kvod::sharing
