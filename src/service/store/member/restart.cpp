#include "service/store/member/restart.h"

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {

// A rolling restart goes up the list, so the member before this one has had its turn.
void move_lead_from(const GroupHealth& group, std::size_t member) {
  const std::size_t count = group.members.size();
  if (leader_among(group.members) != member) return;
  for (std::size_t back = 1; back < count; ++back) {
    const MemberHealth& successor = group.members[(member + count - back) % count];
    if (!successor.serves()) continue;
    Connection(group.config, group.config.members[member])
        .post("/v3/maintenance/transfer-leadership",
              Json{{"targetID", std::to_string(successor.id)}}.dump(), kTimeToAnswer);
    return;
  }
}

void ask_to_stop(const StoreConfig& config, std::size_t member) {
  Connection(config, guard_address(config.members[member])).post(kStopPath, "{}", kTimeToAnswer);
}

}  // namespace kvod::store
