#pragma once

#include <httplib.h>

#include <memory>

#include "base/core/address.h"
#include "base/tls/credentials.h"

namespace kvod::http {

// cpp-httplib's routes and messages, behind kvod's own listener. On one port it speaks plain HTTP
// to strangers, and TLS to members: those who prove that they share a key with its credentials.
//
// A handler's thread never waits for a stranger. His one request is all in memory before it is
// handled, with a head of 8 KiB at most and no body, and so is the answer before it is sent. A
// member's bodies are streamed. Strangers get 401 until a pre-routing handler says otherwise.
class Server final : private httplib::Server {
 public:
  // `threads` is how many requests are handled at once.
  Server(std::size_t threads, const tls::Credentials& credentials);
  ~Server() override;  // waits for the requests that are being handled

  static bool holds_secret(const httplib::Request& request) { return request.ssl != nullptr; }

  // A route for GET takes HEAD too.
  using httplib::Server::Get;
  using httplib::Server::HandlerResponse;
  using httplib::Server::Post;
  using httplib::Server::Put;
  using httplib::Server::set_exception_handler;
  using httplib::Server::set_payload_max_length;
  // It is not asked about a member whose program is too old for the cluster.
  void set_pre_routing_handler(HandlerWithResponse handler);

  // Once the routes are added. Throws Error if it cannot listen.
  void start(Address address);

 private:
  class Door;

  std::unique_ptr<Door> door_;
};

}  // namespace kvod::http
