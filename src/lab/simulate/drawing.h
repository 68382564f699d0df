#pragma once

#include <fmt/core.h>

#include <initializer_list>
#include <string>

#include "base/core/random.h"

namespace kvod::lab::simulate {

// Writes a scenario file from a seed. Each statement must make one draw at most, as the order in
// which arguments are worked out is not defined.
class Drawing {
 public:
  const std::string& text() const { return text_; }

 protected:
  Drawing(std::uint64_t seed, std::uint64_t lane) : random_(seed, lane) {
    put_text("name", "swarm");
    put("seed", seed);
  }

  bool chance(double probability) { return random_.chance(probability); }
  int between(int low, int high) { return low + static_cast<int>(random_.below(high - low + 1)); }
  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[random_.below(values.size())];
  }

  template <typename Value>
  void put(std::string_view key, const Value& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }
  void put_text(std::string_view key, std::string_view value) {
    put(key, fmt::format("\"{}\"", value));
  }
  void section(std::string_view header) { text_ += fmt::format("\n{}\n", header); }

  // Of a line: all but its loss and its delay.
  void oddities();
  // Of an audience: every kind, with drawn weights.
  void controls();
  // Begins a fault, whose other keys may follow.
  void strike(int at, double lasts, std::string_view kind, std::string_view target);

 private:
  Random random_;
  std::string text_;
};

}  // namespace kvod::lab::simulate
