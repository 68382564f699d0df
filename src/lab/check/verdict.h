#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod::lab {

enum class Promise : std::uint8_t {
  kOrder,
  kContent,
  kSilence,
  kPace,
  kIsolation,
  kRefusal,
  kDurability,
  kResume,
  kBudget,
  kSharing,
};
inline constexpr std::array<std::string_view, 10> kPromiseNames = {
    "order",   "content",    "silence", "pace",   "isolation",
    "refusal", "durability", "resume",  "budget", "sharing"};

struct Violation {
  Promise promise = Promise::kOrder;
  Seconds t = 0;
  std::optional<std::uint64_t> viewer;
  std::optional<FrameIndex> frame;
  std::string what;

  std::string to_string() const;
};

struct Verdict {
  static constexpr std::size_t kExamplesEach = 20;

  // By promise; absent where nothing could be checked.
  std::array<std::optional<std::uint64_t>, kPromiseNames.size()> counts;
  // By promise and the second in which they happened.
  std::map<std::pair<Promise, std::int64_t>, std::uint64_t> by_second;
  std::vector<Violation> examples;  // the earliest of each promise, in order of time
  std::string too_light;            // why the run proves nothing, if it does not

  void mark_checked(Promise promise);
  void add(Violation violation);
  void merge(const Verdict& other);

  std::uint64_t broken() const;
  bool passed() const { return broken() == 0 && too_light.empty(); }
  std::string to_string() const;  // the examples, then one line
};

}  // namespace kvod::lab
