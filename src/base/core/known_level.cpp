#include "base/core/known_level.h"

#include <atomic>
#include <mutex>

#include "base/core/ids.h"
#include "base/core/program.h"
#include "base/core/time.h"

namespace kvod {
namespace {

// Every node asks the store something several times within this.
constexpr Duration kAdmissionLasts = std::chrono::seconds(10);

struct LevelKnowledge {
  std::mutex mutex;
  std::atomic<Level> level = supported_levels().oldest;  // changed under the mutex
  std::string release{program_release()};
  std::function<void(const UnsupportedLevel&)> handler;
  std::atomic<Time> admitted_until{Time::min()};
};

LevelKnowledge& level_knowledge() {
  static LevelKnowledge& only = *new LevelKnowledge;  // threads may outlive main()
  return only;
}

}  // namespace

LevelMark known_mark() {
  LevelKnowledge& known = level_knowledge();
  const std::scoped_lock lock(known.mutex);
  return {known.level, known.release};
}

Level known_level() { return level_knowledge().level; }

void learn_level(const LevelMark& mark) {
  ensure(supported_levels().contains(mark.level), "a program works only at a level of its own");
  LevelKnowledge& known = level_knowledge();
  const std::scoped_lock lock(known.mutex);
  if (mark.level <= known.level) return;
  known.level = mark.level;
  known.release = mark.release;
}

void require_supported(const LevelMark& mark, std::string_view holder, std::string_view advice) {
  const LevelRange ours = supported_levels();
  if (ours.contains(mark.level)) return;
  const bool is_too_old = mark.level > ours.newest;
  const UnsupportedLevel error(
      "{} is at level {}, and kvod {} supports none {} {}: {}{}", holder, raw(mark.level),
      program_release(), is_too_old ? "above" : "below",
      raw(is_too_old ? ours.newest : ours.oldest),
      is_too_old ? fmt::format("install kvod {}", mark.release)
                 : fmt::format("upgrade to the release after kvod {} first, and give `kvod upgrade "
                               "finish`",
                               mark.release),
      advice);
  LevelKnowledge& known = level_knowledge();
  const std::scoped_lock lock(known.mutex);
  if (known.handler) known.handler(error);  // under the lock, so that it is said once
  throw UnsupportedLevel(error);
}

void on_unsupported_level(std::function<void(const UnsupportedLevel&)> handler) {
  LevelKnowledge& known = level_knowledge();
  const std::scoped_lock lock(known.mutex);
  known.handler = std::move(handler);
}

void note_that_the_store_admits_us() {
  level_knowledge().admitted_until = std::chrono::steady_clock::now() + kAdmissionLasts;
}

void hear_of_peers_level(const LevelMark& mark, std::string_view peer) {
  if (mark.level <= supported_levels().newest) return;
  if (std::chrono::steady_clock::now() < level_knowledge().admitted_until.load()) return;
  require_supported(mark, fmt::format("the cluster, by the word of {},", peer));
}

}  // namespace kvod
