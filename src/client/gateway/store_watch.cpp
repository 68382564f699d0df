#include "client/gateway/store_watch.h"

#include "service/store/catalog/directory_file.h"
#include "service/store/catalog/follower.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/reachability.h"
#include "service/store/sessions/stop_list_follower.h"

namespace kvod::gateway {

struct StoreWatch::Followers {
  Followers(const store::StoreConfig& config, StoreWatch& watch)
      : reachability(config),
        clock(config),
        catalog(config, directory, watch.post_,
                [this, &watch](Time, const std::vector<TitleId>& titles) {
                  watch.rack_.note_access_nodes(directory);
                  has_new_titles |= !titles.empty();
                  renew_soon(watch);
                },
                {{watch.node_.name.to_string(), watch.node_.folder}}),
        orders(watch.node_.folder / "orders", true),
        stop_list(config, watch.post_,
                  {std::bind_front(&store::DirectoryFile::read, &orders),
                   std::bind_front(&store::DirectoryFile::write_soon, &orders)},
                  [&watch](const store::StopList& list) { watch.library_.replace(list); }) {}

  // Channels change hundreds of titles on the hour, and each renewal goes through the whole
  // catalog. So one follows all the changes that are waiting.
  void renew_soon(StoreWatch& watch) {
    if (!watch.library_.is_loaded()) return renew(watch.library_);
    if (renewal != nullptr) return;
    renewal = std::make_shared<Library*>(&watch.library_);
    watch.post_([this, due = std::weak_ptr(renewal)](Time) {
      if (const auto library = due.lock()) renew(**library);
    });
  }
  void renew(Library& library) {
    renewal.reset();
    library.note_losses(directory);
    if (std::exchange(has_new_titles, false)) library.replace(directory);
  }

  store::Reachability reachability;
  store::AgreedClock clock;
  Directory directory;
  bool has_new_titles = true;
  std::shared_ptr<Library*> renewal;  // while one is posted, which holds it weakly
  store::Follower catalog;
  store::DirectoryFile orders;
  store::StopListFollower stop_list;
};

StoreWatch::StoreWatch(const cluster::Node& node, store::Post post, Library& library, Rack& rack)
    : node_(node), post_(std::move(post)), library_(library), rack_(rack) {}

StoreWatch::~StoreWatch() = default;

void StoreWatch::connect(const store::StoreConfig& config) {
  const auto replace = [this](std::unique_ptr<Followers> next) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(followers_, std::move(next));
  };
  // The new ones start from the files that the old ones leave.
  replace(nullptr);
  replace(std::make_unique<Followers>(config, *this));
}

auth::WallTime StoreWatch::date(Time now) const {
  const std::scoped_lock lock(mutex_);
  if (const auto heard = followers_ ? followers_->clock.date(now) : std::nullopt) {
    date_offset_ = heard->time_since_epoch() - now.time_since_epoch();
  }
  if (!date_offset_) return auth::wall_now();
  return auth::WallTime(
      std::chrono::floor<std::chrono::seconds>(now.time_since_epoch() + *date_offset_));
}

Troubles StoreWatch::troubles() const {
  const std::scoped_lock lock(mutex_);
  if (!followers_) return {};
  Troubles all = followers_->reachability.troubles();
  std::ranges::move(followers_->catalog.troubles(), std::back_inserter(all));
  for (Trouble& trouble : all) {
    if (trouble.kind == "store_unreachable") {
      trouble.sentence = "cannot reach the store, so it learns of no new title or block";
    } else if (trouble.kind == "catalog_not_kept") {
      trouble.sentence =
          "cannot keep the catalog in its folder, so it could not start without the store";
    }
  }
  return all;
}

}  // namespace kvod::gateway
