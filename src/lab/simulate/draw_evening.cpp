#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/core/ids.h"
#include "lab/simulate/drawing.h"
#include "lab/simulate/swarm.h"

namespace kvod::lab::simulate {
namespace {

constexpr int kSeatedBy = 20;
constexpr int kCalmBetweenFaults = 20;
constexpr int kCrowdsPlace = 600;  // in the top title, in seconds

enum class HubTrouble : std::uint8_t { kDarkStreet, kHalvedLink, kCutOff, kNone };

// From a stream of its own, so that the evenings with none are as they were without these.
HubTrouble draw_hub_trouble(std::uint64_t seed) {
  constexpr std::uint64_t kLane = 157;
  constexpr double kShareOfEach = 0.08;
  const auto kind = static_cast<int>(Random(seed, kLane).unit() / kShareOfEach);
  return static_cast<HubTrouble>(std::min<int>(kind, raw(HubTrouble::kNone)));
}

class Evening : public Drawing {
 public:
  explicit Evening(std::uint64_t seed)
      : Drawing(seed, 'e'),
        of_flash_(seed, 'f'),
        of_sites_(seed, 'd'),
        hub_trouble_(draw_hub_trouble(seed)) {
    duration_ = one_of({70, 70, 70, 100, 100, 150, 300});
    put("duration_s", duration_);
    catalog();
    cluster();
    network();
    browsers();
    if (crowd_ > 0) crowd();
    if (chance(0.3)) poor_lines();
    if (chance(0.25)) rogues();
    for (int storms = between(0, 2); storms > 0; --storms) storm();
    int at = between(kSeatedBy, 45);
    if (hub_trouble_ != HubTrouble::kNone) at += trouble_a_hub(at) + kCalmBetweenFaults;
    while (at < duration_ - 10 && chance(0.85)) {
      at += (chance(0.06) ? cold_start(at) : fault(at)) + kCalmBetweenFaults;
    }
  }

 private:
  // Thin films let the audience be large. Thick ones make trains that fill a line's queue.
  void catalog() {
    titles_ = one_of({2, 20, 300, 3000});
    const int bitrate = one_of({24, 24, 24, 100, 100, 100, 600, 6000});
    const int most = bitrate < 600 ? 450 : bitrate < 6000 ? 200 : 40;
    const int viewers = between(most / 4, duration_ > 100 ? most / 2 : most);
    crowd_ = viewers * one_of({0, 30, 60, 90}) / 100;
    browsers_ = viewers - crowd_;
    if (hub_trouble_ == HubTrouble::kDarkStreet) street_ = viewers / 3;
    section("[catalog]");
    put("titles", titles_);
    put("length_s", "[1200, 7200]");
    put("bitrate_kbps", bitrate);
    put("fps", one_of({24, 25, 25, 30}));
  }

  // Budgets go from ample down to full, where a crowd fits only as long as it shares.
  void cluster() {
    const int viewers = browsers_ + crowd_ + street_;
    servers_ = one_of({2, 3, 3, 5, 8});
    access_nodes_ = one_of({1, 2, 2, 3, 4, 4, 6});
    section("[cluster]");
    if (of_sites_.chance(0.15)) sites();
    put("servers", servers_);
    put("access_nodes", access_nodes_);
    put("server_streams", std::clamp(viewers * one_of({1, 2, 4, 16}) / (2 * servers_), 30, 750));
    put("access_streams", std::max(30, viewers * one_of({2, 3, 5, 12}) / (3 * access_nodes_)));
    put("synch_buffer_s", std::max(30, viewers * one_of({1, 4, 20, 400}) / access_nodes_));
    put("box_buffer_s", one_of({4, 8, 12, 44, 44}));
    hub_size_ = access_nodes_ >= 4 && chance(0.3) ? access_nodes_ / 2 : access_nodes_;
    if (hub_size_ < access_nodes_) put("hub_size", hub_size_);
    if (street_ > 0) {
      put("service_groups", fmt::format("[{}]", std::max(30, street_ * one_of({2, 3, 6}) / 2)));
    }
    if (of_flash_.chance(0.3) || hub_trouble_ == HubTrouble::kCutOff) flash();
  }

  // Some are of uneven size.
  void sites() {
    sites_ = of_sites_.chance(0.8) ? 3 : 4;
    servers_ = 6 + static_cast<int>(of_sites_.below(7));
    put("sites", sites_);
  }

  // From a title or two up to hundreds.
  void flash() {
    has_flash_ = true;
    put("flash_s", std::lround(8000 * std::pow(300, of_flash_.unit())));
    section("[history]");
    put("evenings", of_flash_.chance(0.8) ? 7 : 0);
    put("new_titles", of_flash_.chance(0.5) ? 0.2 : 0);
  }

  void network() {
    section("[network.core]");
    put("loss", one_of({0.0, 0.001, 0.001, 0.01}));
    if (chance(0.3)) oddities();
    section("[network.plant]");
    put("loss", one_of({0.0, 0.01, 0.01, 0.04, 0.09}));
    put("delay_ms", one_of({2, 8, 8, 25}));
    if (chance(0.4)) put("leave_ms", 2000);
    if (chance(0.5)) oddities();
  }

  void audience(std::string_view name, int viewers, int arrive_by) {
    section("[[audience]]");
    put_text("name", name);
    put("viewers", viewers);
    put("arrive_s", fmt::format("[0, {}]", arrive_by));
    if (chance(0.3)) put("box_buffer_s", one_of({4, 8, 44, 300}));
  }

  void spread_over_titles() {
    put("titles", fmt::format("{{ ranks = [1, {}], zipf = {} }}", titles_, one_of({0, 1})));
    put_text("start", "spread");
  }

  void on_top_title(int from, int until) {
    put("titles", "{ ranks = [1, 1] }");
    put("start", fmt::format("{{ at_s = [{}, {}] }}", from, until));
  }

  void browsers() {
    audience("browsers", browsers_, kSeatedBy);
    spread_over_titles();
    put("replace", "true");
    if (chance(0.3)) put("quit", "{ share = 0.5, mean_after_s = 60 }");
    put("controls_per_hour", one_of({0, 6, 30, 120}));
    controls();
  }

  void crowd() {
    audience("crowd", crowd_, one_of({1, 10}));
    const bool live = chance(0.5);
    if (live) {
      put("titles", "{ ranks = [1, 1] }");
      put_text("start", "together");
    } else {
      on_top_title(kCrowdsPlace, kCrowdsPlace);
    }
    const int place = live ? 0 : kCrowdsPlace;
    for (const auto& [name, side] : {std::pair{"ahead", 1}, {"behind", -1}}) {
      if (chance(0.4)) continue;
      audience(name, between(1, 2 * access_nodes_), kSeatedBy);
      const int far = std::max(0, place + side * one_of({5, 30, 200}));
      on_top_title(std::min(place, far), std::max(place, far));
    }
  }

  void poor_lines() {
    audience("poor-lines", between(1, std::max(browsers_ / 2, 2)), kSeatedBy);
    chance(0.5) ? spread_over_titles() : on_top_title(kCrowdsPlace, kCrowdsPlace);
    put("plant",
        one_of({"{ loss = 0.1, shared_loss = 0 }", "{ multicast = false }", "{ loss = 0.4 }"}));
  }

  void rogues() {
    audience("rogues", between(1, std::max(browsers_ / 4, 2)), 10);
    on_top_title(kCrowdsPlace, kCrowdsPlace);
    const std::string_view kind =
        one_of({"vanish", "false-positions", "unconfirmed-groups", "greedy-fetch"});
    put("misconduct", fmt::format(R"({{ kind = "{}", from_s = {} }})", kind, between(11, 40)));
  }

  void storm() {
    const bool of_crowd = crowd_ > 0 && chance(0.7);
    const int viewers = of_crowd ? crowd_ : browsers_;
    section("[[event]]");
    put("at_s", between(kSeatedBy, duration_ - 20));
    put("over_s", one_of({1, 3, 10}));
    put_text("audience", of_crowd ? "crowd" : "browsers");
    put("viewers", between(viewers / 2, viewers));
    put("control", one_of({R"({ kind = "jump" })", R"({ kind = "jump", to_s = 900 })",
                           R"({ kind = "skip", by_s = [-500, -5] })",
                           R"({ kind = "scan", speed = -8, for_s = [3, 8] })",
                           R"({ kind = "pause", for_s = [1, 8] })",
                           R"({ kind = "pause", for_s = [45, 47] })", R"({ kind = "reboot" })"}));
  }

  void latecomers(std::string_view name, int viewers, int from, int until) {
    section("[[audience]]");
    put_text("name", name);
    put("viewers", viewers);
    put("arrive_s", fmt::format("[{}, {}]", from, until));
    spread_over_titles();
  }

  void street_of_first_hub() {
    std::vector<int> nodes(hub_size_);
    std::iota(nodes.begin(), nodes.end(), 0);
    put("nodes", fmt::format("[{}]", fmt::join(nodes, ", ")));
    put("service_group", 0);
  }

  // Its neighbors and strangers ask for its room meanwhile.
  void darken_street(int at, int lasts) {
    latecomers("neighbors", 1 + street_ / 2, at, at + lasts);
    street_of_first_hub();
    audience("street", street_, kSeatedBy / 2);
    chance(0.5) ? spread_over_titles() : on_top_title(kCrowdsPlace, kCrowdsPlace);
    street_of_first_hub();
    section("[[event]]");
    put("at_s", at);
    put_text("audience", "street");
    put("viewers", street_);
    put("control", fmt::format(R"({{ kind = "reboot", for_s = [{}, {}] }})", lasts, lasts + 4));
  }

  // These three return how long it lasts.
  int trouble_a_hub(int at) {
    const int lasts = one_of({8, 20, 30});
    latecomers("latecomers", 1 + browsers_ / 4, at, at + lasts);
    if (hub_trouble_ == HubTrouble::kDarkStreet) {
      darken_street(at, lasts);
    } else if (hub_trouble_ == HubTrouble::kHalvedLink) {
      strike(at, lasts, "narrow", "hub:0");
      put("intake", std::max(10, browsers_ / (2 * access_nodes_)));
    } else {
      for (const char* peers : {"servers", "store"}) {
        strike(at, lasts, "cut", "hub:0");
        put_text("from", peers);
      }
    }
    return lasts;
  }

  int cold_start(int at) {
    const int lasts = between(1, 8);
    for (int node = 0; node < access_nodes_; ++node) {
      strike(at, lasts, "kill", fmt::format("access:{}", node));
    }
    return lasts;
  }

  int fault(int at) {
    const int lasts = one_of({1, 3, 10, 30, duration_});
    if (sites_ > 0 && of_sites_.chance(0.7)) {
      const std::uint64_t site = of_sites_.below(sites_);
      strike(at, lasts, one_of({"kill", "pause", "cut"}), fmt::format("site:{}", site));
      return lasts;
    }
    const std::string_view role =
        one_of({"server", "server", "access", "access", "access", "store"});
    if (role == "store") {
      strike(at, lasts, one_of({"kill", "pause", "cut"}), "store:leader");
      return lasts;
    }
    const bool server = role == "server";
    std::string_view kind = one_of({"kill", "kill", "pause", "cut", "cut", "narrow", "narrow",
                                    "lossy", "mtu", "no-multicast", server ? "slow-disk" : "kill"});
    if (!server && has_flash_ && of_flash_.chance(0.6)) {
      kind = of_flash_.chance(0.5) ? "flash" : "slow-disk";
    }
    const std::string index =
        chance(0.5) ? "busiest"
                    : std::to_string(between(0, (server ? servers_ : access_nodes_) - 1));
    strike(at, lasts, kind, fmt::format("{}:{}", role, index));
    if (kind == "slow-disk") put("read_ms", one_of({200, 1500, 60'000}));
    if (kind == "narrow") put("share", one_of({0.2, 0.5, 0.75, 0.9}));
    if (kind == "lossy") put("loss", one_of({0.05, 0.3, 0.8}));
    if (kind == "mtu") put("bytes", one_of({576, 1000, 1400}));
    if (kind == "cut" && chance(0.3)) put("one_way", "true");
    if (kind == "kill" || kind == "pause" || kind == "slow-disk" || kind == "flash") return lasts;
    if (!server && chance(0.5)) put_text("from", one_of({"servers", "boxes"}));
    if (chance(0.25)) put("flap_s", one_of({"[0.2, 0.1]", "[1, 1]", "[3, 6]"}));
    return lasts;
  }

  Random of_flash_;
  Random of_sites_;
  HubTrouble hub_trouble_;
  int street_ = 0;
  int hub_size_ = 0;
  int sites_ = 0;
  bool has_flash_ = false;
  int duration_ = 0;
  int titles_ = 0;
  int browsers_ = 0;
  int crowd_ = 0;
  int servers_ = 0;
  int access_nodes_ = 0;
};

}  // namespace

std::string draw_evening(std::uint64_t seed) { return Evening(seed).text(); }

}  // namespace kvod::lab::simulate
