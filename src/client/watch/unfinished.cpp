#include "client/watch/unfinished.h"

#include "base/core/error.h"

namespace kvod::watch {
namespace {

struct Menu final : settop::Screen {
  void tune(const Title& /*title*/) override {}
  void show(const box::FrameRun& /*run*/) override {}
  void tell(const settop::Notice& /*notice*/) override {}
  void list(const std::optional<std::vector<box::Unfinished>>& answer) override {
    films = answer;
    loop.stop();
  }

  io::Loop loop;
  std::optional<std::vector<box::Unfinished>> films;
};

}  // namespace

std::vector<box::Unfinished> list_unfinished(const cluster::Cluster& cluster,
                                             const settop::SetTop::Options& options) {
  Menu menu;
  io::Udp udp(menu.loop, settop::udp_options(cluster));
  settop::SetTop set_top(udp, cluster, options, menu);
  set_top.list_unfinished(io::Loop::now());
  menu.loop.run();
  if (!menu.films) throw Error("no list came: the store is out of reach, or the token is not good");
  return *menu.films;
}

}  // namespace kvod::watch
