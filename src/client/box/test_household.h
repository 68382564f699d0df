#pragma once

#include "client/box/test_field.h"

// For tests: one household's boxes, its tokens and its records.
namespace kvod::box::test {

inline constexpr SubscriberId kFamily{1000};

class Household : public Field {
 protected:
  std::string token(std::optional<auth::Terms> terms, Duration life = 24h) const {
    const auth::WallTime expires(std::chrono::floor<std::chrono::seconds>(life));
    return auth::Token::issue(keys, {kFamily, expires, std::move(terms)}).to_string();
  }
  static auth::Terms allowing(const std::vector<std::string>& names) {
    auth::Terms terms;
    for (const std::string& name : names) terms.rights.push_back(auth::Terms::right_to(name));
    return terms;
  }
  Home& switch_on(std::size_t node, std::optional<auth::Terms> terms = {},
                  std::optional<FrameIndex> frame = 0, Duration wait = 2s) {
    Options its = options(node);
    its.token = token(std::move(terms));
    Home& home = watch(its, frame);
    run(wait);
    return home;
  }
  // The node runs on, but nothing reaches it and nothing that it sends arrives.
  void cut_off(Node& one, Duration length) {
    one.stopped = true;
    one.rewrite = [](Bytes& datagram) { datagram.assign(1, 0); };
    for (const Time until = now + length; now < until; run(1ms)) one.endpoint->advance(now);
    one.rewrite = [](Bytes&) {};
    one.stopped = false;
  }
  void label_film(std::vector<std::string> labels) {
    Title film = *directory.find(access::test::kFilm);
    film.labels = std::move(labels);
    directory.put(film);
  }
  void set_licensed(bool licensed) {
    Title film = *directory.find(access::test::kFilm);
    film.window.closes = licensed ? std::nullopt : std::optional(auth::WallTime());
    directory.put(film);
  }
  Home& open_another_film(Options its) {
    directory.put({.id = TitleId{8}, .name = "another", .timeline = kTimeline});
    Home& home = homes.emplace_back(*this, std::move(its));
    home.box.open(now, "another", 0);
    return home;
  }
  // Both rounds at once, so no grant is signed anew before its key has gone.
  void change_cluster_key() {
    auth::rotate(keys.cluster);
    keys.cluster.previous.reset();
    restart_all();
  }
  void restart_all() {
    for (access::test::Server& server : servers) server.stopped = true;
    for (const auto& [id, address] : directory.servers) servers.emplace_back(*this, id);
    for (Node& one : nodes) one.start();
  }
  std::vector<store::SessionReport> records() {
    std::vector<store::SessionReport> all;
    for (const auto& [name, record] : memory().reports()) all.push_back(record);
    std::ranges::sort(all, {}, [](const auto& record) { return record.name.began; });
    return all;
  }
  std::size_t sessions() const {
    std::size_t count = 0;
    for (const Node& one : nodes) count += one.stopped ? 0 : one.status().sessions;
    return count;
  }
  static bool plays(const Home& home) {
    return home.box.state() == State::kPlaying && home.unharmed();
  }
  static Seconds seen_by(const Home& home) { return kTimeline.time_of(std::ssize(home.frames)); }
};

}  // namespace kvod::box::test
