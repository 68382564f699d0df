#include "film/replication/stocktaker.h"

#include <gmock/gmock.h>

namespace kvod::replication {
namespace {

using namespace std::chrono_literals;
using ::testing::SizeIs;

constexpr TitleId kFilm{42};

// Twenty servers that copy a film in no time, and share its load evenly.
class Demand : public ::testing::Test {
 protected:
  Demand() {
    for (std::uint32_t id = 0; id < 20; ++id) directory.servers[ServerId{id}] = {};
    directory.put({.id = kFilm, .name = "film"});
  }

  // Returns how many inventories were told. `load` is in whole servers.
  int pass(Duration time, double load) {
    int told = 0;
    for (const Time end = now + time; now < end; now += 10s) {
      const std::vector<ServerId> keepers = directory.keepers(kFilm);
      const double share = std::min(1.0, load / static_cast<double>(keepers.size()));
      for (const auto& [server, address] : directory.servers) {
        Inventory stock;
        if (std::ranges::count(keepers, server) > 0) {
          stock = {{kFilm}, {{kFilm, static_cast<std::uint32_t>(share * Inventory::kWholeServer)}}};
        }
        news[server] = stocktakers[server].review(now, directory, stock);
      }
      for (auto& [server, inventory] : news) {
        if (!inventory) continue;
        directory.inventories[server] = std::make_shared<Inventory>(*inventory);
        ++told;
      }
    }
    return told;
  }

  Directory directory;
  std::map<ServerId, Stocktaker> stocktakers;
  std::map<ServerId, std::optional<Inventory>> news;
  Time now;
};

TEST_F(Demand, CopiesGrowWithItSettleAndGoADayAfterIt) {
  pass(10min, 0.45);
  EXPECT_THAT(directory.holders(kFilm), SizeIs(3));
  pass(10min, 1.9);
  EXPECT_THAT(directory.holders(kFilm), SizeIs(9));
  EXPECT_EQ(pass(3h, 1.9), 0);
  pass(21h, 0.1);
  EXPECT_THAT(directory.holders(kFilm), SizeIs(9));
  pass(6h, 0.1);
  EXPECT_THAT(directory.holders(kFilm), SizeIs(3));
}

TEST_F(Demand, ASmallChangeOfLoadIsToldOnlyNowAndThen) {
  pass(10s, 0.2);
  EXPECT_EQ(pass(4min, 0.21), 0);
  EXPECT_EQ(pass(2min, 0.22), 3);
  EXPECT_EQ(pass(10s, 0.45), 3);
}

}  // namespace
}  // namespace kvod::replication
