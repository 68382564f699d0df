#pragma once

#include "service/store/etcd/health.h"

// What a command asks of a member that is to be restarted. These throw Unanswered.
namespace kvod::store {

inline constexpr const char* kStopPath = "/v1/stop";  // at a guard's port

// Returns once another member leads, so that the stop costs no election.
void move_lead_from(const GroupHealth& group, std::size_t member);
// From then on its guard no longer calls it sound, so one that does is a new process.
void ask_to_stop(const StoreConfig& config, std::size_t member);

}  // namespace kvod::store
