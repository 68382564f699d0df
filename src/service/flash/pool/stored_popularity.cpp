#include "service/flash/pool/stored_popularity.h"

#include <spdlog/spdlog.h>

#include "service/flash/pool/popularity.pb.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::flash {
namespace {

using store::keys::kPopularity;

std::string encode(const Popularity& popularity, store::Date begun) {
  stored::Popularity out;
  out.set_begun_ms(begun.time_since_epoch().count());
  out.set_date(popularity.date);
  out.set_additions(popularity.additions);
  for (const auto& [id, counts] : popularity.tracks) {
    stored::Popularity::Track& track = *out.add_tracks();
    track.set_title(raw(id.title));
    track.set_scan(id.track == Track::kScan);
    track.set_lasting(static_cast<float>(counts.lasting));
    track.set_recent(static_cast<float>(counts.recent));
    track.set_standing(static_cast<float>(counts.standing));
    track.set_added(counts.added);
  }
  for (const TitleId title : popularity.pinned) out.add_pinned(raw(title));
  for (const TitleId title : popularity.unpinned) out.add_unpinned(raw(title));
  for (const auto& [title, forecast] : popularity.forecasts) {
    stored::Popularity::Forecast& entry = *out.add_forecasts();
    entry.set_title(raw(title));
    entry.set_rank(forecast.rank);
    entry.set_until(forecast.until);
  }
  return store::versioned(out);
}

std::pair<Popularity, store::Date> decode(std::string_view value) {
  stored::Popularity in;
  store::parse_into(in, value);
  Popularity popularity{.date = in.date(), .additions = in.additions()};
  for (const stored::Popularity::Track& track : in.tracks()) {
    popularity.tracks[{TitleId{track.title()}, track.scan() ? Track::kScan : Track::kPlay}] = {
        track.lasting(), track.recent(), track.standing(), track.added()};
  }
  for (const std::uint64_t title : in.pinned()) popularity.pinned.insert(TitleId{title});
  for (const std::uint64_t title : in.unpinned()) popularity.unpinned.push_back(TitleId{title});
  for (const stored::Popularity::Forecast& entry : in.forecasts()) {
    popularity.forecasts[TitleId{entry.title()}] = {entry.rank(), entry.until()};
  }
  return {std::move(popularity), store::Date(std::chrono::milliseconds(in.begun_ms()))};
}

}  // namespace

std::shared_ptr<const Popularity> StoredPopularity::read() {
  while (true) {
    const std::optional<store::Entry> entry = client_.read(kPopularity);
    const std::int64_t before = std::exchange(revision_, entry ? entry->revision : 0);
    if (entry && revision_ == before) return known_;
    unreadable_.clear();
    Popularity stored;
    std::optional<store::Date> begun;
    try {
      if (entry) std::tie(stored, begun) = decode(entry->value);
    } catch (const Error& error) {
      spdlog::error("store: {}: {}", kPopularity, error.what());
      // A damaged value is lost already, and a later version's is not.
      if (store::is_intact(entry->value)) unreadable_ = error.what();
      return known_;
    }
    if (!begun_ || (begun && begun <= begun_)) {
      begun_ = begun;
      return known_ = std::make_shared<Popularity>(std::move(stored));
    }
    Popularity both = *known_;
    both.tracks.merge(stored.tracks);
    for (const TitleId title : stored.unpinned) both.pinned.erase(title);
    both.pinned.merge(stored.pinned);
    stored.forecasts.merge(both.forecasts);
    both.forecasts = std::move(stored.forecasts);
    // If this throws, the next call must not take the value for one that it has dealt with.
    write(both, *begun_, std::exchange(revision_, 0));
  }
}

void StoredPopularity::amend(const std::function<void(Popularity&)>& change) {
  while (true) {
    Popularity popularity = *read();
    if (!unreadable_.empty()) throw Error("cannot change what belongs on flash: {}", unreadable_);
    change(popularity);
    if (write(popularity, begun_.value_or(store::date_now()), revision_)) return;
  }
}

bool StoredPopularity::write(const Popularity& popularity, store::Date begun,
                             std::int64_t revision) {
  const store::Json unchanged = store::last_changed(store::one_key(kPopularity), revision);
  const store::Json put = store::put(kPopularity, encode(popularity, begun));
  return store::held(client_.commit({store::when({unchanged}, {put})}).results.at(0));
}

}  // namespace kvod::flash
