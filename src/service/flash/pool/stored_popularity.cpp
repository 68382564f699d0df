#include "service/flash/pool/stored_popularity.h"

#include <spdlog/spdlog.h>

#include "service/flash/pool/popularity.pb.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::flash {
namespace {

using store::keys::kPopularity;

std::string encode(const Popularity& popularity) {
  stored::Popularity out;
  out.set_date(popularity.date);
  for (const auto& [id, counts] : popularity.tracks) {
    stored::Popularity::Track& track = *out.add_tracks();
    track.set_title(raw(id.title));
    track.set_scan(id.track == Track::kScan);
    track.set_lasting(static_cast<float>(counts.lasting));
    track.set_recent(static_cast<float>(counts.recent));
    track.set_standing(static_cast<float>(counts.standing));
  }
  for (const TitleId title : popularity.pinned) out.add_pinned(raw(title));
  return store::versioned(out);
}

Popularity decode(std::string_view value) {
  stored::Popularity in;
  store::parse_into(in, value);
  Popularity popularity{.date = in.date()};
  for (const stored::Popularity::Track& track : in.tracks()) {
    popularity.tracks[{TitleId{track.title()}, track.scan() ? Track::kScan : Track::kPlay}] = {
        track.lasting(), track.recent(), track.standing()};
  }
  for (const std::uint64_t title : in.pinned()) popularity.pinned.insert(TitleId{title});
  return popularity;
}

}  // namespace

std::shared_ptr<const Popularity> StoredPopularity::read() {
  const std::optional<store::Entry> entry = client_.read(kPopularity);
  const std::int64_t before = std::exchange(revision_, entry ? entry->revision : 0);
  if (revision_ == before) return known_;
  unreadable_.clear();
  try {
    if (entry) known_ = std::make_shared<Popularity>(decode(entry->value));
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", kPopularity, error.what());
    // A damaged value is lost already, and a later version's is not.
    if (store::is_intact(entry->value)) unreadable_ = error.what();
  }
  return known_;
}

void StoredPopularity::amend(const std::function<void(Popularity&)>& change) {
  while (true) {
    Popularity popularity = *read();
    if (!unreadable_.empty()) throw Error("cannot change what belongs on flash: {}", unreadable_);
    change(popularity);
    const store::Json unchanged = store::last_changed(store::one_key(kPopularity), revision_);
    const store::Json put = store::put(kPopularity, encode(popularity));
    if (store::held(client_.commit({store::when({unchanged}, {put})}).results.at(0))) return;
  }
}

}  // namespace kvod::flash
