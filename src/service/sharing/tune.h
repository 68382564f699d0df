#pragma once
#include <cstdlib>
#include <string>
inline double tune(const char* name, double value) {
  const char* set = std::getenv((std::string("T_") + name).c_str());
  return set ? std::atof(set) : value;
}
#include <fmt/core.h>

#include "base/core/blocks.h"
inline kvod::TitleId g_traced{};
inline std::string str(const kvod::BlockSet& s) {
  std::string t;
  for (auto r : s) t += fmt::format("[{},{})", r.from, r.until);
  return t;
}
#define TR(title, now, ...) \
  if (g_traced == (title))  \
  fmt::print(stderr, "{:.2f} {}\n", to_seconds(now), fmt::format(__VA_ARGS__))
