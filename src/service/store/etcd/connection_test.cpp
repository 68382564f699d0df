#include "service/store/etcd/connection.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/http/server.h"
#include "service/store/etcd/credentials.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

class KeptConnection : public testing::Test {
 protected:
  void start_guard() {
    guard.emplace(1, credentials_of(config));
    guard->Get("/", [](const httplib::Request& request, httplib::Response& response) {
      response.set_content(std::to_string(request.remote_port), "text/plain");
    });
    guard->start(address);
  }

  // The port from which the question came.
  std::string ask(const StoreConfig& as, const std::stop_token& stop = {}) const {
    return Connection::get_by_kept(as, address, "/", 60s, stop);
  }

  const Address address{0x7F800000U + static_cast<std::uint32_t>(getpid()), 7413};
  const StoreConfig config{.members = {address}, .secret = {Key{1}}};
  std::optional<http::Server> guard;
};

TEST_F(KeptConnection, ServesTheNextCallerThoughTheLastHasStopped) {
  start_guard();
  std::stop_source first;
  const std::string port = ask(config, first.get_token());
  first.request_stop();
  EXPECT_EQ(ask(config), port);
}

TEST_F(KeptConnection, IsReplacedAtOnceWhenThePeerHasBeenRestarted) {
  start_guard();
  ask(config);
  start_guard();
  EXPECT_NO_THROW(ask(config));
  guard.reset();
  EXPECT_THROW(ask(config), Unanswered);
}

TEST_F(KeptConnection, IsNotLentToACallerWithAnotherKey) {
  start_guard();
  ask(config);
  EXPECT_THROW(ask({.members = {address}, .secret = {Key{2}}}), Unanswered);
}

}  // namespace
}  // namespace kvod::store
