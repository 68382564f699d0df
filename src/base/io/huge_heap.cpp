#include "base/io/huge_heap.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include "base/core/error.h"

#pragma weak mallctl  // tests and sanitizers have other allocators

namespace kvod::io {
namespace {

constexpr const char* kHooks = "arena.0.extent_hooks";  // the program has the one arena

extent_hooks_t* usual_hooks = nullptr;

void* take_huge(extent_hooks_t* /*own*/, void* at, std::size_t bytes, std::size_t alignment,
                bool* zeroed, bool* committed, unsigned arena) {
  void* start = usual_hooks->alloc(usual_hooks, at, bytes, alignment, zeroed, committed, arena);
  if (start != nullptr) madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

// jemalloc's own hook may set up the calling thread's cache, which allocates under the lock that
// the merge holds. A thread that has only ever freed would hang there, and every other after it.
bool refuses_merge(extent_hooks_t* /*own*/, void* /*first*/, std::size_t /*first_bytes*/,
                   void* /*second*/, std::size_t /*second_bytes*/, bool /*committed*/,
                   unsigned /*arena*/) {
  return false;
}

}  // namespace

// jemalloc's own option for this is read only at the start, before the program knows its role.
void use_huge_pages_for_heap() {
  if (&mallctl == nullptr || usual_hooks != nullptr) return;
  std::size_t size = sizeof(void*);
  ensure(mallctl(kHooks, static_cast<void*>(&usual_hooks), &size, nullptr, 0) == 0,
         "jemalloc has hooks");
  // Giving back part of a huge page would break it up.
  static extent_hooks_t hooks{.alloc = take_huge,
                              .commit = usual_hooks->commit,
                              .split = usual_hooks->split,
                              .merge = refuses_merge};
  extent_hooks_t* own = &hooks;
  ensure(mallctl(kHooks, nullptr, nullptr, static_cast<void*>(&own), size) == 0,
         "jemalloc takes hooks");
}

}  // namespace kvod::io
