#pragma once

#include <functional>

#include "service/store/etcd/health.h"

namespace kvod::store {

// Has the other two members' guards look for `member` at `address`, and returns where it was. From
// then on its disk counts as lost. The guard that starts there does the rest, in pass_barrier().
//
// `agreed` is called once the move is found to be safe, and before anything changes. Throws Error
// if it does not become safe within seconds, or is not confirmed. Repeating it is harmless.
Address replace_member(StoreConfig config, std::size_t member, Address address,
                       const std::function<void()>& agreed);

// Throws Error unless the store would lose nothing with that member's disk, as far as can be known.
// It `is_leaving` unless it is at its new address already.
void require_others_to_hold_all(const std::vector<MemberHealth>& members, std::size_t member,
                                bool is_leaving);

}  // namespace kvod::store
