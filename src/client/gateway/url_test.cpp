#include "client/gateway/url.h"

#include <gtest/gtest.h>

namespace kvod::gateway {
namespace {

TEST(Url, UndoesEscapes) {
  const Url url = Url::parse("rtsp://host:8554/Am%C3%A9lie%20%3F?token=a-b_c&q=x%26y").value();
  EXPECT_EQ(url.path, "/Amélie ?");
  EXPECT_EQ(url.parameter("token"), "a-b_c");
  EXPECT_EQ(url.parameter("q"), "x&y");
  EXPECT_EQ(url.parameter("absent"), "");
}

TEST(Url, TakesEmptyParametersAnywhere) {
  for (const char* text : {"/film?", "/film?&", "/film?&&#end"}) {
    EXPECT_EQ(Url::parse(text).value().path, "/film");
  }
  for (const char* text : {"/?a=1+2&", "/?&a=1+2", "/?b&&a=1+2&&#end"}) {
    EXPECT_EQ(Url::parse(text).value().query.at("a"), Url::parse("/?a=1+2").value().query.at("a"));
  }
}

TEST(Url, TheLastParameterEndsWithTheQuery) {
  constexpr std::string_view kLine = "/?skip=0 HTTP/1.1";
  EXPECT_EQ(Url::parse(kLine.substr(0, kLine.find(' '))).value().parameter("skip"), "0");
  EXPECT_EQ(Url::parse("/?skip=0#top").value().parameter("skip"), "0");
}

TEST(Url, TakesMarksThatBrowsersAndProxiesLeaveBare) {
  const std::string marks = R"(Amélie["<>\]^`{|})";
  const std::string target = "/" + marks + "%20?q=" + marks + "&token=a";
  for (const std::string site : {"", "rtsp://[::1]:7554"}) {
    const Url url = Url::parse(site + target).value();
    EXPECT_EQ(url.path, "/" + marks + " ");
    EXPECT_EQ(url.parameter("q"), marks);
    EXPECT_EQ(url.parameter("token"), "a");
  }
}

TEST(Url, RefusesWhatIsNoUrl) {
  for (const char* text : {"", "/film%2", "a:>", "rtsp://[", "/\xFF"}) {
    EXPECT_FALSE(Url::parse(text)) << text;
  }
}

}  // namespace
}  // namespace kvod::gateway
