#include "client/gateway/web/approach.h"

#include <gtest/gtest.h>

namespace kvod::gateway::web {
namespace {

using Headers = std::vector<std::pair<std::string, std::string>>;

RequestHead head_with(const Headers& headers, unsigned version = 11) {
  RequestHead head;
  head.version(version);
  for (const auto& [name, value] : headers) head.insert(name, value);
  return head;
}

cluster::Node gateway_at(const std::string& public_url) {
  return {.address = {0x0A000301, 7554}, .public_url = public_url};
}

Exposure from_own_machine(const Headers& headers, const std::string& public_url = "") {
  return exposure_of(head_with(headers), LastHop::kWithinMachine, gateway_at(public_url));
}

TEST(Approach, AClientOnTheSameMachineOrInATunnelIsPrivate) {
  for (const char* host : {"10.0.3.1:7555", "127.0.0.1:9000", "localhost", "[::1]:9000", "edge",
                           "tv.localhost", "tv.test:80"}) {
    EXPECT_EQ(from_own_machine({{"Host", host}}), Exposure::kNone) << host;
    EXPECT_EQ(from_own_machine({{"Host", host}}, "https://tv.example/a"), Exposure::kNone) << host;
  }
}

TEST(Approach, AProxyOnTheSameMachineIsPrivateOnlyIfItSaysHttps) {
  for (Headers sign : std::vector<Headers>{{{"Host", "tv.example"}},
                                           {{"Host", "192.0.2.1:80"}},
                                           {{"Host", "[2001:db8::1]"}},
                                           {{"Via", "1.1 squid"}},
                                           {{"x-forwarded-for", "192.0.2.9"}},
                                           {{"X-Forwarded-Host", "tv.example"}},
                                           {{"X-Real-IP", "192.0.2.9"}},
                                           {{"Forwarded", "for=192.0.2.9"}}}) {
    EXPECT_EQ(from_own_machine(sign), Exposure::kBeforeProxy) << sign[0].second;
    EXPECT_EQ(from_own_machine(sign, "https://tv.example"), Exposure::kBeforeProxy);
    sign.emplace_back("X-Forwarded-Proto", "https");
    EXPECT_EQ(from_own_machine(sign), Exposure::kNone) << sign[0].second;
  }
  EXPECT_EQ(from_own_machine({{"Forwarded", R"(for=a; Proto="https")"}}), Exposure::kNone);
  EXPECT_EQ(exposure_of(head_with({}, 10), LastHop::kWithinMachine, gateway_at("")),
            Exposure::kBeforeProxy);
  EXPECT_EQ(from_own_machine({}, "http://tv.example"), Exposure::kBeforeProxy);
  EXPECT_EQ(from_own_machine({}, "http://127.0.0.1:8080/tv"), Exposure::kNone);
}

TEST(Approach, AConnectionIsThePlayersOwnOnlyWithNoSignOfAProxyOrABrowser) {
  const auto direct = [](const Headers& headers, unsigned version = 11) {
    return is_direct(head_with(headers, version), LastHop::kEncrypted, gateway_at(""));
  };
  const Headers::value_type own{"Host", "tv.example:7555"};
  EXPECT_TRUE(direct({own, {"User-Agent", "ExoPlayerLib/2.19"}}));
  EXPECT_TRUE(direct({{"Host", "[2001:db8::1]:7555"}}));
  EXPECT_FALSE(direct({own}, 10));
  EXPECT_FALSE(direct({own, {"X-Forwarded-Proto", "https"}}));
  EXPECT_FALSE(direct({own, {"User-Agent", "Mozilla/5.0"}}));
  for (const char* host : {"tv.example", "tv.example:8080", "[::7555]", ""}) {
    EXPECT_FALSE(direct({{"Host", host}})) << host;
  }
}

TEST(Approach, OneHopInTheClearExposesARequest) {
  const Headers secure{{"X-Forwarded-Proto", "https"}};
  EXPECT_EQ(exposure_of(head_with(secure), LastHop::kClear, gateway_at("")), Exposure::kOnLastHop);
  for (const Headers& said : std::vector<Headers>{{{"X-Forwarded-Proto", "https, http"}},
                                                  {secure[0], {"X-Forwarded-Proto", "http"}},
                                                  {secure[0], {"Forwarded", "proto=http"}}}) {
    EXPECT_EQ(exposure_of(head_with(said), LastHop::kEncrypted, gateway_at("")),
              Exposure::kBeforeProxy);
  }
}

TEST(Approach, TheSiteIsTheEntrysOrElseWhatProxiesOrThePlayerCallIt) {
  const auto site = [](Headers headers, LastHop hop, const std::string& public_url = "") {
    headers.emplace_back("Host", "inner:7555");
    return site_of(head_with(headers), hop, gateway_at(public_url));
  };
  const Headers proxied{{"X-Forwarded-Host", "tv.example:8443, middle"},
                        {"X-Forwarded-Proto", "https"},
                        {"X-Forwarded-Prefix", "/tv/"}};
  EXPECT_EQ(site({}, LastHop::kClear), "http://inner:7555");
  EXPECT_EQ(site({}, LastHop::kEncrypted), "https://inner:7555");
  EXPECT_EQ(site(proxied, LastHop::kClear), "https://tv.example:8443/tv");
  EXPECT_EQ(site({{"Forwarded", R"(host="a:1";proto=http)"}}, LastHop::kEncrypted), "http://a:1");
  EXPECT_EQ(site(proxied, LastHop::kClear, "https://films.example/a"), "https://films.example/a");
}

TEST(Approach, ThePrefixIsThePublicUrlsPath) {
  EXPECT_EQ(prefix_of(gateway_at("")), "");
  EXPECT_EQ(prefix_of(gateway_at("https://tv.example:8443")), "");
  EXPECT_EQ(prefix_of(gateway_at("https://tv.example/a/b")), "/a/b");
}

}  // namespace
}  // namespace kvod::gateway::web
