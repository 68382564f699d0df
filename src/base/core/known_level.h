#pragma once

#include <functional>
#include <string>

#include "base/core/error.h"
#include "base/core/level.h"

// What this process knows of its cluster's level, and what it does on finding itself outside it.
// Every thread may use these. Logic that the simulator runs goes by its Directory instead.
namespace kvod {

struct LevelMark {
  Level level = Level::kFirst;
  std::string release;  // of the program that brought the cluster there
};

class UnsupportedLevel : public Error {
 public:
  using Error::Error;
};

// The highest level that the whole store is known to have reached, so it never falls. Until one is
// learnt it is the program's oldest.
LevelMark known_mark();
Level known_level();
void learn_level(const LevelMark& mark);

// If the program does not support the level, calls the handler and throws UnsupportedLevel.
// `holder` is what has that level, such as "the store", and `advice` ends the message.
void require_supported(const LevelMark& mark, std::string_view holder,
                       std::string_view advice = {});
// Much code outlasts any error of the store's, so a program's handler ends the process.
void on_unsupported_level(std::function<void(const UnsupportedLevel&)> handler);

// A peer's word stops only a process that the store has not let in for a while. Otherwise one node
// that slept through a return to a backup would stop the whole cluster.
void note_that_the_store_admits_us();
void hear_of_peers_level(const LevelMark& mark, std::string_view peer);

}  // namespace kvod
