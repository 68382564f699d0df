#include "service/store/etcd/guard_report.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LevelRange, oldest, newest)
}

namespace kvod::store {

void to_json(Json& json, const Placement& placement) {
  json = {{"cluster", placement.cluster}, {"moves", placement.moves}};
  for (const Address member : placement.members) {
    json["members"].push_back({member.ip, member.port});
  }
}

void from_json(const Json& json, Placement& placement) {
  placement = {json.at("cluster"), json.at("moves")};
  for (const Json& member : json.value("members", Json::array())) {
    placement.members.push_back({member.at(0), member.at(1)});
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GuardReport, data, waits_for, log_entries,
                                                compaction_s, compactions_waiting, placement,
                                                database, is_copy, witnessed, takes_a_previous_key,
                                                stalled, out_of_reach, room_bytes, release,
                                                supported_levels, level)

std::string GuardReport::to_json() const { return Json(*this).dump(); }

GuardReport ask_guard(const StoreConfig& config, Address member, Duration deadline,
                      const std::stop_token& stop) {
  return parse_answer(Connection::get_by_kept(config, guard_address(member), GuardReport::kPath,
                                              deadline, stop))
      .get<GuardReport>();
}

void raise_doubt(const StoreConfig& config, Address member, const std::stop_token& stop) {
  try {
    Connection(config, guard_address(member), stop)
        .post(GuardReport::kDoubtPath, "{}", std::chrono::seconds(1));
  } catch (const Unanswered& failure) {
    spdlog::debug("store: a guard has not heard of a doubt: {}", failure.what());
  }
}

}  // namespace kvod::store
