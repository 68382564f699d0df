#include "service/store/sessions/lister.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/dispatcher.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

// So that a whole neighborhood that is switched on at once cannot take the store from the saves.
constexpr std::size_t kListsAtOnce = 16;
constexpr Duration kBetweenLists = 100ms;

std::vector<Position> positions_in(const Json& result) {
  std::vector<Position> positions;
  for (const auto& [key, value] : unpacked(entries_in(result.at("response_range")))) {
    const ViewingRecord record = decode_viewing(value);
    const TitleId title{keys::id_in(key)};
    if (!record.places.empty()) positions.push_back({title, record.current_places()});
  }
  return positions;
}

}  // namespace

Lister::Lister(const StoreConfig& config, Dispatcher& dispatcher, Post post, Ask ask_again)
    : dispatcher_(dispatcher),
      post_(std::move(post)),
      ask_again_(std::move(ask_again)),
      thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

void Lister::list(SubscriberId subscriber, Done done) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() < kListsAtOnce) waiting_[subscriber] = std::move(done);
  arrived_.notify_one();
}

void Lister::give_back(SubscriberId subscriber, Done done) {
  post_([this, alive = std::weak_ptr(alive_), subscriber, done = std::move(done)](Time) {
    if (!alive.expired()) ask_again_(subscriber, done);
  });
}

void Lister::run(const StoreConfig& config, const std::stop_token& stop) {
  Client client(config, 2s, stop);
  do {
    std::unique_lock lock(mutex_);
    if (!arrived_.wait(lock, stop, [this] { return !waiting_.empty(); })) return;
    std::map<SubscriberId, Done> asked = std::exchange(waiting_, {});
    lock.unlock();
    const Deed deed = dispatcher_.map().deed_of(config.group);
    std::erase_if(asked, [&](const auto& question) {
      const bool has_left = !deed.serves(slice_of(question.first));
      if (has_left) give_back(question.first, question.second);
      return has_left;
    });
    client.hold(deed);
    std::vector<Json> reads;
    reads.reserve(asked.size());
    for (const auto& [subscriber, done] : asked) {
      reads.push_back(get(keys_under(keys::viewings_of(subscriber))));
    }
    try {
      const Json results = client.commit(std::move(reads)).results;
      std::size_t index = 0;
      for (const auto& request : asked) {
        post_([alive = std::weak_ptr(alive_), done = request.second,
               positions = positions_in(results.at(index++))](Time now) {
          if (!alive.expired()) done(now, positions);
        });
      }
    } catch (const Moved& moved) {
      dispatcher_.hear(moved.deed);
      for (const auto& [subscriber, done] : asked) give_back(subscriber, done);
    } catch (const std::exception& error) {
      spdlog::debug("store: not listing positions: {}", error.what());
    }
  } while (rest(stop, kBetweenLists));
}

}  // namespace kvod::store
