#include <cmath>

#include "lab/simulate/drawing.h"
#include "lab/simulate/swarm.h"

namespace kvod::lab::simulate {
namespace {

// Faults begin and end within the storm. The calm after it is for recovery to show.
constexpr int kStormFrom = 8;
constexpr int kStormUntil = 40;
constexpr int kDuration = 65;

class Turmoil : public Drawing {
 public:
  explicit Turmoil(std::uint64_t seed) : Drawing(seed, 's'), of_flash_(seed, 'f') {
    put("duration_s", kDuration);
    put("measure_from_s", 0);
    cluster();
    catalog();
    network();
    audience();
    if (chance(0.4)) event();
    for (int faults = between(0, 4); faults > 0; --faults) fault();
    for (auto faults = has_flash_ ? of_flash_.below(3) : 0; faults > 0; --faults) drive_fault();
  }

 private:
  void cluster() {
    viewers_ = between(8, 40);
    servers_ = between(1, 5);
    access_nodes_ = between(1, 4);
    section("[cluster]");
    put("servers", servers_);
    put("access_nodes", access_nodes_);
    put("server_streams", std::max(12, viewers_ * one_of({1, 2, 4, 8}) / servers_));
    put("access_streams", std::max(16, viewers_ * one_of({2, 3, 6}) / access_nodes_));
    put("synch_buffer_s", one_of({40, 100, 400, 3000}));
    put("box_buffer_s", one_of({4, 6, 8, 20, 44}));
    if (of_flash_.chance(0.3)) flash();
  }

  // From less than a title up to the whole catalog.
  void flash() {
    has_flash_ = true;
    put("flash_s", std::lround(100 * std::pow(200, of_flash_.unit())));
    section("[history]");
    put("evenings", of_flash_.chance(0.7) ? 7 : 0);
    put("new_titles", of_flash_.chance(0.5) ? 0.3 : 0);
  }

  void catalog() {
    titles_ = one_of({1, 2, 5, 20});
    section("[catalog]");
    put("titles", titles_);
    put("length_s", one_of({"[20, 40]", "[60, 120]", "[300, 600]"}));
    put("bitrate_kbps", one_of({60, 60, 200, 200, 1000}));
    put("fps", one_of({24, 25, 25, 30}));
  }

  void network() {
    section("[network.core]");
    put("loss", one_of({0.0, 0.001, 0.01}));
    put("delay_ms", one_of({1, 1, 5}));
    oddities();
    section("[network.plant]");
    put("loss", one_of({0.0, 0.01, 0.01, 0.04}));
    put("delay_ms", one_of({2, 8, 8, 25}));
    oddities();
  }

  void audience() {
    section("[[audience]]");
    put_text("name", "all");
    put("viewers", viewers_);
    put("arrive_s", "[0, 10]");
    put("titles", fmt::format("{{ ranks = [1, {}], zipf = 1.0 }}", titles_));
    put_text("start", one_of({"spread", "spread", "beginning", "together"}));
    put("replace", "true");
    if (chance(0.4)) put("quit", "{ share = 0.5, mean_after_s = 20 }");
    put("save_every_s", one_of({1, 3, 10}));
    put("controls_per_hour", one_of({30, 200, 900}));
    controls();
  }

  void event() {
    section("[[event]]");
    put("at_s", between(kStormFrom + 4, kStormUntil));
    put("over_s", one_of({0.1, 2.0}));
    put_text("audience", "all");
    put("viewers", between(viewers_ / 2, viewers_));
    put("control", one_of({R"({ kind = "jump" })", R"({ kind = "skip", by_s = [-30, -5] })",
                           R"({ kind = "reboot" })", R"({ kind = "pause", for_s = [1, 8] })"}));
  }

  void fault() {
    section("[[fault]]");
    const double at = between(kStormFrom * 10, (kStormUntil - 1) * 10) / 10.0;
    put("at_s", at);
    put("for_s", std::min(one_of({0.1, 0.5, 2.0, 6.0, 16.0}), kStormUntil - at));
    const std::string_view kind = one_of({"kill", "pause", "cut", "cut", "wipe", "rollback"});
    put_text("kind", kind);
    const std::string_view role = one_of({"server", "server", "access", "access", "store"});
    const int nodes = role == "server" ? servers_ : role == "access" ? access_nodes_ : 3;
    const std::string index = chance(0.5)       ? std::to_string(between(0, nodes - 1))
                              : role == "store" ? "leader"
                                                : "busiest";
    put_text("target", fmt::format("{}:{}", role, index));
    if (kind != "cut") return;
    if (role == "access" && chance(0.7)) {
      put_text("from", one_of({"servers", "boxes", "store"}));
    }
    if (chance(0.4)) put("one_way", "true");
  }

  void drive_fault() {
    section("[[fault]]");
    const double at = std::round(of_flash_.between(kStormFrom, kStormUntil - 1) * 10) / 10;
    put("at_s", at);
    put("for_s", std::min(std::ceil(std::pow(160, of_flash_.unit())) / 10, kStormUntil - at));
    put_text("target", fmt::format("access:{}", of_flash_.below(access_nodes_)));
    const bool dies = of_flash_.chance(0.5);
    put_text("kind", dies ? "flash" : "slow-disk");
    if (!dies) put("read_ms", std::lround(50 * std::pow(200, of_flash_.unit())));
  }

  Random of_flash_;
  bool has_flash_ = false;
  int viewers_ = 0;
  int servers_ = 0;
  int access_nodes_ = 0;
  int titles_ = 0;
};

}  // namespace

std::string draw_turmoil(std::uint64_t seed) { return Turmoil(seed).text(); }

}  // namespace kvod::lab::simulate
