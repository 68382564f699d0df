#include <gmock/gmock.h>

#include "client/box/playback.h"
#include "film/media/seal.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Plays the part of a node that grants and sends only what the test tells it to.
class Controls : public testing::Test, Observer, wire::Network {
 protected:
  void grant(std::uint32_t command) {
    wire::ToBox message;
    wire::Status& status = *message.mutable_status();
    status.set_session(1);
    status.set_granted(command);
    status.set_ticket("ticket");
    status.set_key(title_.key.data(), title_.key.size());
    playback_.receive(now_, kNode, message);
    playback_.advance(now_);
  }
  void send_picture(BlockIndex index) {
    const wire::BlockRef block =
        media::seal(title_.key, {title_.id, wire::Track::kScan, index}, Bytes(100));
    playback_.receive(now_, kNode, wire::Packets::read(block->datagram(0)).value());
  }
  void scan(int speed) {
    playback_.scan(now_, speed);
    playback_.advance(now_);
  }
  // Every picture that the box has a use for comes meanwhile, or none.
  void run(Duration length, bool fed) {
    for (const Time until = now_ + length; now_ < until;) {
      playback_.advance(now_ += 10ms);
      for (BlockIndex index = 101; fed && index < 200; ++index) send_picture(index);
    }
  }

  std::vector<FrameIndex> shown_;

 private:
  static constexpr Address kNode{1, 1};

  void presented(const FrameRun& frames) override { shown_.push_back(frames.first); }
  void send(Address /*to*/, ByteView /*datagram*/) override {}
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}

  Time now_{1s};
  Title title_{.id = TitleId{7}, .timeline = {.extent = {.end = 10'000}}};
  Options options_{.access_nodes = {kNode}};
  Uplink uplink_{auth::Token::issue(auth::Keys::from_seed(1), {}), 1, *this};
  Hub hub_ = [] {
    wire::Hub listed;
    listed.add_nodes();
    Hub hub({kNode});
    hub.learn(listed, kNode);
    return hub;
  }();
  HarmReports harm_reports_{hub_, uplink_};
  Playback playback_{now_, {1, title_, 1200}, options_, hub_, uplink_, harm_reports_, *this};
};

TEST_F(Controls, AScanThatHasBrokenOffShowsNoMoreOnceAnotherIsPressed) {
  grant(1);
  scan(8);
  grant(2);
  send_picture(100);
  run(2s, false);
  scan(-8);
  run(3s, true);
  grant(3);
  send_picture(100);
  EXPECT_THAT(shown_, ElementsAre(1200, 1200));
}

TEST_F(Controls, AScanThatIsFedGoesOnUntilTheNextBegins) {
  grant(1);
  scan(8);
  grant(2);
  send_picture(100);
  scan(-8);
  run(500ms, true);
  EXPECT_THAT(shown_, ElementsAre(1200, 1248, 1296));
}

}  // namespace
}  // namespace kvod::box
