#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "base/core/ids.h"
#include "base/core/time.h"
#include "service/store/stop_list.h"

namespace kvod::store {

inline constexpr std::size_t kMaxBookmarks = 200;  // for each viewing; they fit one datagram

// One subscriber's place in one film.
struct Viewing {
  SubscriberId subscriber{};
  TitleId title{};

  auto operator<=>(const Viewing&) const = default;
};

struct Recalled {
  std::uint64_t epoch = 0;  // from now on, saves of earlier epochs are fenced
  std::optional<FrameIndex> frame;
  std::vector<FrameIndex> bookmarks;
  bool left_open = false;               // the newest save was not a closing one
  std::chrono::sys_seconds saved_at{};  // when that save was made
  std::uint64_t last_sequence = 0;      // of the saves in this epoch
  std::uint8_t screen = 0;              // that saved the position
};

struct Position {
  TitleId title{};
  FrameIndex frame = 0;
  std::chrono::sys_seconds saved_at{};
};

// The box numbers its saves, so it does not matter which node writes one, how late or how often.
struct Save {
  Viewing viewing;
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
  FrameIndex frame = 0;
  bool bookmark = false;  // adds a bookmark; otherwise moves the position
  bool closing = false;
  std::chrono::sys_seconds at{};  // by the clock of the node that writes it
  std::uint8_t screen = 0;
  bool removes = false;  // the bookmark, instead of adding it
};

enum class SaveOutcome : std::uint8_t {
  kCommitted,  // or overtaken by a later position of the same epoch
  kFenced,
  kTooManyBookmarks,
};

// Positions, bookmarks and viewing records. An answer comes later, on the caller's thread, at most
// once; while the store is out of reach it may never come, and the box asks again.
class SessionStore {
 public:
  virtual ~SessionStore() = default;

  // Raises the epoch, unless `session` already holds it, and then reads.
  virtual void recall(Viewing viewing, std::uint64_t session,
                      std::function<void(Time, const Recalled&)> done) = 0;
  virtual void save(const Save& save, std::function<void(Time, SaveOutcome)> done) = 0;
  // Every position of the subscriber's, in no order.
  virtual void list(SubscriberId subscriber,
                    std::function<void(Time, const std::vector<Position>&)> done) = 0;

  // Merges it into the session's record and its household, which may add to the stop list.
  virtual void report(const SessionReport& report, std::function<void(Time)> done) = 0;
  // As last heard from the store.
  virtual const StopList& stop_list() const = 0;
};

}  // namespace kvod::store
