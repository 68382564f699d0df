#include "service/flash/tier.h"

#include <fmt/core.h>

#include "base/core/random.h"

namespace kvod::flash {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSurveyEvery = 2s;
constexpr Duration kTendEvery = 1s;
// A block takes up to its own length to send, and nearly every box asks for some of it again.
constexpr Duration kKeepForRepair = 800ms;
// Boxes that are asked to leave a failed drive are gone by then, and need no server. The rest have
// blocks that were read ahead, and their lead.
constexpr Duration kTimeToMove = 300ms;
constexpr std::size_t kMostWriting = 256;
constexpr Duration kRestAfterFailing = 1min;

}  // namespace

Tier::Tier(const Config& config, double stream_bytes, double streams, const Directory& directory,
           sharing::AccessPolicy& policy, transport::Counters& counters, Owner owner)
    : config_(config),
      stream_bytes_(stream_bytes),
      directory_(directory),
      counters_(counters),
      owner_(std::move(owner)),
      stock_(config.capacity, directory, policy, [this](TrackId id) { config_.drive->erase(id); }),
      limit_(stream_bytes, streams),
      blocks_(*this, limit_, counters, owner_.arrived, kKeepForRepair) {}

void Tier::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  config_.shelf->read(name, [this, name, done = std::move(done)](Time now, wire::BlockRef block) {
    if (block) {
      totals_.read += film_in(*block);
    } else if (serves(name)) {
      survey(now);
    }
    done(now, std::move(block));
  });
}

void Tier::review(Time now) {
  if (now >= survey_at_) survey(now);
  blocks_.drop_stale(now);
  const double before = limit_.viewers();
  limit_.review(now, to_streams(stock_.load()));
  if (limit_.viewers() < before || now >= moved_by_) limit_viewers(now);
  if (now < tend_at_) return;
  tend_at_ = now + kTendEvery;
  stock_.count_viewers(now);
  limit_viewers(now);
  try_speed(now);
  glean(now);
}

// The reads are spread over the tracks, as viewers' are.
void Tier::try_speed(Time now) {
  if (!unreadable_.empty() || !limit_.is_due_a_trial(now)) return;
  std::vector<const Title*> titles;
  for (const auto& [id, size] : stock_.held()) {
    const Title* title = directory_.find(id.title);
    if (title != nullptr && id.track == Track::kPlay) titles.push_back(title);
  }
  if (titles.empty()) return limit_.forget();
  for (int reads = limit_.begin_trial(now); reads > 0; --reads) {
    const Title& title = *titles[++tried_ % titles.size()];
    const auto index = static_cast<BlockIndex>(mix(tried_) % title.timeline.blocks());
    config_.shelf->read({title.id, Track::kPlay, index},
                        [this](Time then, const wire::BlockRef& block) {
                          limit_.tried(then, block ? block->shape().bytes : 0);
                        });
  }
}

void Tier::survey(Time now) {
  if (std::exchange(surveying_, true)) return;
  survey_at_ = now + kSurveyEvery;
  config_.drive->survey(std::bind_front(&Tier::on_survey, this));
}

void Tier::on_survey(Time now, const Drive::Survey& survey) {
  surveying_ = false;
  unreadable_ = survey.trouble;
  if (unreadable_.empty()) {
    mounted_ = true;
    for (const TrackId id : survey.lost) stock_.drop(now, id);
    if (survey.wear) {
      stock_.restart(now, survey.wear->owed, survey.wear->age);
      totals_.written_in_life = recorded_ = survey.wear->written;
      unwritable_.clear();
      limit_.forget();
    } else if (!survey.lost.empty()) {
      counters_["flash_tracks_lost"] += survey.lost.size();
      damaged_until_ = now + kTroubleLingers;
    }
    for (const Drive::Copy& copy : survey.found) stock_.add(now, copy.id, copy.size);
    stock_.set_capacity(std::min(config_.capacity, survey.room));
  }
  limit_viewers(now);
}

void Tier::limit_viewers(Time now) {
  const double most = unreadable_.empty() ? limit_.viewers() : 0;
  if (!std::exchange(failing_, most == 0) && failing_) {
    ++counters_["flash_failures"];
    moved_by_ = now + kTimeToMove;
    owner_.failed(now);
  }
  if (moved_by_ != kNever && now < moved_by_) return;
  moved_by_ = kNever;
  stock_.serve_at_most(now, most);
}

void Tier::follow(Time now, const Ranking& ranking) {
  if (!mounted_ || failing_) return;
  stock_.follow(now, ranking);
  if (std::exchange(recorded_, totals_.written_in_life) != recorded_) {
    config_.drive->record({recorded_, stock_.allowance().owed(now)});
  }
}

// What the synch buffer had before the fill began will not come again. Fills in passing are too
// many to look for all at once, and take turns.
void Tier::glean(Time now) {
  const auto& fills = stock_.fills();
  auto turn = fills.upper_bound(gleaned_);
  if (turn == fills.end()) turn = fills.begin();
  if (turn != fills.end()) gleaned_ = turn->first;
  for (const auto& [id, fill] : fills) {
    if (fill.way == Stock::Fill::Way::kInPassing && id != gleaned_) continue;
    for (const BlockRange run : fill.missing) {
      for (BlockIndex block = run.from; block < run.until; ++block) {
        offer(now, {id.title, id.track, block});
      }
    }
  }
}

void Tier::offer(Time now, const wire::BlockName& name) {
  const auto fill = stock_.fills().find({name.title, name.track});
  if (fill == stock_.fills().end() || !fill->second.missing.contains(name.index)) return;
  if (writing_.size() == kMostWriting || writing_.contains(name) || limit_.is_pressed(now)) return;
  wire::BlockRef block = owner_.buffered(now, name);
  if (!block) return;
  writing_.insert(name);
  const auto done = [this, name, film = film_in(*block)](Time then, bool written,
                                                         const std::string& trouble) {
    writing_.erase(name);
    if (!trouble.empty()) return give_up(then, {name.title, name.track}, trouble);
    if (!written) return;
    totals_.written += film;
    totals_.written_in_life += film;
    on_written(then, name);
  };
  config_.drive->write(std::move(block), fill->second.title.key, done);
}

void Tier::on_written(Time now, const wire::BlockName& name) {
  const TrackId id{name.title, name.track};
  const auto fill = stock_.fills().find(id);
  if (fill == stock_.fills().end() || !fill->second.missing.contains(name.index)) return;
  stock_.received(now, id, BlockRange{name.index, name.index + 1});
  if (!fill->second.missing.empty()) return;
  const auto done = [this, id](Time then, ByteCount size, const std::string& trouble) {
    if (!trouble.empty()) return give_up(then, id, trouble);
    unwritable_.clear();
    if (stock_.fills().contains(id)) stock_.add(then, id, size);
  };
  config_.drive->finish(id, fill->second.title.timeline.blocks(), done);
}

void Tier::give_up(Time now, TrackId id, const std::string& trouble) {
  if (!stock_.fills().contains(id)) return;
  ++counters_["flash_writes_failed"];
  unwritable_ = trouble;
  stock_.drop(now, id, kRestAfterFailing);
}

ByteCount Tier::film_in(const wire::Block& block) const {
  return from_stream_seconds(block.shape().bytes / stream_bytes_);
}

Status Tier::status() const {
  Status status = totals_;
  status.failing = failing_;
  status.capacity = stock_.capacity();
  status.used = stock_.used();
  for (const auto& [id, size] : stock_.held()) {
    const Title* title = directory_.find(id.title);
    if (title != nullptr && title->is_rendition()) continue;
    ++(id.track == Track::kPlay ? status.titles : status.scan_tracks);
  }
  status.filling = stock_.fills().size();
  status.viewers = stock_.viewers();
  if (limit_.viewers() != SpeedLimit::kNone) status.speed_limit = limit_.viewers();
  status.reads = blocks_.reads();
  status.reading = to_seconds(blocks_.time_reading());
  return status;
}

Troubles Tier::troubles(Time now) const {
  if (!unreadable_.empty()) return {{"flash_dead", "its flash is out of use: " + unreadable_}};
  Troubles troubles;
  if (limit_.viewers() == 0) {
    troubles.push_back({"flash_slow", "its flash is out of use, as its reads are late"});
  } else if (!stock_.serves_all()) {
    troubles.push_back(
        {"flash_slow",
         fmt::format("its flash is fast enough for only {:.0f} viewers", limit_.viewers())});
  }
  if (!unwritable_.empty()) {
    troubles.push_back({"flash_unwritable", "its flash takes no new titles: " + unwritable_});
  }
  if (stock_.capacity() < config_.capacity) {
    troubles.push_back({"flash_full",
                        fmt::format("its flash has room for only {:.0f}% of size_gb",
                                    std::floor(100 * stock_.capacity() / config_.capacity)),
                        Trouble::Grade::kNotice});
  }
  if (now < damaged_until_) {
    troubles.push_back({"flash_damaged",
                        "a title on its flash was damaged or gone, and is played from the servers "
                        "until it is written again",
                        Trouble::Grade::kNotice});
  }
  return troubles;
}

}  // namespace kvod::flash
