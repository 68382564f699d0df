#include "service/store/etcd/grpc_session.h"

#include <gtest/gtest.h>

#include "base/core/random.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/kv_codec.h"

namespace kvod::store {
namespace {

using namespace std::string_literals;
using State = GrpcSession::State;

// The kinds and flags of RFC 9113, section 6.
constexpr char kData = 0;
constexpr char kHeaders = 1;
constexpr char kSettings = 4;
constexpr char kGoAway = 7;
constexpr char kEndsStream = 1;
constexpr char kEndsHeaders = 4;

std::string frame(char kind, char flags, char stream, const std::string& body) {
  return std::string{0, 0, static_cast<char>(body.size()), kind, flags, 0, 0, 0, stream} + body;
}

std::string field(const std::string& name, const std::string& value) {
  return "\0"s + static_cast<char>(name.size()) + name + static_cast<char>(value.size()) + value;
}

// A transaction that held at revision 7, and found the key "k".
std::string opening() {
  const std::string message = "\x0a\x02\x18\x07\x10\x01\x1a\x07\x0a\x05\x12\x03\x0a\x01k";
  return frame(kSettings, 0, 0, "") + frame(kHeaders, kEndsHeaders, 1, field(":status", "200")) +
         frame(kData, 0, 1, "\0\0\0\0"s + static_cast<char>(message.size()) + message);
}

std::string ending(const std::string& status) {
  return frame(kHeaders, kEndsHeaders | kEndsStream, 1, field("grpc-status", status));
}

Json decode(const std::string& message) {
  const Json request{{"success", Json::array({get(one_key("k"))})}};
  return to_gateway_spelling(parse_result(message, to_transaction(request)));
}

struct OneCall : GrpcSession {
  explicit OneCall(const std::string& reply) : GrpcSession("member") {
    begin("/method", "request");
    take_output();
    for (std::size_t i = 0; i < reply.size() && state() == State::kCalling; ++i) {
      receive(reply.substr(i, 1));
      if (state() == State::kCalling) take_output();
    }
  }
};

TEST(GrpcSession, AMessageCountsOnlyWithTheStatusThatFollowsIt) {
  EXPECT_EQ(OneCall(opening()).state(), State::kCalling);
  EXPECT_EQ(OneCall(opening() + frame(kData, kEndsStream, 1, "")).state(), State::kBroken);
  EXPECT_THROW(OneCall(opening() + ending("14")).answer(), Unanswered);
  EXPECT_THROW(OneCall(opening() + ending("fine")).answer(), Unanswered);
  EXPECT_THROW(OneCall(opening() + frame(kData, 0, 1, "more") + ending("0")).answer(), Unanswered);

  const Json answer = decode(OneCall(opening() + ending("0")).answer());
  EXPECT_EQ(number_in(answer.at("header"), "revision"), 7);
  EXPECT_EQ(found(answer.at("responses").at(0)).value().key, "k");
}

TEST(GrpcSession, AMemberThatIsStoppingBreaksTheCallOff) {
  const std::string reply = frame(kSettings, 0, 0, "") + frame(kGoAway, 0, 0, std::string(8, '\0'));
  EXPECT_EQ(OneCall(reply).state(), State::kBroken);
}

TEST(GrpcSession, AMangledReplyIsAnAnswerOrAnError) {
  Random random(1);
  int answered = 0;
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string reply = opening() + ending("0");
    for (int flips = round % 3; flips >= 0; --flips) {
      reply[random.below(reply.size())] = static_cast<char>(random.below(256));
    }
    OneCall call(reply);
    if (call.state() != State::kAnswered) continue;
    try {
      EXPECT_TRUE(decode(call.answer()).contains("header"));
      ++answered;
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(answered, 0);
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace kvod::store
