#include "service/store/etcd/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

MemberHealth probe(const StoreConfig& config, Address member) {
  try {
    const Json status =
        parse_answer(Connection(config, member).exchange("/v3/maintenance/status", "{}", 500ms));
    const std::uint64_t id = number_in(status.at("header"), "member_id");
    return {.answers = true,
            .leads = number_in(status, "leader") == id,
            .id = id,
            .cluster = number_in(status.at("header"), "cluster_id"),
            .term = number_in(status, "raftTerm"),
            .database_bytes = number_in(status, "dbSize")};
  } catch (const Unanswered&) {
    return {};
  }
}

}  // namespace

std::vector<MemberHealth> probe_members(const StoreConfig& config) {
  std::vector<std::future<MemberHealth>> probes;
  probes.reserve(config.members.size());
  for (const Address& member : config.members) {
    probes.push_back(std::async(std::launch::async, probe, std::cref(config), member));
  }
  std::vector<MemberHealth> members(probes.size());
  std::ranges::transform(probes, members.begin(), &std::future<MemberHealth>::get);
  return members;
}

std::optional<std::size_t> leader_among(const std::vector<MemberHealth>& members) {
  // A deposed leader may not know it yet.
  const auto leader = std::ranges::max_element(
      members, {}, [](const MemberHealth& member) { return std::pair(member.leads, member.term); });
  if (!leader->leads) return std::nullopt;
  return leader - members.begin();
}

std::optional<std::size_t> find_leader(const StoreConfig& config) {
  return leader_among(probe_members(config));
}

}  // namespace kvod::store
