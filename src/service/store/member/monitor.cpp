#include "service/store/member/monitor.h"

#include <spdlog/spdlog.h>

#include "base/core/random.h"
#include "base/os/durable.h"
#include "base/os/entropy.h"
#include "service/store/etcd/health.h"
#include "service/store/etcd/requests.h"
#include "service/store/member/audit.h"
#include "service/store/member/page_tree.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Data = GuardReport::Data;

constexpr Duration kRestWhileUnchecked = 50ms;
constexpr Duration kRestWhileChecked = 250ms;
constexpr Duration kRest = 5s;
// A member applies no writes while it hashes its database. So audits are rare in a large store, and
// each member has its own pace, lest all three hash at once.
constexpr Seconds kBetweenAuditsForEachByte = 5e-6;
// The members take turns by the date to shrink their files, with such a gap between two turns.
constexpr std::chrono::seconds kTurnToShrink{15};
constexpr Duration kTimeToShrink = 1h;
constexpr int kBetweenDoubtsInAudits = 4;

}  // namespace

Monitor::Monitor(std::size_t self, const MemberFolder& folder, RollCall& roll_call,
                 bool known_damaged)
    : config_(roll_call.config()),
      self_(self),
      folder_(folder),
      roll_call_(roll_call),
      pace_(Random(os::fresh_seed()).between(0.5, 1)),
      found_damage_(known_damaged),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Monitor::run(const std::stop_token& stop) {
  Connection etcd(config_, config_.members[self_], stop);
  if (found_damage_) declare(Data::kDamaged);
  for (Time next_look; !found_damage_;) {
    try {
      // The leader has sent a database. It brings that member's compactions and damage with it.
      if (std::string now = folder_.database().identity; now != database_) {
        report_.database = database_ = std::move(now);
        compactions_ = {};
        report_.witnessed = false;
        declare(Data::kUnchecked);
      }
      if (audit_is_due()) audit_database(stop);
      if (report_.data == Data::kSound && Clock::now() >= next_look) {
        next_look = Clock::now() + kRest;
        look_after_compaction(etcd);
      }
    } catch (const std::exception& error) {
      spdlog::debug("store: cannot look after the database: {}", error.what());
    }
    if (!rest(stop, report_.data == Data::kUnchecked ? kRestWhileUnchecked : kRestWhileChecked)) {
      return;
    }
  }
}

void Monitor::declare(Data data) {
  report_.data = data;
  roll_call_.announce(report_);
}

bool Monitor::audit_is_due() {
  const Time now = Clock::now();
  if (report_.data == Data::kUnchecked || now >= last_audit_ + between_audits_) return true;
  if (now < earliest_audit_) return false;
  if (roll_call_.take_doubt() || report_.data == Data::kDisputed) return true;
  if (!folder_.database_is_copy()) return false;
  earliest_audit_ = now + kRest;
  return std::ranges::all_of(probe_members(config_.current()), &MemberHealth::answers);
}

// A copy has its source's pages, so the others are to look at theirs.
bool Monitor::has_a_broken_tree(const std::stop_token& stop) const {
  if (config_.members.size() == 1 || leads_to_every_record(folder_.database_file())) return false;
  for (const std::size_t other : others(self_)) {
    raise_doubt(config_, config_.current().members[other], stop);
  }
  return true;
}

void Monitor::audit_database(const std::stop_token& stop) {
  const Time began = Clock::now();
  failing_since_ = std::min(failing_since_, began);
  const Verdict verdict =
      has_a_broken_tree(stop)
          ? Verdict{Data::kDamaged}
          : audit(config_.current(), self_, patience_after(began - failing_since_), stop,
                  [this] { declare(Data::kDisputed); });
  last_audit_ = Clock::now();
  earliest_audit_ = last_audit_ + kBetweenDoubtsInAudits * (last_audit_ - began);
  if (verdict.data == Data::kUnchecked) {
    roll_call_.raise_doubt();  // a check that said nothing is not put off for a whole period
    earliest_audit_ = std::max(earliest_audit_, last_audit_ + kRest);
    return;
  }
  failing_since_ = kNever;
  if (verdict.matches_both) folder_.vouch_for(database_);
  report_.witnessed |= verdict.witnessed;
  declare(verdict.data);
  if (verdict.data != Data::kDamaged) return;
  spdlog::error("store: this member's database differs from the others'");
  found_damage_ = true;
}

void Monitor::look_after_compaction(Connection& etcd) {
  const Json status = parse_answer(etcd.post("/v3/maintenance/status", "{}", kRest));
  last_commit_ = number_in(status, "raftIndex");
  between_audits_ = std::max(kRest, to_duration(kBetweenAuditsForEachByte * pace_ *
                                                static_cast<double>(number_in(status, "dbSize"))));
  compactions_.observe(Clock::now(), etcd.get("/metrics", kRest));
  report_.compaction_s = compactions_.length(Clock::now());
  report_.compactions_waiting = compactions_.waiting();
  roll_call_.announce(report_);
  const bool leads = number_in(status, "leader") == number_in(status.at("header"), "member_id");
  if (const std::optional<std::int64_t> due = compactions_.due(Clock::now()); due && leads) {
    etcd.post("/v3/kv/compaction", Json{{"revision", *due}}.dump(), kRest);
  }
  if (const auto successor = leads ? find_successor(config_, self_, hand_over_) : std::nullopt) {
    etcd.post("/v3/maintenance/transfer-leadership",
              Json{{"targetID", std::to_string(*successor)}}.dump(), kRest);
  }
  give_back_spare_room(etcd, status);
}

// The new file is not known to be the old one's equal, so it counts as a copy until an audit has
// matched it with both others. They must serve meanwhile.
void Monitor::give_back_spare_room(Connection& etcd, const Json& status) {
  const SpareRoom::Sizes sizes{number_in(status, "dbSize"), number_in(status, "dbSizeInUse"),
                               folder_.room_bytes()};
  const std::size_t turn = date_now().time_since_epoch() / kTurnToShrink;
  const std::size_t members = config_.members.size();
  if (!spare_room_.is_to_be_given_back(Clock::now(), sizes) || turn % (2 * members) != 2 * self_ ||
      compactions_.is_under_way() ||
      !std::ranges::all_of(probe_members(config_.current()), &MemberHealth::serves)) {
    return;
  }
  spdlog::info("store: shrinking the database from {} MB to about {} MB", sizes.file / 1'000'000,
               sizes.in_use / 1'000'000);
  spare_room_.wait_afresh();
  declare(Data::kUnchecked);
  etcd.post("/v3/maintenance/defragment", "{}", kTimeToShrink);
  os::sync(folder_.database_file().parent_path());  // etcd does not sync the new name
}

}  // namespace kvod::store
