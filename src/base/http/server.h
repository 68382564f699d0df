#pragma once

#include <httplib.h>

#include <thread>

#include "base/core/address.h"

namespace kvod::http {

// cpp-httplib's server, fit for a port that strangers can reach. The library keeps a request's head
// in memory whatever its size and however long it takes, before any handler can ask for a password.
// This one bounds both, takes one request on each connection, and ignores Range.
class Server final : public httplib::Server {
 public:
  explicit Server(std::size_t threads);
  ~Server() override;

  // Once the routes are added. Throws Error if it cannot listen.
  void start(Address address);

 private:
  bool process_and_close_socket(socket_t socket) override;

  std::thread thread_;
};

}  // namespace kvod::http
