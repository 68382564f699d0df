#include "film/guide/xmltv.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include "base/core/error.h"

namespace kvod::guide {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string programme(std::string_view start, std::string_view stop = "",
                      std::string_view inside = "<title>News</title>") {
  return fmt::format(R"(<programme channel="one" start="{}"{}>{}</programme>)", start,
                     stop.empty() ? "" : fmt::format(R"( stop="{}")", stop), inside);
}
Guide read(const std::string& programmes, const std::string& head = "") {
  return read_xmltv(head + "<tv>" + programmes + "</tv>", {"one"});
}
Listing only(std::string_view inside, const std::string& head = "") {
  return read(programme("20270131", "", inside), head).channels.at("one").at(0);
}

std::string in_utc(std::int64_t ms) {
  return absl::FormatTime("%d %T", absl::FromUnixMillis(ms), absl::UTCTimeZone());
}
std::vector<std::string> spans_in(const Guide& guide) {
  std::vector<std::string> spans;
  for (const Listing& listing : guide.channels.at("one")) {
    spans.push_back(in_utc(listing.starts_ms()) + " to " + in_utc(listing.ends_ms()));
  }
  return spans;
}

std::string packed(std::string text) {
  z_stream stream{};
  deflateInit2(&stream, 1, Z_DEFLATED, 16 + MAX_WBITS, 8, Z_DEFAULT_STRATEGY);
  std::string out(deflateBound(&stream, text.size()), 0);
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(out.data());
  stream.avail_out = out.size();
  deflate(&stream, Z_FINISH);
  out.resize(stream.total_out);
  deflateEnd(&stream);
  return out;
}

TEST(Xmltv, TakesTimesAsGrabbersSpellThem) {
  for (const char* start :
       {"20270131200000 +0000", "20270131210000 +0100", "20270131210000+0100", "202701312000",
        "2027013120", "20270131143000 -0530", "202701312100 BST", " 20270131200000 UTC ",
        "20270131210000 +01:00", "20270131200000Z", "20270201090000 +1300"}) {
    const Guide guide = read(programme(start));
    ASSERT_THAT(guide.faults, ElementsAre()) << start;
    EXPECT_EQ(in_utc(guide.channels.at("one").at(0).starts_ms()), "31 20:00:00") << start;
  }
}

TEST(Xmltv, NamesEachProgrammeThatItCannotReadAndTakesTheRest) {
  const Guide guide =
      read(programme("20270231200000") + programme("20270131200000 IST") + programme("soon") +
           programme("2027013120", "2027013119") + programme("2027013120", "2027020320") +
           programme("2027013120", "", "<title> </title>") + programme("2027013121") +
           R"(<programme channel="other" start="?"/>)");
  EXPECT_THAT(guide.faults,
              ElementsAre(HasSubstr("\"News\" on one at 20270231200000 is left out: '2027"),
                          HasSubstr("IST' is no time"), HasSubstr("'soon' is no time"),
                          HasSubstr("does not end after"), HasSubstr("over 20 hours"),
                          HasSubstr("no title")));
  EXPECT_THAT(spans_in(guide), ElementsAre("31 21:00:00 to 31 22:00:00"));
}

TEST(Xmltv, EndsAProgrammeWithNoEndAtTheNextInAnyOrder) {
  EXPECT_THAT(spans_in(read(programme("202701312030") + programme("202701312000"))),
              ElementsAre("31 20:00:00 to 31 20:30:00", "31 20:30:00 to 31 21:30:00"));
}

TEST(Xmltv, KeepsTwoThatOverlapButNoRepeatAndNoThird) {
  const Guide guide = read(programme("2027013120", "2027013122") + programme("2027013120") +
                           programme("2027013121", "2027013123", "<title>Film</title>") +
                           programme("202701312130", "", "<title>Weather</title>"));
  EXPECT_THAT(spans_in(guide),
              ElementsAre("31 20:00:00 to 31 22:00:00", "31 21:00:00 to 31 23:00:00"));
  EXPECT_THAT(guide.faults, ElementsAre(HasSubstr("\"Weather\"")));
}

TEST(Xmltv, ReadsBothWaysOfNumberingEpisodes) {
  const auto numbers = [](std::string_view system, std::string_view text) {
    const Listing listing = only(
        fmt::format(R"(<title>A</title><episode-num system="dd_progid">EP0001.0005</episode-num>)"
                    "<episode-num {}>{}</episode-num>",
                    system, text));
    return fmt::format("{} {}", listing.season(), listing.episode());
  };
  for (const char* text : {"1.11.", "1 . 11/24 . 0/2", "1/3.11/24.0/1"}) {
    EXPECT_EQ(numbers(R"(system="xmltv_ns")", text), "2 12") << text;
  }
  EXPECT_EQ(numbers(R"(system="xmltv_ns")", ".11."), "0 12");
  EXPECT_EQ(numbers(R"(system="xmltv_ns")", "..0/2"), "0 0");
  for (const char* text : {"S02E12", "s2 e12", "2x12", "Season 2, Episode 12", "S2/3 Ep. 12/24"}) {
    EXPECT_EQ(numbers(R"(system="onscreen")", text), "2 12") << text;
  }
  for (const char* text : {"12", "#12", "Folge 12", "E12"}) EXPECT_EQ(numbers("", text), "0 12");
}

TEST(Xmltv, TakesTheFirstLanguageThatSaysAnythingAsOneLine) {
  const Listing listing = only(
      "<title lang='cy'/><title lang='fr'> Cafe\xCC\x81 &amp;\n\tth\xC3\xA9 "
      "</title><title>Tea</title>"
      "<desc><![CDATA[<b>bad \xFF</b>]]></desc><rating><value>12</value></rating>");
  EXPECT_EQ(listing.title(), "Café & thé");
  EXPECT_EQ(listing.summary(), "<b>bad \xEF\xBF\xBD</b>");
  EXPECT_EQ(listing.rating(), "12");
  EXPECT_EQ(shortened("aé", 2), "a");
}

TEST(Xmltv, GoesByTheEncodingThatItDeclares) {
  const auto title = [](std::string_view encoding, std::string_view text) {
    return only(
               fmt::format("<title>{}</title>", text),
               fmt::format(R"(<?xml version="1.0" encoding="{}"?><!DOCTYPE tv SYSTEM "xmltv.dtd">)",
                           encoding))
        .title();
  };
  EXPECT_EQ(title("ISO-8859-1", "\xE9\x92"), "é’");
  EXPECT_EQ(title("windows-1251", "\xE4\xE0"), "да");
  EXPECT_EQ(title("ISO-8859-2", "\xB3"), "ł");
  EXPECT_EQ(title("UTF-8", "ł"), "ł");
}

TEST(Xmltv, UnpacksGzipAndRefusesWhatIsNotWhole) {
  const std::string text = "<tv>" + programme("2027013120") + "</tv>";
  for (const std::string& file :
       {packed(text), packed(text.substr(0, 9)) + packed(text.substr(9))}) {
    EXPECT_EQ(read_xmltv(file, {"one"}).channels.at("one").size(), 1);
  }
  const auto refuses = [](const std::string& file, const char* why) {
    EXPECT_THAT([&] { read_xmltv(file, {"one"}); }, ThrowsMessage<UsageError>(HasSubstr(why)));
  };
  refuses(packed(text).substr(0, 40), "cut short");
  refuses(text.substr(0, text.size() - 5), "not sound XML");
  refuses("<html/>", "no <tv>");
  std::string bomb;
  for (const std::string part = packed(std::string(1 << 20, ' '));
       bomb.size() < 300 * part.size();) {
    bomb += part;
  }
  refuses(bomb, "over 256 MiB");
}

}  // namespace
}  // namespace kvod::guide
