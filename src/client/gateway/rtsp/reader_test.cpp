#include "client/gateway/rtsp/reader.h"

#include <gmock/gmock.h>

namespace kvod::gateway::rtsp {
namespace {

using namespace std::string_literals;

TEST(Reader, FindsEachMessageHoweverTheBytesAreCut) {
  const std::string input =
      "\r\nOPTIONS * RTSP/1.0\nCSeq: 1\n\n$\x01\x00\x03\n\n$"
      "GET_PARAMETER * RTSP/1.0\r\nCSeq: 2\r\nContent-Length: 4\r\n\r\n\n$\n\n"s;
  for (std::size_t step = 1; step <= input.size(); ++step) {
    Reader reader;
    std::vector<std::string> found;
    for (std::size_t at = 0; at < input.size();) {
      reader.add(input.substr(std::exchange(at, at + step), step));
      for (auto message = reader.next(); message.index() != 0; message = reader.next()) {
        const auto* request = std::get_if<Request>(&message);
        found.push_back(request != nullptr ? request->method + request->body
                                           : std::get<Reader::Interleaved>(message).packet);
      }
    }
    EXPECT_THAT(found, ::testing::ElementsAre("OPTIONS", "\n\n$", "GET_PARAMETER\n$\n\n")) << step;
  }
}

TEST(Reader, GivesUpOnAHeadThatDoesNotEnd) {
  Reader reader;
  reader.add(std::string(kMaxRequestBytes - 1, 'x'));
  EXPECT_TRUE(std::holds_alternative<Reader::NeedsMore>(reader.next()));
  reader.add("x");
  EXPECT_TRUE(std::holds_alternative<Reader::Malformed>(reader.next()));
}

}  // namespace
}  // namespace kvod::gateway::rtsp
