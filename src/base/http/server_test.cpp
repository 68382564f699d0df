#include "base/http/server.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <filesystem>

#include "base/http/client.h"

namespace {
std::atomic<int> next_accept_fails_with = 0;
}

// Stands in for the C library's in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int accept(int socket, sockaddr* peer, socklen_t* size) {
  const int error = next_accept_fails_with.exchange(0);
  if (error == 0) return ::accept4(socket, peer, size, 0);
  errno = error;
  return -1;
}

namespace kvod::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Key kFirst{1};
constexpr Key kSecond{2};
constexpr Key kThird{3};

// Says whether the caller holds its secret.
struct Doorman {
  explicit Doorman(const KeyRing& secret, bool hears_strangers = true)
      : server(2, tls::derive_credentials(secret)) {
    server.Get("/", [](const httplib::Request& request, httplib::Response& response) {
      response.set_content(Server::holds_secret(request) ? "member" : "stranger", "text/plain");
    });
    server.Put("/", [](const httplib::Request& request, httplib::Response& response) {
      response.set_content(request.body, "text/plain");
    });
    server.Get("/much", [](const httplib::Request&, httplib::Response& response) {
      response.set_content(std::string(4 << 20, 'x'), "text/plain");
    });
    if (hears_strangers) {
      server.set_pre_routing_handler(
          [](auto&, auto&) { return Server::HandlerResponse::Unhandled; });
    }
    server.start(address);
  }

  const Address address{0x7F800000U + static_cast<std::uint32_t>(getpid()), 7411};
  Server server;
};

std::string answer_to(httplib::Client& client) {
  const httplib::Result result = client.Get("/");
  return result ? result->body : std::string(why_no_answer());
}

TEST(Server, TalksToExactlyThoseWhoShareAKeyWithIt) {
  const std::vector<KeyRing> rings{
      {kFirst}, {kSecond, kFirst}, {kSecond}, {kThird, kSecond}, {kThird}};
  for (const KeyRing& ours : rings) {
    const Doorman doorman(ours);
    for (const KeyRing& theirs : rings) {
      const bool shared = std::ranges::any_of(
          ours.all(), [&](const Key& key) { return std::ranges::count(theirs.all(), key) > 0; });
      EXPECT_EQ(answer_to(*make_client(doorman.address, theirs)),
                shared ? "member" : "has another cluster key or release");
    }
  }
}

TEST(Server, TakesNobodyForAMemberWhoDoesNotCheckItEither) {
  const Doorman doorman({kFirst});
  httplib::Client plain("http://" + doorman.address.to_string());
  EXPECT_EQ(answer_to(plain), "stranger");

  httplib::Client with_no_certificate("https://" + doorman.address.to_string());
  with_no_certificate.enable_server_certificate_verification(false);
  EXPECT_FALSE(with_no_certificate.Get("/"));

  const auto with_another = make_client(doorman.address, {kThird, kSecond});
  SSL_CTX_set_verify(with_another->ssl_context(), SSL_VERIFY_NONE, nullptr);
  EXPECT_FALSE(with_another->Get("/"));
}

TEST(Server, RefusesStrangersUnlessItIsToldToHearThem) {
  const Doorman doorman({kFirst}, false);
  EXPECT_EQ(httplib::Client("http://" + doorman.address.to_string()).Get("/")->status, 401);
  EXPECT_EQ(answer_to(*make_client(doorman.address, {kFirst})), "member");
}

TEST(Server, OutlivesAnyFailureToAccept) {
  const Doorman doorman({kFirst});
  for (const int error : {ENFILE, EMFILE, ENOMEM, ENOBUFS, EPERM, ENETDOWN, EHOSTUNREACH}) {
    next_accept_fails_with = error;
    EXPECT_EQ(answer_to(*make_client(doorman.address, {kFirst})), "member") << error;
    EXPECT_EQ(next_accept_fails_with, 0);
  }
}

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

TEST(Server, GivesAStrangerNoThreadWhereverHeStops) {
  const Doorman doorman({kFirst});
  const std::ptrdiff_t threads = count_threads();
  asio::io_context context;
  std::vector<tcp::socket> strangers;
  const auto come = [&](std::string_view said, int count) {
    for (int each = 0; each < count; ++each) {
      strangers.emplace_back(context).connect(
          {asio::ip::address_v4(doorman.address.ip), doorman.address.port});
      asio::write(strangers.back(), asio::buffer(said));
    }
  };
  // More than its lobby holds, and then more than it has handlers.
  for (const char* said : {"", "GET / HT", "\x16\x03"}) come(said, 100);
  come("PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n", 4);
  come("GET /much HTTP/1.1\r\n\r\n", 4);
  EXPECT_EQ(answer_to(*make_client(doorman.address, {kFirst})), "member");
  EXPECT_LE(count_threads(), threads);

  // The last has not been given up to make way.
  std::string answer;
  boost::system::error_code ended;
  asio::read(strangers.back(), asio::dynamic_buffer(answer), ended);
  EXPECT_GT(answer.size(), 4 << 20);
}

TEST(Server, AMemberKeepsItsConnectionAndHoldsNoHandlerMeanwhile) {
  Server server(1, tls::derive_credentials({kFirst}));
  server.Get("/", [](const httplib::Request& request, httplib::Response& response) {
    response.set_content(std::to_string(request.remote_port), "text/plain");
  });
  const Address address{0x7F800000U + static_cast<std::uint32_t>(getpid()), 7412};
  server.start(address);
  const auto kept = make_client(address, {kFirst});
  kept->set_keep_alive(true);
  const std::string port = answer_to(*kept);
  EXPECT_EQ(make_client(address, {kFirst})->Head("/")->status, 200);
  EXPECT_EQ(answer_to(*kept), port);
}

TEST(Server, CarriesMegabytesBothWays) {
  const Doorman doorman({kFirst});
  const std::string body(20 << 20, 'x');
  const httplib::Result result =
      make_client(doorman.address, {kFirst})->Put("/", body, "image/png");
  ASSERT_TRUE(result);
  EXPECT_TRUE(result->body == body);
}

}  // namespace
}  // namespace kvod::http
