#pragma once

#include <httplib.h>

#include <condition_variable>
#include <memory>
#include <mutex>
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
  // `threads` is how many requests are handled at once. One that has yet to arrive takes none.
  Server(std::size_t threads, const KeyRing& secret);
  ~Server() override;

  static bool holds_secret(const httplib::Request& request) { return request.ssl != nullptr; }

  // Once the routes are added. Throws Error if it cannot listen.
  void start(Address address);

 private:
  bool process_and_close_socket(socket_t socket) override;
  bool serve(httplib::Stream& connection);
  void await_turn();
  void end_turn();

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_;
  // GCC 12's std::counting_semaphore can miss a wake-up.
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  std::size_t free_turns_;
  std::thread thread_;
};

}  // namespace kvod::http
