#include "base/http/server.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/http/client.h"

namespace kvod::http {
namespace {

constexpr Key kFirst{1};
constexpr Key kSecond{2};
constexpr Key kThird{3};

// Says whether the caller holds its secret.
struct Doorman {
  explicit Doorman(const KeyRing& secret) : server(2, secret) {
    server.Get("/", [](const httplib::Request& request, httplib::Response& response) {
      response.set_content(Server::holds_secret(request) ? "member" : "stranger", "text/plain");
    });
    server.Put("/", [](const httplib::Request& request, httplib::Response& response) {
      response.set_content(request.body, "text/plain");
    });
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
