#pragma once

#include <memory>
#include <vector>

#include "protocol/wire/network.h"

namespace kvod::transport {

// The parity that one lane's starts have lately sent. A storm's starts fall on the same few hundred
// blocks, and making it was a quarter of their cost. See journal/cheaper-controls.md.
class ParityCache {
 public:
  // The block's first `count` parity packets, and perhaps more.
  wire::BlockRef parity_of(const wire::BlockRef& block, std::size_t count);

 private:
  struct Entry {
    // A name would not do, since a damaged block is replaced under the same one.
    std::weak_ptr<const wire::Block> block;
    wire::BlockRef parity;
  };

  std::vector<Entry> entries_;
};

}  // namespace kvod::transport
