#include "base/io/block_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <boost/interprocess/managed_external_buffer.hpp>
#include <cstring>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/os/descriptor.h"

namespace kvod::io {
namespace {

constexpr std::size_t kTouchingThreads = 8;
// So many blocks that have rested are kept whole, for the next one of their size. The best fit's
// tree lies within the blocks, so each step through it misses the cache.
constexpr std::size_t kMostReady = 128;

// Up by less than a hundredth, so that real films' blocks come in few sizes too.
std::size_t rounded(std::size_t bytes) {
  const std::size_t step = std::max<std::size_t>(1, std::bit_floor(bytes) / 128);
  return (bytes + step - 1) / step * step;
}

struct Unmap {
  std::size_t bytes;
  void operator()(std::byte* start) const { munmap(start, bytes); }
};
using Mapping = std::unique_ptr<std::byte, Unmap>;

Mapping map(std::size_t bytes, bool reserved) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (reserved ? 0 : MAP_NORESERVE);
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, -1, 0);
  os::checked(start == MAP_FAILED ? -1 : 0, "reserve memory for the synch buffer");
  Mapping mapping(static_cast<std::byte*>(start), {bytes});
  if (!reserved) return mapping;
  madvise(start, bytes, MADV_HUGEPAGE);  // only advice: a kernel without them gives small ones
  std::vector<std::jthread> threads;
  const std::size_t share = bytes / kTouchingThreads + 1;
  for (std::size_t from = 0; from < bytes; from += share) {
    threads.emplace_back(std::memset, mapping.get() + from, 0, std::min(share, bytes - from));
  }
  threads.clear();
  return mapping;
}

}  // namespace

struct BlockPool::State {
  struct Resting {
    Time until;
    void* address;
    std::size_t bytes;
  };

  State(std::size_t bytes, bool reserved, Duration rest)
      : rest(rest),
        mapping(map(bytes, reserved)),
        best_fit(boost::interprocess::create_only, mapping.get(), bytes) {}

  // Null if there is no room.
  void* take(Time now, std::size_t bytes) {
    for (auto block = resting.begin(); block != resting.end() && block->until <= now; ++block) {
      if (block->bytes != bytes) continue;
      void* address = block->address;
      resting.erase(block);
      return address;
    }
    if (void* address = best_fit.allocate(bytes, std::nothrow)) return address;
    join_rested(now, 0);
    return best_fit.allocate(bytes, std::nothrow);
  }

  // Gives the best fit all that have rested, but for the last `keep`.
  void join_rested(Time now, std::size_t keep) {
    for (; resting.size() > keep && resting[keep].until <= now; resting.pop_front()) {
      best_fit.deallocate(resting.front().address);
    }
  }

  Duration rest;
  Mapping mapping;
  std::mutex mutex;
  boost::interprocess::managed_external_buffer best_fit;  // under mutex
  std::deque<Resting> resting;                            // under mutex
  std::pmr::memory_resource* heap = nullptr;
};

BlockPool::BlockPool(std::size_t bytes, bool reserved, Duration rest)
    : state_(std::make_unique<State>(bytes, reserved, rest)) {
  state_->heap = std::pmr::set_default_resource(this);
}

BlockPool::~BlockPool() { std::pmr::set_default_resource(state_->heap); }

bool BlockPool::holds(const void* address) const {
  return state_->best_fit.belongs_to_segment(address);
}

// Blocks are bytes, and ask for no alignment.
void* BlockPool::do_allocate(std::size_t bytes, std::size_t alignment) {
  {
    const Time now = std::chrono::steady_clock::now();
    const std::lock_guard lock(state_->mutex);
    state_->join_rested(now, kMostReady);
    if (void* address = state_->take(now, rounded(bytes))) return address;
  }
  return state_->heap->allocate(bytes, alignment);
}

void BlockPool::do_deallocate(void* address, std::size_t bytes, std::size_t alignment) {
  if (!holds(address)) return state_->heap->deallocate(address, bytes, alignment);
  const Time until = std::chrono::steady_clock::now() + state_->rest;
  const std::lock_guard lock(state_->mutex);
  state_->resting.push_back({until, address, rounded(bytes)});
}

}  // namespace kvod::io
