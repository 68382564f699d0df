#include "operate/api/backend.h"

#include "base/core/unicode.h"
#include "operate/cluster/credentials.h"
#include "service/store/format/keys.h"

namespace kvod::api {
namespace {

constexpr Duration kPatience = std::chrono::seconds(10);

}  // namespace

Backend::Clients::Clients(const store::StoreConfig& config)
    : catalog(config), subscribers(config), plain(config, kPatience) {}

Backend::Backend(const cluster::Cluster& cluster)
    : cluster_(cluster),
      config_(cluster::store_config(cluster)),
      follower_(config_, directory_, poster(), [this](Time, auto&) { has_directory_ = true; }),
      sessions_(config_, poster(),
                [](store::Viewing) { return std::string(store::keys::kWhole); }) {}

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
  if (idle_.empty()) idle_.push_back(std::make_unique<Clients>(config_));
  Clients* lent = idle_.back().release();
  idle_.pop_back();
  return {lent, [this](Clients* returned) {
            const std::scoped_lock again(mutex_);
            idle_.emplace_back(returned);
          }};
}

store::Date Backend::date() const {
  const auto date = sessions_.agreed_date(std::chrono::steady_clock::now());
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

store::SaveOutcome Backend::save(const store::Save& save) {
  const auto outcome = std::make_shared<std::promise<store::SaveOutcome>>();
  std::future<store::SaveOutcome> answer = outcome->get_future();
  boost::asio::post(own_thread_, [=, this] {
    sessions_.save(save, [outcome](Time, store::SaveOutcome how) { outcome->set_value(how); });
  });
  if (answer.wait_for(kPatience) != std::future_status::ready) {
    throw Problem(Status::kUnavailable, "the store does not answer, and may yet take the change");
  }
  return answer.get();
}

}  // namespace kvod::api
