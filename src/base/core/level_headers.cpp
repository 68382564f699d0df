#include "base/core/level_headers.h"

#include <charconv>

#include "base/core/ids.h"
#include "base/core/known_level.h"
#include "base/core/program.h"

namespace kvod {
namespace {

// A tool such as curl names none.
std::optional<Level> level_that_begins(std::string_view text) {
  std::uint32_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc()) return std::nullopt;
  return Level{number};
}

}  // namespace

std::string newest_level_header() { return std::to_string(raw(supported_levels().newest)); }

std::optional<std::string> refusal_of_level(std::string_view newest_level) {
  const std::optional<Level> newest = level_that_begins(newest_level);
  if (!newest || *newest >= known_level()) return std::nullopt;
  const LevelMark mark = known_mark();
  return fmt::format("{} {}", raw(mark.level), mark.release);
}

void hear_refusal_of_level(std::string_view cluster_level, std::string_view peer) {
  if (const std::optional<Level> level = level_that_begins(cluster_level)) {
    const std::string release(cluster_level.substr(cluster_level.find(' ') + 1));
    hear_of_peers_level({*level, release}, peer);
  }
}

}  // namespace kvod
