#include "store/member/barrier.h"

#include <spdlog/spdlog.h>

#include "store/etcd/client.h"
#include "store/etcd/health.h"
#include "store/format/keys.h"
#include "store/member/rejoin.h"

namespace kvod::store {

using namespace std::chrono_literals;

std::optional<std::uint64_t> pass_barrier(const StoreConfig& config, std::size_t self,
                                          const std::stop_token& stop) {
  const std::vector<MemberHealth> members = probe_members(config);
  const std::optional<std::size_t> leader = leader_among(members);
  if (!leader || members[self].answers) return std::nullopt;
  const MemberHealth& follower = members[kMembers - self - *leader];  // 0 + 1 + 2 = kMembers
  if (!follower.answers) return std::nullopt;

  try {
    // A quorum without this member is both others. Once they have this write they have every entry
    // before it, so whichever of them this member votes for has all that it ever acknowledged.
    Client(config, 3s, stop).commit({put(keys::kBarrier, "")});

    // The leader remembers how far this member's log reached, and never goes back on that. A new
    // leader asks.
    const Json transfer = {{"targetID", std::to_string(follower.id)}};
    parse_answer(Connection(config, config.members[*leader], stop)
                     .exchange("/v3/maintenance/transfer-leadership", transfer.dump(), 3s));
    return follower.cluster;
  } catch (const Unanswered& failure) {
    spdlog::info("store: the other members are not ready: {}", failure.what());
    return std::nullopt;
  }
}

}  // namespace kvod::store
