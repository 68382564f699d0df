#include "service/store/member/roll_call.h"

#include <spdlog/spdlog.h>

#include "base/core/known_level.h"
#include "base/core/program.h"
#include "base/http/server.h"
#include "base/os/entropy.h"
#include "service/store/etcd/credentials.h"
#include "service/store/etcd/requests.h"
#include "service/store/member/peer_disk.h"
#include "service/store/member/restart.h"

namespace kvod::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEnd, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RaftLog, cluster, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Receipt, serial, seal)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Standing, phase, ticket, log, invites, failing,
                                                seated, seal, receipts, placement, false_starts)

namespace {

using namespace std::chrono_literals;

constexpr const char* kPath = "/v1/standing";
constexpr const char* kReceiptPath = "/v1/receipt";
constexpr Duration kLongSilence = 5s;
// etcd closes a peer's connection that has been idle for 5 s, and a new one costs a handshake.
constexpr Duration kBetweenPeerProbes = 2s;
constexpr std::size_t kLongestRequest = 1024;
constexpr std::size_t kThreads = 8;

std::optional<Standing> ask(Connection& guard, Duration patience) {
  const bool was_open = guard.is_open();
  const Time give_up = std::chrono::steady_clock::now() + patience;
  try {
    return Json::parse(guard.get(kPath, patience)).get<Standing>();
  } catch (const Unanswered&) {
    // A guard soon closes a connection that is idle.
    return was_open && std::chrono::steady_clock::now() < give_up ? ask(guard, patience)
                                                                  : std::nullopt;
  } catch (const Json::exception&) {
    return std::nullopt;  // it has announced nothing yet
  }
}

}  // namespace

RollCall::RollCall(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
                   std::stop_source stop)
    : config_(config),
      self_(self),
      folder_(folder),
      stop_(std::move(stop)),
      clock_(config, OwnClock::kIgnored),
      server_(std::make_unique<http::Server>(kThreads, credentials_of(config))) {
  const Placement listed{.members = config.members};
  const Placement kept = folder.placement().value_or(listed);
  adopt(kept.outranks(listed) ? kept : listed);

  server_->set_payload_max_length(kLongestRequest);
  serve();
  server_->start(guard_address(config.members[self]));
}

RollCall::~RollCall() = default;

void RollCall::serve() {
  using httplib::Request;
  using httplib::Response;
  server_->Get(kPath, [this](const Request&, Response& response) {
    const std::scoped_lock lock(mutex_);
    if (standing_) response.set_content(Json(*own_standing()).dump(), "application/json");
  });
  server_->Get(GuardReport::kPath, [this](const Request&, Response& response) {
    std::string database = folder_.database().identity;
    const bool is_copy = folder_.database_is_copy();
    const std::uint64_t room_bytes = folder_.room_bytes();
    const std::scoped_lock lock(mutex_);
    report_.placement = placement_;
    // The verdict may be of a database that the leader has just replaced.
    if (report_.data == GuardReport::Data::kSound &&
        (report_.database != database || stop_.stop_requested())) {
      report_.data = GuardReport::Data::kUnchecked;
    }
    report_.database = std::move(database);
    report_.is_copy = is_copy;
    report_.room_bytes = room_bytes;
    report_.release = program_release();
    report_.supported_levels = supported_levels();
    report_.level = known_level();
    report_.stalled = stalled_;
    report_.out_of_reach = out_of_reach_;
    report_.takes_a_previous_key = config_.secret.previous.has_value();
    response.set_content(report_.to_json(), "application/json");
  });
  server_->Get(AgreedClock::kPath, [this](const Request&, Response& response) {
    response.set_content(clock_.tell(), "application/json");
  });
  server_->Post(GuardReport::kDoubtPath, [this](const Request&, Response&) { raise_doubt(); });
  server_->Post(kStopPath, [this](const Request& request, Response&) {
    spdlog::info("store: stopping, as {} asked", request.remote_addr);
    stop_.request_stop();
  });
  server_->Post(GuardReport::kPlacementPath, [this](const Request& request, Response&) {
    const std::scoped_lock lock(mutex_);
    offered_ = Json::parse(request.body);
  });
  server_->Post(kReceiptPath, [this](const Request& request, Response& response) {
    const auto [member, left] = Json::parse(request.body).get<std::pair<std::size_t, Receipt>>();
    const std::scoped_lock lock(mutex_);
    if (Receipt& held = receipts_.at(member); held.serial == left.serial) {
      held = {os::fresh_seed(), left.seal};
    } else {
      response.status = 409;
    }
  });
  serve_disk(*server_, folder_.data());
}

void RollCall::announce(const Standing& standing) {
  const std::scoped_lock lock(mutex_);
  if (!standing_ || standing_->ticket != standing.ticket) {
    std::ranges::generate(receipts_, [] { return Receipt{os::fresh_seed()}; });
  }
  standing_ = standing;
}

void RollCall::announce(const GuardReport& report) {
  const std::scoped_lock lock(mutex_);
  report_ = report;
}

std::optional<Standing> RollCall::own_standing() const {
  std::optional<Standing> own = standing_;
  if (own) std::tie(own->receipts, own->placement) = std::tie(receipts_, placement_);
  return own;
}

// Two followers have no use for each other until the leader fails, so etcd shows no sign of a cut.
bool RollCall::reaches_etcd_of(std::size_t member) {
  const Time now = std::chrono::steady_clock::now();
  if (now < peer_port_due_[member]) return true;
  try {
    peer_ports_[member].get("/version", patience_);
  } catch (const Unanswered&) {
    return false;
  }
  peer_port_due_[member] = now + kBetweenPeerProbes;
  return true;
}

Roll RollCall::ask_all() {
  const auto runs = [](const std::optional<Standing>& standing) {
    return standing && standing->phase == Standing::Phase::kRunning;
  };
  Roll roll;
  std::vector<std::size_t> out_of_reach;
  for (const std::size_t member : others(self_)) {
    const Time asked = std::chrono::steady_clock::now();
    roll[member] = ask(guards_[member], patience_);
    const bool both_run = runs(standing_) && runs(roll[member]);
    const bool reached = both_run ? reaches_etcd_of(member) : roll[member].has_value();
    // From the end of one failure to the start of another, so a pause of this guard is no cut.
    Time& since = silent_since_[member];
    since = reached ? kNever : std::min(since, std::chrono::steady_clock::now());
    if (since < asked - kLongSilence) out_of_reach.push_back(member);
  }
  const std::scoped_lock lock(mutex_);
  out_of_reach_ = std::move(out_of_reach);
  roll[self_] = own_standing();
  return roll;
}

Roll RollCall::call() {
  Roll roll = ask_all();
  Placement newest = placement_;
  for (const std::optional<Standing>& standing : roll) {
    if (standing && standing->placement.outranks(newest)) newest = standing->placement;
  }
  if (const std::scoped_lock lock(mutex_); offered_.outranks(newest)) newest = offered_;
  if (newest != placement_) {
    adopt(newest);
    roll = ask_all();
  }
  for (const std::size_t member : others(self_)) {
    if (!roll[member] || roll[member]->placement.members == placement_.members) continue;
    // Two must agree, or a member that outlived its store would take over a new one.
    const std::optional<Standing>& third = roll[kMembers - self_ - member];
    if (third && third->placement == placement_ && placement_.outranks(roll[member]->placement)) {
      offer_placement_to(member);
    }
    roll[member].reset();
  }
  return roll;
}

// One whose cluster file names no other member rightly has nobody to ask.
void RollCall::offer_placement_to(std::size_t member) {
  try {
    guards_[member].post(GuardReport::kPlacementPath, Json(placement_).dump(), patience_);
  } catch (const Unanswered&) {  // NOLINT(bugprone-empty-catch): the next call tries again
  }
}

void RollCall::belong_to(std::uint64_t cluster) {
  if (cluster == 0 || cluster == placement_.cluster) return;
  adopt({cluster, placement_.moves, placement_.members});
}

void RollCall::adopt(const Placement& placement) {
  if (placement.cluster != 0) folder_.keep(placement);
  config_.members = placement.members;
  config_.latest_move->hear(placement);
  guards_.clear();  // they outlast a request to stop, since the guard then leaves its seal
  peer_ports_.clear();
  for (const Address& member : config_.members) {
    guards_.emplace_back(config_, guard_address(member));
    peer_ports_.emplace_back(config_, peer_address(member));
  }
  const std::scoped_lock lock(mutex_);
  placement_ = placement;
}

void RollCall::leave_seal(const Roll& roll, std::size_t witness, const std::string& seal) const {
  if (!roll[witness]) throw Unanswered("member {} cannot be reached", witness);
  const Receipt receipt{roll[witness]->receipts[self_].serial, seal};
  Connection(config_, guard_address(config_.members[witness]))
      .post(kReceiptPath, Json(std::pair(self_, receipt)).dump(), patience_);
}

}  // namespace kvod::store
