#pragma once

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/guard_report.h"
#include "service/store/member/member_folder.h"
#include "service/store/member/rejoin.h"

namespace httplib {
class SSLServer;
}

namespace kvod::store {

// Tells the other members' guards this one's standing, and asks for theirs. Through the same port
// they may read this member's data, and clients its report.
class RollCall {
 public:
  // Throws Error if the guard's port is taken, as when this member is running already.
  RollCall(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
           const std::stop_token& stop);
  ~RollCall();

  void announce(const Standing& standing);
  void announce(const GuardReport& report);  // from any thread
  Roll call();

 private:
  std::size_t self_;
  std::vector<Connection> guards_;
  std::mutex mutex_;
  std::optional<Standing> standing_;
  GuardReport report_;
  std::unique_ptr<httplib::SSLServer> server_;
  std::thread thread_;
};

}  // namespace kvod::store
