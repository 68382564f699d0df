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
  // What an opening on that screen is given. No test has used the default one.
  Recalled stored(std::uint8_t screen = 3) {
    run(100ms);
    const store::ViewingRecord& record = memory().viewings()[{kViewers, access::test::kFilm}];
    const store::Date date(std::chrono::floor<store::Date::duration>(now.time_since_epoch()));
    Recalled found{.bookmarks = record.bookmarks};
    if (const auto* saved = record.places.for_opening(screen, date)) {
      found.frame = saved->place.resume_frame();
    }
    return found;
  }
};

}  // namespace kvod::box::test
