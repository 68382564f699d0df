#include "protocol/transport/lane/parity_cache.h"

#include "base/core/random.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {

wire::BlockRef ParityCache::parity_of(const wire::BlockRef& block, std::size_t count) {
  // Two minutes of one film, whose parity is about 5 MB at the usual rate and loss.
  constexpr std::size_t kEntries = 256;
  entries_.resize(kEntries);
  const wire::BlockName& name = block->name();
  Entry& entry = entries_[(mix(raw(name.title)) + name.index) % kEntries];
  if (entry.block.lock() != block || entry.parity->count() < count) {
    entry = {block, make_parity(*block, 0, count)};
  }
  return entry.parity;
}

}  // namespace kvod::transport
