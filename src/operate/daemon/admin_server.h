#pragma once

#include <memory>

#include "base/core/directory.h"
#include "base/io/loop.h"
#include "operate/daemon/service.h"
#include "protocol/auth/keys.h"

namespace kvod::http {
class Server;
}

namespace kvod::daemon {

// A node's HTTP port. It talks on threads of its own and asks its questions on the loop, so a node
// whose loop is stuck is reported as unhealthy. The loop must not run again once it is gone.
class AdminServer {
 public:
  struct Subject {
    io::Loop& loop;
    std::function<Json(Time)> status;
    // A recorder or a relay has neither, and only tells its status or stops.
    const Directory* directory = nullptr;
    Service* service = nullptr;
  };

  // Throws Error if it cannot listen.
  AdminServer(Address address, const auth::Keys& keys, Subject subject);
  ~AdminServer();

 private:
  void add_open_routes();
  void add_guarded_routes();
  void add_service_routes();
  Json view_of(const std::string& name, Time now) const;
  Json ask(std::function<Json(Time)> question) const;

  Subject subject_;
  std::unique_ptr<http::Server> http_;
};

}  // namespace kvod::daemon
