#include "service/store/member/barrier.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/health.h"
#include "service/store/etcd/requests.h"
#include "service/store/format/keys.h"
#include "service/store/member/etcd_process.h"
#include "service/store/member/rejoin.h"

namespace kvod::store {
namespace {

struct Quorum {
  std::size_t leader = 0;
  std::uint64_t leader_id = 0;
  std::uint64_t follower_id = 0;
  GuardReport::Data leaders_data{};
  bool has_a_copy = false;
};

Quorum find_quorum(const StoreConfig& config, std::size_t self, Duration patience) {
  const std::vector<MemberHealth> members = probe_members(config, patience);
  if (members[self].answers) throw Unanswered("another etcd runs at this member's address");
  const std::optional<std::size_t> leader = leader_among(members);
  if (!leader) throw Unanswered("the other members have no leader");
  const MemberHealth& follower = members[kMembers - self - *leader];  // 0 + 1 + 2 = kMembers
  if (!follower.answers) throw Unanswered("the leader's follower does not answer");
  const std::optional<GuardReport>& guard = members[*leader].guard;
  return {*leader, members[*leader].id, follower.id,
          guard ? guard->data : GuardReport::Data::kUnchecked,
          (guard && guard->is_copy) || (follower.guard && follower.guard->is_copy)};
}

// A member's etcd, on one connection.
class Etcd {
 public:
  Etcd(const StoreConfig& config, std::size_t member, Duration patience,
       const std::stop_token& stop)
      : connection_(config, config.members[member], stop), deadline_(3 * patience) {}

  Json call(std::string_view path, const Json& request) {
    return parse_answer(connection_.post(path, request.dump(), deadline_));
  }

 private:
  Connection connection_;
  Duration deadline_;  // a write takes longer than a question
};

// Returns the id of the member at `peer_url`. One that has moved gets a new id, so that Raft itself
// shuts out whatever is left at the old address. Before, between and after the two changes, every
// quorum without the third member is the two that run, so a crash leaves nothing to undo.
std::uint64_t take_seat(Etcd& leader, const Quorum& quorum, const std::string& peer_url) {
  const Json urls = Json::array({peer_url});
  std::uint64_t seat = 0;
  const Json list = leader.call("/v3/cluster/member/list", Json::object());
  for (const Json& member : list.at("members")) {
    const std::uint64_t id = number_in(member, "ID");
    if (id == quorum.leader_id || id == quorum.follower_id) continue;
    if (member.at("peerURLs") == urls) {
      seat = id;
    } else {
      spdlog::info("store: taking the place of {}", member.at("peerURLs").dump());
      leader.call("/v3/cluster/member/remove", {{"ID", std::to_string(id)}});
    }
  }
  if (seat != 0) return seat;
  return number_in(leader.call("/v3/cluster/member/add", {{"peerURLs", urls}}).at("member"), "ID");
}

}  // namespace

Source pass_barrier(const StoreConfig& config, std::size_t self, Duration patience,
                    const std::stop_token& stop) {
  const Quorum quorum = find_quorum(config, self, patience);
  if (quorum.leaders_data == GuardReport::Data::kDamaged ||
      quorum.leaders_data == GuardReport::Data::kDisputed) {
    swap_leader(config, self, patience, stop);
    throw Unanswered("the leader's database is damaged");
  }
  const std::size_t leader = quorum.leader;
  // On one connection, so that the member that tells its commit index is one that has the write.
  Etcd etcd(config, leader, patience, stop);
  const std::uint64_t seat = take_seat(etcd, quorum, url(peer_address(config.members[self])));
  etcd.call("/v3/kv/txn", {{"success", Json::array({put(keys::kBarrier, "")})}});
  const Json status = etcd.call("/v3/maintenance/status", Json::object());
  const bool sound = quorum.leaders_data == GuardReport::Data::kSound;
  return {.member = leader,
          .runs = true,
          .in_doubt = !sound,
          .witnessed = sound && !quorum.has_a_copy,
          .log = {number_in(status.at("header"), "cluster_id"),
                  {number_in(status, "raftTerm"), number_in(status, "raftIndex")}},
          .seat = seat};
}

void swap_leader(const StoreConfig& config, std::size_t self, Duration patience,
                 const std::stop_token& stop) {
  const Quorum quorum = find_quorum(config, self, patience);
  Etcd etcd(config, quorum.leader, patience, stop);
  etcd.call("/v3/maintenance/transfer-leadership",
            {{"targetID", std::to_string(quorum.follower_id)}});
}

}  // namespace kvod::store
