#include "film/replication/replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <thread>

#include "film/replication/film_service.h"
#include "film/replication/keeper.h"

namespace kvod::replication {
namespace {

constexpr Duration kBetweenScans = std::chrono::seconds(1);
constexpr Duration kBetweenRounds = std::chrono::seconds(2);
constexpr Duration kBetweenScrubs = std::chrono::hours(1);
// Even a full server lends this much, for copies are what will relieve it.
constexpr double kLeastLendingBytesPerS = 1.25e6;
constexpr double kShareOfSpare = 0.5;  // the rest is for a storm that begins before we notice

Time now() { return std::chrono::steady_clock::now(); }

// Reading a damaged block withdraws its film, and the keeper then mends it. The order is random, so
// that a server that restarts often still reaches every film.
void scrub(media::AssetFolder& assets, Throttle& throttle) {
  std::vector<TitleId> titles = assets.whole_films();
  std::ranges::shuffle(titles, std::random_device());
  for (const TitleId title : titles) {
    assets.check_index(title);
    const auto index = assets.index_of(title);
    for (std::size_t entry = 0; index && entry < index->entries(); ++entry) {
      throttle.wait_to_spend((*index)[entry].size());
      if (!assets.read((*index)[entry].name)) break;
    }
  }
}

// Copies the level, the servers, and what `from` says of these titles.
void copy_part(const Directory& from, std::span<const TitleId> titles, Directory& to) {
  to.level = from.level;
  to.servers = from.servers;
  to.sites = from.sites;
  to.inventories = from.inventories;
  for (const TitleId id : titles) {
    const Title* title = from.find(id);
    title != nullptr ? to.put(*title) : to.erase(id);
    if (from.purged.contains(id)) to.purged.insert(id);
  }
}

std::jthread repeat(Duration rest, double bytes_per_s, std::function<void(Throttle&)> work) {
  return std::jthread([=, work = std::move(work)](const std::stop_token& stop) {
    Throttle throttle(bytes_per_s, stop);
    try {
      for (;; rest_until(now() + rest, stop)) {
        try {
          work(throttle);
        } catch (const std::filesystem::filesystem_error& error) {
          spdlog::error("cannot look after the films: {}", error.what());
        }
      }
    } catch (const Stopped&) {
      return;
    }
  });
}

}  // namespace

class Replicator::Impl {
 public:
  Impl(const Config& config, media::AssetFolder& assets, const media::GeneratedCatalog& generated)
      : generated_(generated),
        service_(config.address, config.keys, assets, config.recordings),
        keeper_(config, assets),
        scanning_(repeat(kBetweenScans, config.scrub_bytes_per_s,
                         [&assets](Throttle&) { assets.scan(); })),
        keeping_(repeat(kBetweenRounds, config.refill_bytes_per_s,
                        [this](Throttle& throttle) {
                          while (keeper_.tend(newest(), now(), throttle)) {
                          }
                        })),
        scrubbing_(repeat(kBetweenScrubs, config.scrub_bytes_per_s,
                          [&assets](Throttle& throttle) { scrub(assets, throttle); })) {}

  void follow(const Directory& directory, std::span<const TitleId> changed) {
    const std::scoped_lock lock(mutex_);
    if (!news_) news_.emplace();
    copy_part(directory, changed, news_->part);
    for (const TitleId title : changed) {
      const Title* listed = directory.find(title);
      // A live edition has no asset, and its chunks are looked after apart.
      if (listed != nullptr && listed->timeline.extent.live_since) continue;
      if (generated_.find(title) == nullptr) news_->changed.insert(title);
    }
  }

  void set_spare(double bytes_per_s) {
    service_.lend_at(std::max(kShareOfSpare * bytes_per_s, kLeastLendingBytesPerS));
  }

  Counters counters() const { return keeper_.counters(); }

 private:
  // What has changed since the keeper's last round.
  struct News {
    Directory part;
    std::set<TitleId> changed;
  };

  const Directory& newest() {
    std::unique_lock lock(mutex_);
    const std::optional<News> news = std::exchange(news_, std::nullopt);
    lock.unlock();
    if (news) {
      const std::vector changed(news->changed.begin(), news->changed.end());
      copy_part(news->part, changed, directory_);
      keeper_.follow(directory_, changed);
    }
    return directory_;
  }

  const media::GeneratedCatalog& generated_;
  std::mutex mutex_;
  std::optional<News> news_;
  Directory directory_;  // the keeper's own, without the generated films
  FilmService service_;
  Keeper keeper_;
  std::jthread scanning_;
  std::jthread keeping_;
  std::jthread scrubbing_;
};

Replicator::Replicator(const Config& config, media::AssetFolder& assets,
                       const media::GeneratedCatalog& generated)
    : impl_(std::make_unique<Impl>(config, assets, generated)) {}
Replicator::~Replicator() = default;

void Replicator::follow(const Directory& directory, std::span<const TitleId> changed) {
  impl_->follow(directory, changed);
}
void Replicator::set_spare(double bytes_per_s) { impl_->set_spare(bytes_per_s); }
Counters Replicator::counters() const { return impl_->counters(); }

}  // namespace kvod::replication
