// The API's lists and reads, timed by one client against a large store of three members.
#include <httplib.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "database.h"
#include "entry.h"
#include "operate/api/stored_keys.h"
#include "service/store/catalog/catalog.h"

namespace kvod::store {
namespace {

constexpr int kRequestsOfAKind = 500;

class Caller {
 public:
  Caller(Address api, const std::string& key) : http_("http://" + api.to_string()) {
    http_.set_keep_alive(true);
    http_.set_tcp_nodelay(true);
    http_.set_url_encode(false);
    http_.set_bearer_token_auth(key);
  }

  bool is_ready() {
    const httplib::Result result = http_.Get("/health");
    return result && result->status == 200;
  }

  // It keeps within a key's rate.
  Json get(const std::string& target) {
    std::this_thread::sleep_until(asked_ + 2ms);
    asked_ = io::Loop::now();
    const httplib::Result result = http_.Get(target);
    waits_.push_back(io::Loop::now() - asked_);
    if (!result || result->status != 200) throw Error("{}: {}", target, result ? result->body : "");
    return Json::parse(result->body);
  }

  void print_waits(std::string_view name) {
    std::ranges::sort(waits_);
    const auto ms = [this](std::size_t percent) {
      return 1000 * to_seconds(waits_[(waits_.size() - 1) * percent / 100]);
    };
    fmt::print("{:32} median {:6.1f} ms, p99 {:6.1f} ms, longest {:6.1f} ms\n", name, ms(50),
               ms(99), ms(100));
    std::fflush(stdout);
    waits_.clear();
  }

 private:
  httplib::Client http_;
  Time asked_;
  std::vector<Duration> waits_;
};

void publish_titles(const StoreConfig& config, std::uint64_t count) {
  std::vector<Title> titles;
  for (std::uint64_t id = 1; id <= count; ++id) {
    // Half are episodes, and the first subscribers have places in them.
    Title& title = titles.emplace_back(make_title(mix(id), fmt::format("film-{}", id)));
    if (id % 2 == 0) {
      title.about = {fmt::format("Series {}", id / 40), 1, std::uint32_t(1 + id % 40)};
    }
    title.about.summary.assign(200, 'x');
  }
  Catalog(config, kPatience).publish(titles);
}

// Returns how many it was given until it had all, or for a minute none came.
std::size_t read_records(Caller& caller, std::size_t all) {
  std::size_t given = 0;
  std::string cursor;
  for (Time heard = io::Loop::now(); given < all && io::Loop::now() < heard + 1min;) {
    const Json page = caller.get("/v1/records?limit=1000&after=" + cursor);
    cursor = page["next"];
    given += page["items"].size();
    if (!page["items"].empty()) heard = io::Loop::now();
    if (page["items"].size() < 1000) std::this_thread::sleep_for(1s);
  }
  return given;
}

}  // namespace

int run_bench(int argc, char** argv) {
  Contents size{.subscribers = 1'000'000, .titles = 60'000, .positions = 5'000'000, .days = 2};
  CLI::App app("Times the API against a large store");
  add_options(app, size);
  app.add_option("--titles", size.titles)->check(CLI::Range(2, 1'000'000));
  CLI11_PARSE(app, argc, argv);

  RealStore store;
  start_with(store, size);
  publish_titles(store.config(), size.titles);
  cluster::Cluster cluster = store.cluster();
  const Address address{cluster.nodes.front().address.ip, 7600};
  cluster.nodes.push_back({{cluster::Role::kApi, 0}, address, store.scratch("api-0")});
  cluster::save(cluster);
  const cluster::Process node({KVOD_PROGRAM, "api", "--id=0", "--cluster", cluster.file},
                              store.scratch("api.log"));
  Client client(store.config(), kPatience);
  Caller caller(address, api::add_key(client, "bench", {"catalog", "subscribers", "records"}));
  await([&] { return caller.is_ready(); });

  // Meanwhile the node issues the records, as it does once after an upgrade.
  const Time began = io::Loop::now();
  for (const int limit : {100, 1000}) {
    std::string after;
    for (int request = 0; request < kRequestsOfAKind * 100 / limit; ++request) {
      const Json next =
          caller.get(fmt::format("/v1/titles?limit={}&after={}", limit, after))["next"];
      after = next.is_null() ? "" : next;
    }
    caller.print_waits(fmt::format("{} titles", limit));
  }
  Random random(1);
  for (const std::string_view part : {"", "/places", "/sessions", "/next-up"}) {
    for (int request = 0; request < kRequestsOfAKind; ++request) {
      const std::uint64_t among = request % 2 == 0 ? size.subscribers : size.titles;
      caller.get(fmt::format("/v1/subscribers/{}{}", random.below(among), part));
    }
    caller.print_waits(fmt::format("a subscriber{}", part));
  }
  const std::size_t all = size.subscribers / 48 * 24 * size.days;
  std::size_t given = read_records(caller, all);
  fmt::print("{} of {} records were issued in {:.0f} s\n", given, all,
             to_seconds(io::Loop::now() - began));
  caller.print_waits("1000 records, as they come");
  const Time again = io::Loop::now();
  given = read_records(caller, all);
  fmt::print("{:.0f} records a second\n",
             static_cast<double>(given) / to_seconds(io::Loop::now() - again));
  caller.print_waits("1000 records");
  return given == all ? 0 : 1;
}

}  // namespace kvod::store
