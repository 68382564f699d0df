#pragma once

#include <memory>
#include <memory_resource>

#include "base/core/time.h"

namespace kvod::io {

// Memory for blocks, which fits them without the heap's rounding to size classes. Blocks that are
// made while it lives come from it, or from the heap if it is full, and it must outlive them.
//
// Its pages never hold anything but sealed film, so a LoopbackLender may lend them. A freed block
// rests, so that a reader on this machine which is a little late still finds it.
class BlockPool final : public std::pmr::memory_resource {
 public:
  // A block is kept for repair about as long again. A later reader loses it, and asks again.
  static constexpr Duration kRest = std::chrono::milliseconds(200);

  // `reserved`: in huge pages that are all touched at the start, so that no packet waits for a page
  // fault. Throws Error if the kernel has not so much to give.
  BlockPool(std::size_t bytes, bool reserved, Duration rest = kRest);
  ~BlockPool() override;

  bool holds(const void* address) const;

 private:
  void* do_allocate(std::size_t bytes, std::size_t alignment) override;
  void do_deallocate(void* address, std::size_t bytes, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace kvod::io
