#include "operate/api/backend.h"

#include "base/core/unicode.h"
#include "operate/cluster/credentials.h"

namespace kvod::api {
namespace {

constexpr Duration kPatience = std::chrono::seconds(10);

}  // namespace

Backend::Clients::Clients(const store::StoreConfig& config, const store::AgreedClock& clock)
    : catalog(config), subscribers(config, &clock), plain(config, kPatience) {}

Backend::Backend(const cluster::Cluster& cluster)
    : cluster_(cluster),
      config_(cluster::store_config(cluster)),
      clock_(config_),
      follower_(config_, directory_, poster(), [this](Time, auto&) { has_directory_ = true; }) {}

Backend::~Backend() {
  own_thread_.stop();
  own_thread_.join();
}

store::Post Backend::poster() {
  return [this](std::function<void(Time)> task) {
    boost::asio::post(own_thread_,
                      [task = std::move(task)] { task(std::chrono::steady_clock::now()); });
  };
}

std::shared_ptr<Backend::Clients> Backend::borrow_clients() {
  const std::scoped_lock lock(mutex_);
  if (idle_.empty()) idle_.push_back(std::make_unique<Clients>(config_, clock_));
  Clients* lent = idle_.back().release();
  idle_.pop_back();
  return {lent, [this](Clients* returned) {
            const std::scoped_lock again(mutex_);
            idle_.emplace_back(returned);
          }};
}

std::optional<store::Date> Backend::date_if_known() const {
  return clock_.date(std::chrono::steady_clock::now());
}

store::Date Backend::date() const {
  const auto date = date_if_known();
  if (!date) throw Problem(Status::kUnavailable, "the store has yet to tell the date");
  return *date;
}

store::Film Backend::find_film(const std::string& id) {
  const std::string tidy = canonical(id);
  for (store::Film& film : borrow_clients()->catalog.find_films({tidy})) {
    if (film.has_id(tidy)) return std::move(film);
  }
  throw Problem(Status::kNotFound, "no film has the id '{}'", id);
}

}  // namespace kvod::api
