#include "film/recording/panel.h"

#include <gtest/gtest.h>

#include "film/media/test_support.h"
#include "film/replication/film_service.h"
#include "operate/cluster/local.h"

namespace kvod::recording {
namespace {

using namespace std::chrono_literals;

std::string say_slowly_that_it_is_chosen(TitleId /*title*/, const std::string& /*request*/) {
  std::this_thread::sleep_for(100ms);
  Reply reply;
  reply.set_verdict(Reply::CHOSEN);
  return reply.SerializeAsString();
}

TEST(Panel, SeesABlockThatTwoVotersHaveThoughTheThirdFailsAtOnce) {
  const cluster::LoopbackSlice slice;
  const media::testing::TemporaryFolder folder;
  const auth::Keys keys = auth::Keys::from_seed(1);
  std::deque<media::AssetFolder> disks;
  std::deque<replication::FilmService> servers;
  Panel::Voters voters{{ServerId{2}, std::nullopt}};
  for (const std::uint32_t number : {0, 1}) {
    const Address address{slice.box_ip(number + 1), 9000};
    disks.emplace_back(folder / std::to_string(number), ServerId{number});
    servers.emplace_back(address, keys, disks.back(), say_slowly_that_it_is_chosen);
    voters[ServerId{number}] = address;
  }

  // A look has a deadline, which a busy machine may miss. A recorder then looks again.
  Panel panel(TitleId{1}, voters, keys);
  std::optional<Cursor> seen;
  for (int looks = 0; looks < 30 && !seen; ++looks) seen = panel.look(0).cursor;
  EXPECT_TRUE(seen);
}

}  // namespace
}  // namespace kvod::recording
