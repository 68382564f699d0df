#pragma once

#include <iterator>

#include "base/core/bytes.h"
#include "base/core/random.h"

namespace kvod::fuzz {

// Every choice of one trial. They come from the seed, but the first can be dictated by `script`,
// two bytes each, which is how a coverage-guided fuzzer steers.
class Dice {
 public:
  explicit Dice(std::uint64_t seed, ByteView script = {}) : random_(seed), script_(script) {}

  std::uint64_t next() {
    if (script_.size() < 2) return random_.next();
    const std::uint64_t dictated = script_[0] << 8 | script_[1];
    script_ = script_.subspan(2);
    return mix(dictated);
  }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  template <typename Choices>
  const auto& pick(const Choices& choices) {
    return choices[below(std::size(choices))];
  }

 private:
  Random random_;
  ByteView script_;
};

}  // namespace kvod::fuzz
