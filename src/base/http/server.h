#pragma once

#include <httplib.h>

#include <memory>
#include <thread>

#include "base/core/address.h"
#include "base/core/key_ring.h"

namespace kvod::http {

// cpp-httplib's server, fit for a port that strangers can reach. The library keeps a request's head
// in memory whatever its size and however long it takes, before any handler can ask for a password.
// This one bounds both, takes one request on each connection, and ignores Range. On the same port
// it speaks plain HTTP to anybody, and TLS to those who prove that they hold `secret`.
class Server final : public httplib::Server {
 public:
  Server(std::size_t threads, const KeyRing& secret);
  ~Server() override;

  static bool holds_secret(const httplib::Request& request) { return request.ssl != nullptr; }

  // Once the routes are added. Throws Error if it cannot listen.
  void start(Address address);

 private:
  bool process_and_close_socket(socket_t socket) override;
  bool serve(httplib::Stream& connection);

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_;
  std::thread thread_;
};

}  // namespace kvod::http
