#include "service/store/etcd/guard_report.h"

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GuardReport, data, waits_for, log_entries, compaction_s,
                                   compactions_waiting)

std::string GuardReport::to_json() const { return Json(*this).dump(); }

// The connection is not kept, since each holds one of the guard's few threads.
GuardReport ask_guard(const StoreConfig& config, Address member, Duration deadline,
                      const std::stop_token& stop) {
  Connection guard(config, guard_address(member), stop);
  return parse_answer(guard.get(GuardReport::kPath, deadline)).get<GuardReport>();
}

}  // namespace kvod::store
