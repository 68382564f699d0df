#pragma once

#include <cstdint>
#include <limits>
#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <string>
#include <vector>

#include "base/core/level.h"
#include "service/store/store_config.h"

namespace kvod::store {

void to_json(nlohmann::json& json, const Placement& placement);
void from_json(const nlohmann::json& json, Placement& placement);

// What a member's guard tells clients and operators.
struct GuardReport {
  enum class Data : std::uint8_t {
    kUnchecked,  // since etcd last started
    kSound,      // only then may a client believe the member
    kDamaged,
    kDisputed,  // it differs from another's, and is not used until it is known which is right
  };

  static constexpr const char* kPath = "/v1/report";
  static constexpr const char* kPlacementPath = "/v1/placement";  // takes a newer one
  static constexpr const char* kDoubtPath = "/v1/doubt";          // brings the next check forward

  static constexpr std::uint64_t kRoomForALogFile = 64'000'000;  // which etcd reserves at once

  Data data = Data::kUnchecked;
  std::string waits_for;          // why etcd has not started, unless it has
  std::uint64_t log_entries = 0;  // on its disk before etcd started
  Seconds compaction_s = 0;       // how long the last took
  std::uint64_t compactions_waiting = 0;
  Placement placement;
  std::string database;  // changes when the file is replaced
  bool is_copy = false;  // its database came from another member, and has yet to match the third's
  bool witnessed = false;  // since etcd started, it has matched a database that is no copy
  bool takes_a_previous_key = false;
  bool stalled = false;                   // its etcd runs, but applies no writes
  std::vector<std::size_t> out_of_reach;  // members whose guard or etcd has long not answered it
  std::uint64_t room_bytes = std::numeric_limits<std::uint64_t>::max();  // free on its disk
  std::string release;                                                   // of the guard's program
  LevelRange supported_levels;
  Level level = Level::kFirst;

  std::string to_json() const;
};

// Throws Unanswered.
GuardReport ask_guard(const StoreConfig& config, Address member, Duration deadline,
                      const std::stop_token& stop = {});
// Has the guard check its member's data soon, if it hears.
void raise_doubt(const StoreConfig& config, Address member, const std::stop_token& stop);

}  // namespace kvod::store
