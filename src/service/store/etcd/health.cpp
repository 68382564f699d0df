#include "service/store/etcd/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

// At this, half an hour of old values is kept: on a Friday, 2 GB.
constexpr Seconds kLongestCompaction = 400;

MemberHealth probe_etcd(const StoreConfig& config, Address member, Duration patience) {
  try {
    const Json status =
        parse_answer(Connection(config, member).post("/v3/maintenance/status", "{}", patience));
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

MemberHealth probe(const StoreConfig& config, Address member, Duration patience) {
  auto guard = std::async(std::launch::async, [&] { return ask_guard(config, member, patience); });
  MemberHealth health = probe_etcd(config, member, patience);
  try {
    health.guard = guard.get();
  } catch (const Unanswered&) {
    health.guard.reset();
  }
  return health;
}

// Its folder may be emptied only while no other copy is missing.
std::string advice_for_the_absent(const std::vector<MemberHealth>& members, std::size_t index) {
  const auto waiting_with_logs = std::ranges::count_if(members, [](const MemberHealth& member) {
    return member.guard && !member.answers && member.guard->log_entries > 0;
  });
  if (waiting_with_logs == 0 || std::ranges::any_of(members, &MemberHealth::answers)) return "down";
  const std::string advice =
      "down, and the store waits for it, as it may hold the only copy of a save. Start it";
  if (waiting_with_logs + 1 < std::ssize(members)) return advice + ", with its disk";
  return fmt::format(
      "{}. If its disk or machine is lost for good, run `kvod store --id {}` at the same address "
      "with an empty folder, or first move it with `kvod store replace`. That loses nothing, "
      "unless another member's disk has been put back too: saves that only those two had are then "
      "lost",
      advice, members[index].number);
}

std::string why_not_serving(const MemberHealth& member, const GuardReport& guard) {
  if (guard.data == GuardReport::Data::kDamaged) {
    return "its database is damaged, so it is not used; it is copied afresh once both others run";
  }
  if (guard.data == GuardReport::Data::kDisputed) {
    return "its database differs from another member's, so it is not used until the checksums show "
           "which is right";
  }
  if (member.answers && guard.stalled) {
    return "it applies no writes: its disk hangs, or its database is damaged, or it has no quorum";
  }
  if (member.answers && guard.is_copy) {
    return "its database is a copy of another member's, so it is not used until it has matched the "
           "third member's too: if that is down, start it";
  }
  if (member.answers) return "not in use until its database has matched another member's";
  if (guard.waits_for.empty()) return "starting, or without a quorum";
  return fmt::format("waits with {}: {}",
                     guard.log_entries == 0
                         ? "an empty folder"
                         : fmt::format("a sound log of {} entries", guard.log_entries),
                     guard.waits_for);
}

// Both must say so, since one that has just come back is missed for a moment longer.
std::optional<std::size_t> cut_off_from(const std::vector<MemberHealth>& members,
                                        std::size_t index) {
  const auto misses = [&](std::size_t one, std::size_t other) {
    return members[one].serves() && std::ranges::count(members[one].guard->out_of_reach, other) > 0;
  };
  for (std::size_t other = 0; other < members.size(); ++other) {
    if (misses(index, other) && misses(other, index)) return other;
  }
  return std::nullopt;
}

// Members' disks of one size fill together, so the notice comes while there is time to act.
Troubles troubles_of_its_disk(const MemberHealth& member) {
  constexpr std::uint64_t kSpareLogFiles = 4;
  const std::uint64_t room = member.guard->room_bytes;
  if (room >= member.database_bytes + kSpareLogFiles * GuardReport::kRoomForALogFile) return {};
  const bool is_full = room < GuardReport::kRoomForALogFile;
  return {{is_full ? "member_disk_full" : "member_disk_filling",
           fmt::format("its disk is {}, with {} MB free: make room for twice its data, and 256 MB "
                       "more",
                       is_full ? "full" : "filling up", room / 1'000'000),
           is_full ? Trouble::Grade::kFault : Trouble::Grade::kNotice}};
}

Troubles troubles_in_serving(const std::vector<MemberHealth>& members, std::size_t index) {
  const MemberHealth& member = members[index];
  if (!member.serves()) return {{"member_not_serving", why_not_serving(member, *member.guard)}};
  if (const std::optional<std::size_t> other = cut_off_from(members, index)) {
    return {{"member_cut_off",
             fmt::format("it and store:{} cannot reach each other, so the store stops if the third "
                         "member fails. Check the network and the firewalls between them",
                         members[*other].number)}};
  }
  const GuardReport& guard = *member.guard;
  if (guard.compactions_waiting == 0 && guard.compaction_s < kLongestCompaction) return {};
  return {
      {"compaction_behind",
       fmt::format("compaction does not keep up: it takes {:.0f} s, with {} waiting, so old values "
                   "pile up. Give the member more CPU or a faster disk",
                   guard.compaction_s, guard.compactions_waiting)}};
}

}  // namespace

std::vector<MemberHealth> probe_members(const StoreConfig& config, Duration patience) {
  std::vector<std::future<MemberHealth>> probes;
  probes.reserve(config.members.size());
  for (const Address& member : config.members) {
    probes.push_back(std::async(std::launch::async, probe, std::cref(config), member, patience));
  }
  std::vector<MemberHealth> members(probes.size());
  for (std::size_t i = 0; i < members.size(); ++i) {
    members[i] = probes[i].get();
    members[i].number = config.ids[i];
  }
  return members;
}

std::vector<MemberHealth> find_members(StoreConfig& config, Duration patience) {
  std::vector<MemberHealth> members = probe_members(config, patience);
  const std::optional<Placement> placement = newest_placement(members);
  if (!placement || placement->members == config.members) return members;
  config.members = placement->members;
  return probe_members(config, patience);
}

std::vector<GroupHealth> find_all_members(const StoreConfig& config, Duration patience) {
  std::vector<std::future<GroupHealth>> probes;
  for (const StoreConfig& listed : config.groups()) {
    probes.push_back(std::async(std::launch::async, [group = listed.current(), patience]() mutable {
      std::vector<MemberHealth> members = find_members(group, patience);
      if (const auto placement = newest_placement(members)) group.latest_move->hear(*placement);
      return GroupHealth{std::move(group), std::move(members)};
    }));
  }
  std::vector<GroupHealth> groups(probes.size());
  std::ranges::transform(probes, groups.begin(), &std::future<GroupHealth>::get);
  return groups;
}

std::optional<Placement> newest_placement(const std::vector<MemberHealth>& members) {
  Placement newest{.members = std::vector<Address>(members.size())};
  for (const MemberHealth& member : members) {
    if (member.guard && member.guard->placement.outranks(newest)) newest = member.guard->placement;
  }
  return newest.cluster != 0 ? std::optional(newest) : std::nullopt;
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

Troubles troubles_of(const std::vector<MemberHealth>& members, std::size_t index) {
  const MemberHealth& member = members[index];
  if (!member.guard) return {{"member_down", advice_for_the_absent(members, index)}};
  return joined({troubles_of_its_disk(member), troubles_in_serving(members, index)});
}

}  // namespace kvod::store
