#pragma once

#include "operate/api/exchange.h"

namespace kvod::api {

// What is known of one ingest, from the output of its command.
struct IngestJob {
  // So that the stored value does not grow with a folder's films.
  static constexpr std::size_t kMostListed = 100;
  static constexpr std::size_t kMostLineBytes = 4096;

  enum class State : std::uint8_t { kWaiting, kRunning, kDone, kFailed, kInterrupted };

  void hear(const std::string& line);
  void end(int exit_code);
  Json describe() const;

  std::string id;
  std::string path;
  State state = State::kWaiting;
  double progress = 0;  // of the film that last told of any
  std::size_t films_done = 0;
  std::size_t films_failed = 0;
  std::vector<Json> films;  // as `kvod ingest --json` prints them; failures are kept longest
  std::vector<std::string> notes;
};

}  // namespace kvod::api
