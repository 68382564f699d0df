#include "service/store/member/roll_call.h"

#include <httplib.h>

#include "service/store/etcd/requests.h"
#include "service/store/member/peer_disk.h"

namespace kvod::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogEnd, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RaftLog, cluster, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Standing, phase, ticket, log, invites, failing)

namespace {

using namespace std::chrono_literals;

constexpr const char* kPath = "/v1/standing";
constexpr std::size_t kThreads = 8;  // each open connection holds one

std::optional<Standing> ask(Connection& guard) {
  try {
    return Json::parse(guard.get(kPath, 1s)).get<Standing>();
  } catch (const Unanswered&) {
    return std::nullopt;
  } catch (const Json::exception&) {
    return std::nullopt;  // it has announced nothing yet
  }
}

}  // namespace

RollCall::RollCall(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
                   const std::stop_token& stop)
    : self_(self),
      server_(std::make_unique<httplib::SSLServer>(
          folder.certificate().c_str(), folder.key().c_str(), folder.certificate().c_str())) {
  for (const Address& member : config.members) {
    guards_.emplace_back(config, guard_address(member), stop);
  }

  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server_->set_tcp_nodelay(true).set_keep_alive_max_count(10'000).set_keep_alive_timeout(1);
  server_->set_read_timeout(1s).set_payload_max_length(0);
  // Not the library's SO_REUSEPORT, which would let two guards stand for one member.
  server_->set_socket_options([](socket_t socket) {
    const int on = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  server_->Get(kPath, [this](const httplib::Request&, httplib::Response& response) {
    const std::scoped_lock lock(mutex_);
    if (standing_) response.set_content(Json(*standing_).dump(), "application/json");
  });
  server_->Get(GuardReport::kPath, [this](const httplib::Request&, httplib::Response& response) {
    const std::scoped_lock lock(mutex_);
    response.set_content(report_.to_json(), "application/json");
  });
  serve_disk(*server_, folder.data());

  const Address address = guard_address(config.members[self]);
  if (!server_->bind_to_port(address.host(), address.port)) {
    throw Error("cannot listen on {}: it is not this machine's address, or the port is in use",
                address.to_string());
  }
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  while (!server_->is_running()) std::this_thread::yield();  // or stop() would be ignored
}

RollCall::~RollCall() {
  server_->stop();
  thread_.join();
}

void RollCall::announce(const Standing& standing) {
  const std::scoped_lock lock(mutex_);
  standing_ = standing;
}

void RollCall::announce(const GuardReport& report) {
  const std::scoped_lock lock(mutex_);
  report_ = report;
}

Roll RollCall::call() {
  Roll roll;
  for (std::size_t member = 0; member < guards_.size(); ++member) {
    roll[member] = member == self_ ? standing_ : ask(guards_[member]);
  }
  return roll;
}

}  // namespace kvod::store
