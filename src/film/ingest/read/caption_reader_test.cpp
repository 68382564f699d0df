#include "film/ingest/read/caption_reader.h"

#include <gmock/gmock.h>

#include "film/ingest/read/cues.h"

namespace kvod::ingest {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// One construct rides on each picture, and a picture lasts a second.
class Captioned : public ::testing::Test {
 protected:
  void send(std::initializer_list<std::array<std::uint8_t, 3>> constructs) {
    for (const auto& construct : constructs) {
      reader.add(pictures.size(), construct);
      pictures.push_back({static_cast<Seconds>(pictures.size()), 1});
    }
  }
  std::string shown_in(std::size_t channel) const {
    return to_webvtt(cues_of_captions(reader.keystrokes(channel), pictures), 99);
  }

  CaptionReader reader;
  Stamps pictures;
};

TEST_F(Captioned, PaddingProgrammeDataAndPagesOfTextAreNoService) {
  send({{0xFC, 0x80, 0x80}, {0xFA, 0, 0}, {0xFC, 0x14, 0x2C}, {0xFF, 0x01, 0x00}});
  send({{0xFD, 0x15, 0x20}, {0xFD, 0x01, 0x03}, {0xFD, 'T', 'V'}});
  send({{0xFC, 0x14, 0x2A}, {0xFC, 'T', '1'}});
  EXPECT_THAT(reader.services().names(), IsEmpty());
}

TEST_F(Captioned, TwoChannelsOfOneFieldStayApart) {
  send({{0xFD, 0x15, 0x20}, {0xFD, 'N', 'o'}, {0xFD, 0x1D, 0x20}, {0xFD, 'S', 'i'}});
  send({{0xFD, 0x15, 0x2F}, {0xFD, 0x1D, 0x2F}, {0xFD, 0x15, 0x2C}, {0xFA, 0, 0}});
  EXPECT_THAT(reader.services().names(), ElementsAre("CC3", "CC4"));
  EXPECT_EQ(shown_in(2), "WEBVTT\n\n00:00:04.000 --> 00:00:06.000\nNo\n");
  EXPECT_EQ(shown_in(3), "WEBVTT\n\n00:00:05.000 --> 00:00:08.000\nSi\n");
}

TEST_F(Captioned, RollUpCaptionsComeALineAtATime) {
  send({{0xFC, 0x14, 0x25}, {0xFC, 0x14, 0x2D}, {0xFC, 'U', 'p'}, {0xFC, 0x14, 0x2D}});
  send({{0xFC, 'O', 'n'}});
  EXPECT_EQ(shown_in(0),
            "WEBVTT\n\n00:00:01.000 --> 00:00:03.000\nUp\n"
            "\n00:00:03.000 --> 00:00:05.000\nUp\nOn\n");
}

TEST_F(Captioned, APacketOf708NamesItsServices) {
  send({{0xFF, 0x03, 0x21}, {0xFE, 'a', 0xE1}, {0xFE, 9, 'b'}});
  EXPECT_THAT(reader.services().names(), ElementsAre("SERVICE1", "SERVICE9"));
}

TEST(Cues, WordsThatAreOnTheScreenAlreadyAreNotShownAgain) {
  EXPECT_EQ(
      to_webvtt({{{1, 2}, "No"}, {{1, 1}, "Sign"}, {{1, 2}, "No"}, {{2, 2}, "No"}, {{4, 1}, "No"}},
                9),
      "WEBVTT\n\n00:00:01.000 --> 00:00:04.000\nNo\n\n00:00:01.000 --> 00:00:02.000\nSign\n"
      "\n00:00:04.000 --> 00:00:05.000\nNo\n");
}

}  // namespace
}  // namespace kvod::ingest
