#include <fmt/core.h>

#include <initializer_list>

#include "base/core/random.h"
#include "lab/simulate/swarm.h"

namespace kvod::lab::simulate {
namespace {

// Faults begin and end within the storm. The calm after it is for recovery to show.
constexpr int kStormFrom = 8;
constexpr int kStormUntil = 40;
constexpr int kDuration = 65;

// Each statement makes one draw, as the order in which arguments are worked out is not defined.
class Writer {
 public:
  explicit Writer(std::uint64_t seed) : random_(seed, 's') {
    put("name", "\"swarm\"");
    put("seed", seed);
    put("duration_s", kDuration);
    put("measure_from_s", 0);
    cluster();
    catalog();
    network();
    audience();
    if (random_.chance(0.4)) event();
    for (int faults = between(0, 4); faults > 0; --faults) fault();
  }

  const std::string& text() const { return text_; }

 private:
  int between(int low, int high) { return low + static_cast<int>(random_.below(high - low + 1)); }
  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[random_.below(values.size())];
  }
  template <typename Value>
  void put(std::string_view key, const Value& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }
  void put_text(std::string_view key, std::string_view value) {
    put(key, fmt::format("\"{}\"", value));
  }
  void section(std::string_view header) { text_ += fmt::format("\n{}\n", header); }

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

  void oddities() {
    if (random_.chance(0.2)) put("burst", between(2, 4));
    if (random_.chance(0.2)) put("shared_loss", 0.005);
    if (random_.chance(0.2)) put("jitter_ms", between(1, 10));
    if (random_.chance(0.2)) put("reorder", 0.02);
    if (random_.chance(0.2)) put("duplicate", 0.02);
    if (random_.chance(0.2)) put("join_ms", between(10, 100));
  }

  void audience() {
    section("[[audience]]");
    put_text("name", "all");
    put("viewers", viewers_);
    put("arrive_s", "[0, 10]");
    put("titles", fmt::format("{{ ranks = [1, {}], zipf = 1.0 }}", titles_));
    put_text("start", one_of({"spread", "spread", "beginning", "together"}));
    put("replace", "true");
    if (random_.chance(0.4)) put("quit", "{ share = 0.5, mean_after_s = 20 }");
    put("save_every_s", one_of({1, 3, 10}));
    put("controls_per_hour", one_of({30, 200, 900}));
    text_ += "controls = [\n";
    for (const char* control :
         {R"(kind = "pause", mean_for_s = 4)", R"(kind = "scan", speed = 2, mean_for_s = 3)",
          R"(kind = "scan", speed = 32, mean_for_s = 1)",
          R"(kind = "scan", speed = -7, mean_for_s = 3)", R"(kind = "skip", by_s = [-20, 20])",
          R"(kind = "skip", by_s = [-9, -1], repeat = [2, 6], every_s = 0.05)", R"(kind = "jump")",
          R"(kind = "bookmark")", R"(kind = "reboot")"}) {
      text_ += fmt::format("  {{ weight = {}, {} }},\n", one_of({1, 1, 10, 30}), control);
    }
    text_ += "]\n";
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
    const std::string index = random_.chance(0.5) ? std::to_string(between(0, nodes - 1))
                              : role == "store"   ? "leader"
                                                  : "busiest";
    put_text("target", fmt::format("{}:{}", role, index));
    if (kind != "cut") return;
    if (role == "access" && random_.chance(0.7)) {
      put_text("from", one_of({"servers", "boxes", "store"}));
    }
    if (random_.chance(0.4)) put("one_way", "true");
  }

  Random random_;
  std::string text_;
  int viewers_ = 0;
  int servers_ = 0;
  int access_nodes_ = 0;
  int titles_ = 0;
};

}  // namespace

std::string draw_scenario(std::uint64_t seed) { return Writer(seed).text(); }

}  // namespace kvod::lab::simulate
