#pragma once

#include "client/box/test_field.h"

// For tests: one household's screens, and the place that the store holds.
namespace kvod::box::test {

inline constexpr SubscriberId kViewers{1000};

class Saves : public Field {
 protected:
  Options screen(std::uint8_t number, std::size_t node = 0, Duration life = 24h) {
    Options its = options(node);
    const auth::WallTime expires(std::chrono::floor<std::chrono::seconds>(life));
    its.token = auth::Token::issue(keys, {kViewers, expires, auth::Terms{number, 4}}).to_string();
    return its;
  }
  Home& switch_on(const Options& its, std::optional<FrameIndex> frame, Duration wait = 1s) {
    Home& home = watch(its, frame);
    run(wait);
    return home;
  }
  FrameIndex quit(Home& home) {
    home.box.close(now);
    run(1s);
    EXPECT_EQ(home.saves_acknowledged, home.saves.size());
    return home.saves.back();
  }
  static void cut_line(Home& home, bool cut = true) {
    home.line_loss = cut ? Loss(loses_all) : Loss();
    home.rewrite = [cut](Bytes& datagram) { datagram.back() ^= cut ? 1 : 0; };
  }
  store::Recalled stored() {
    store::MemoryStore::Client reader(memory());
    store::Recalled found;
    reader.recall({kViewers, access::test::kFilm}, 0, [&](Time, const auto& got) { found = got; });
    run(100ms);
    return found;
  }
};

}  // namespace kvod::box::test
