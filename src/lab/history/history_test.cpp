#include <gmock/gmock.h>

#include "base/os/test_support.h"
#include "lab/history/json_file.h"
#include "lab/history/outage.h"
#include "lab/history/reader.h"
#include "lab/history/session.h"
#include "lab/history/writer.h"

namespace kvod::lab::history {
namespace {

class History : public testing::Test {
 protected:
  std::filesystem::path file(const char* name) const { return dir / "history" / name; }
  static std::string text_of(const std::filesystem::path& path) {
    std::ifstream in(path);
    return {std::istreambuf_iterator<char>(in), {}};
  }
  Recording read_text(std::string_view text) const {
    write_text(dir / "text.jsonl", text);
    return read_file(dir / "text.jsonl");
  }

  os::testing::TemporaryFolder scratch;
  std::filesystem::path dir = scratch / ".";
};

TEST_F(History, EveryLineReadsBackAsItWasWritten) {
  const std::vector<Event> events = {
      Open{"a \"film\"\n", 5, Timeline{{15, 30000, 1001}, {.end = 99}}, 0.25},
      Open{"b"},
      Admitted{7, {1, 2}, 3},
      Refused{"full"},
      Refused{"busy", true},
      Command{4, Command::Kind::kScan, 24, -8},
      Effect{4},
      Frames{24, 0, 3, 1.5, false},
      Gap{3, 4, "lost"},
      Stall{9, 12.5},
      Interrupted{},
      Save{2, 8, true},
      Saved{2},
      Moved{6},
      Close{Close::Reason::kRunOver},
      BoxUsage{3.5, 7}};
  Writer first(dir, "first");
  for (const Event& event : events) first.write(0.125, 11, event);
  first.write(Fault{2, true, "cut", {Role::kStore, 1}, Role::kBoxes});
  first.write(Usage{3, {Role::kAccess, 2}, 1, 2, 3, 4, 5, 6, 7, 8, {9, 10}});
  first.flush();

  const Recording read = read_file(file("first.jsonl"));
  Writer second(dir, "second");
  for (const Line& line : read.viewers.at(11)) second.write(line.t, 11, line.event);
  second.write(read.faults.at(0));
  second.write(read.usage.at(0));
  second.flush();
  EXPECT_EQ(text_of(file("second.jsonl")), text_of(file("first.jsonl")));
}

TEST_F(History, TakesFilesAsOtherToolsWriteThem) {
  const Recording read = read_text(
      "\xEF\xBB\xBF"
      R"({"event": "moved", "viewer": 1, "t": 2, "node": 4, "note": {}})"
      "\r\n\r\n"
      R"({"t": 1, "viewer": 1, "event": "open", "title": 12, "frame": null})"
      "\r\n"
      R"({"t": 3, "viewer": 1, "event": "sneezed"})");
  const std::vector<Line>& lines = read.viewers.at(1);
  ASSERT_EQ(lines.size(), 2);
  EXPECT_EQ(std::get<Open>(lines[0].event).title, "12");
  EXPECT_EQ(std::get<Moved>(lines[1].event).node, 4);
}

TEST_F(History, NamesTheLineThatItCannotRead) {
  for (const std::string_view line :
       {R"({"t":1,"viewer":1,"event":"fra)", "[]", R"({"t":1,"viewer":1,"event":"effect"})",
        R"({"t":1e99,"viewer":1,"event":"interrupted"})",
        R"({"t":1,"viewer":1,"event":"close","reason":"bored"})",
        R"({"t":1,"viewer":null,"event":"fault","kind":"kill","target":"server:busiest"})"}) {
    EXPECT_THAT([&] { read_text("\n" + std::string(line)); },
                testing::ThrowsMessage<UsageError>(testing::HasSubstr("text.jsonl:2: ")));
  }
}

TEST_F(History, AFrameRateThatIsNotGivenIsFoundOnlyIfItIsAUsualOne) {
  const auto rate_for = [](std::int64_t frames_in_five_seconds) {
    const std::vector<Line> lines = {
        {0, Open{"a", 0}},
        {0, Admitted{}},
        {0, Frames{0, frames_in_five_seconds, frames_in_five_seconds + 1, 5}}};
    return sessions_of(1, lines, 5).at(0).timeline.rate_num;
  };
  EXPECT_EQ(rate_for(150), 30);
  EXPECT_EQ(rate_for(130), 25);
}

TEST(Outages, AHealEndsTheCutThatItNames) {
  const NodeName node{Role::kAccess, 0};
  const std::vector<Outage> outages = outages_of({{1, false, "cut", node, {}},
                                                  {2, false, "cut", node, Role::kStore},
                                                  {3, true, "cut", node, Role::kStore},
                                                  {9, true, "cut", node, {}}});
  ASSERT_EQ(outages.size(), 2);
  EXPECT_EQ(outages[0].until, 9);
  EXPECT_EQ(outages[1].until, 3);
}

}  // namespace
}  // namespace kvod::lab::history
