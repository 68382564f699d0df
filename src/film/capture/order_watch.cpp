#include "film/capture/order_watch.h"

#include <absl/cleanup/cleanup.h>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::capture {

using namespace std::chrono_literals;

OrderWatch::OrderWatch(const store::StoreConfig& config)
    : thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

void OrderWatch::deliver(const std::function<void(const News&)>& read) {
  constexpr Duration kBetweenWholeReadings = 10min;
  const Time now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  News news = std::exchange(news_, {});
  lock.unlock();
  news.concerns_all |= now >= read_all_at_;
  absl::Cleanup keep = [&] { add(news); };
  read(news);
  std::move(keep).Cancel();
  if (news.concerns_all) read_all_at_ = now + kBetweenWholeReadings;
}

void OrderWatch::add(News news) {
  const std::scoped_lock lock(mutex_);
  news_.concerns_all |= news.concerns_all;
  news_.changed.merge(news.changed);
}

void OrderWatch::run(const store::StoreConfig& config, const std::stop_token& stop) {
  store::Client client(config, 2s, stop);
  std::optional<store::WatchCursor> cursor;
  do {
    try {
      if (!cursor) {
        cursor.emplace(
            client.commit({store::get(store::one_key(store::keys::kStoreName))}).revision);
        add({.concerns_all = true});
      }
      client.watch(store::keys::kCaptures, *cursor, [this](const std::vector<store::Entry>& all) {
        News news;
        for (const store::Entry& change : all) news.changed.insert(store::keys::id_in(change.key));
        add(std::move(news));
      });
    } catch (const store::Unanswered&) {
      continue;  // another member goes on from the cursor
    } catch (const std::exception&) {
      cursor.reset();
    }
  } while (store::rest(stop, 100ms));
}

}  // namespace kvod::capture
