#include "film/capture/take_driver.h"

#include <gtest/gtest.h>

#include "film/capture/cut/format.h"
#include "film/media/test_support.h"
#include "film/replication/film_service.h"
#include "operate/cluster/local.h"

namespace kvod::capture {
namespace {

using namespace std::chrono_literals;

// The programme is long over, and its server has every block, so no block makes the take wait.
// A driver that stopped only once it had caught up would ask for the last block.
TEST(TakeDriver, StopsThoughItIsFarBehindTheAir) {
  const Date began = to_date(1'800'000'000);
  Order order;
  order.set_id(1);
  order.add_voters(0);
  order.add_feeds()->set_recorder(1);  // another, so this one does not listen
  order.set_from_ms(ms_of(began));
  order.set_until_ms(ms_of(began + 1h));
  Format& format = *order.mutable_format();
  format.set_frames_per_block(12);
  format.set_rate_num(25);
  format.set_rate_den(1);
  format.set_live_since_ms(ms_of(began));

  constexpr BlockIndex kUnderWay = 3;
  std::atomic<BlockIndex> asked_for = 0;
  std::atomic<bool> is_stopping = false;
  const auto say_that_it_is_chosen = [&](TitleId, const std::string& bytes) {
    recording::Request request;
    EXPECT_TRUE(request.ParseFromString(bytes));
    if (request.block() > asked_for) asked_for = request.block();
    // However late the test's thread is, the take gets no further until it is about to be stopped.
    if (request.block() > kUnderWay) is_stopping.wait(false);
    std::this_thread::sleep_for(10ms);  // so that all the rest would take over a minute
    recording::Reply reply;
    reply.set_verdict(recording::Reply::CHOSEN);
    return reply.SerializeAsString();
  };
  const cluster::LoopbackSlice slice;
  const media::testing::TemporaryFolder folder;
  const Address address{slice.box_ip(1), 9000};
  const Site site{.ip = address.ip,
                  .folder = folder / "spools",
                  .cluster = {.keys = auth::Keys::from_seed(1)},
                  .agreed_date = [=] { return began + 2h; }};
  media::AssetFolder disk(folder / "disk", ServerId{0});
  const replication::FilmService server(address, site.cluster.keys, disk, say_that_it_is_chosen);
  Ports ports(site.ip);
  {
    const TakeDriver take(site, ports, order, {{ServerId{0}, address}}, {});
    while (take.figures().blocks < kUnderWay) std::this_thread::sleep_for(10ms);
    is_stopping = true;
    is_stopping.notify_all();
  }
  EXPECT_LT(asked_for, timeline_of(order).blocks() - 1);
}

}  // namespace
}  // namespace kvod::capture
