#include "film/capture/finish.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>

#include "base/core/inventory.h"
#include "base/os/entropy.h"
#include "base/os/write_error.h"
#include "film/capture/captions.h"
#include "film/capture/cut/cutter.h"
#include "film/capture/cut/format.h"
#include "film/capture/splicer.h"
#include "film/ingest/publish.h"
#include "film/ingest/scratch_file.h"
#include "film/ingest/write/wrapper.h"
#include "film/media/asset.h"
#include "film/media/frames.h"
#include "film/media/seal.h"
#include "film/recording/chunk.h"
#include "film/recording/proposal.h"
#include "film/recording/remote_log.h"
#include "film/recording/seating.h"
#include "film/replication/throttle.h"
#include "protocol/auth/grant.h"
#include "service/store/catalog/claim.h"
#include "service/store/format/protection_value.h"
#include "service/store/session_report.h"

namespace kvod::capture {
namespace {

Error lacks_block(const Title& title, BlockIndex block) {
  return Error(
      "no server that answers has block {} of \"{}\"; if its disks are lost for good, see `kvod "
      "capture disks-gone`",
      block, title.name);
}

// A live edition's blocks in order, from whichever server has each. Each block was wrapped in
// MPEG-TS by itself, so they are wrapped anew as one stream.
class Replay {
 public:
  struct Block {
    std::vector<Bytes> frames;
    Bytes scan;
  };

  enum class Aim : std::uint8_t { kWhatThereIs, kTheFinishedTitle };

  // Without the order, no block is known to be lost or mended.
  Replay(const Title& title, std::optional<Order> order, Aim aim, const Directory& directory,
         const auth::Keys& keys)
      : title_(title),
        order_(std::move(order)),
        aim_(aim),
        splicer_(
            title.timeline.blocks(),
            [this](BlockIndex block) { return poll(recording::Request::LOOK, block).versions(); }),
        wrapper_(title.timeline, media::ts::audio_streams_of(title)) {
    constexpr Duration kPatience = std::chrono::seconds(5);
    for (const ServerId server : directory.rank_servers(title.id)) {
      sources_.emplace_back(server, std::make_unique<recording::RemoteLog>(
                                        server, directory.servers.at(server), keys, kPatience));
    }
  }

  // A slate if it is surely lost, and empty if it may yet come, or come back.
  std::optional<Block> next() {
    // Until the end, only a later block proves that this one was chosen.
    bool is_stored = aim_ == Aim::kTheFinishedTitle;
    recording::Request request;
    request.set_kind(recording::Request::FETCH);
    request.set_block(block_);
    std::map<std::uint32_t, std::optional<recording::Reply>> answers;
    for (std::size_t tries = 0; tries < sources_.size(); ++tries) {
      const auto& [server, log] = sources_.front();
      if (const std::optional<recording::Reply> reply = log->ask(title_.id, request)) {
        // A run of mends may go on over whole blocks.
        if (reply->chunk().cursor().flawed() || reply->has_mend() || block_ == mended_until_) {
          if (std::optional<Block> fuller = take_the_fullest()) return fuller;
        }
        if (std::optional<Block> block = take(reply->chunk())) return block;
        answers[raw(server)] = reply;
        is_stored |= reply->chosen_until() > block_ + 1;
      }
      std::ranges::rotate(sources_, sources_.begin() + 1);
    }
    if (std::optional<Block> mended = take_the_fullest()) return mended;
    if (!order_ || !is_stored || answers.size() < sources_.size()) return std::nullopt;
    recording::Roll roll;
    for (const std::uint32_t voter : order_->voters()) roll.push_back(answers[voter]);
    using enum recording::LostVotes;
    if (!recording::is_surely_lost(block_, roll, is_given_up(block_) ? kGivenUp : kMayReturn)) {
      return std::nullopt;
    }
    Cutter no_feed;
    Cutter::Block slate =
        no_feed.cut(*order_, block_, no_feed.plan(*order_, block_, first_cursor(*order_)));
    ++lost_blocks_;
    missing_frames_ += slate.cursor.missing();
    return wrap(slate.play, std::move(slate.scan));
  }

  std::uint32_t lost_blocks() const { return lost_blocks_; }
  FrameIndex missing_frames() const { return missing_frames_ + splicer_.pushed_out(); }
  const CaptionServices& captions() const { return captions_.services(); }

 private:
  // The fullest that any voter has of one block. Their live chunks differ only after an old disk
  // has voted.
  struct Poll {
    std::optional<recording::Chunk> live;
    std::optional<recording::Chunk> mend;

    recording::Versions versions() const {
      const auto cursor = [](const auto& one) {
        return one ? std::optional(one->cursor()) : std::nullopt;
      };
      return {cursor(live), cursor(mend)};
    }
  };

  // A majority has each mend, so no title is finished on the word of fewer.
  Poll poll(recording::Request::Kind kind, BlockIndex block) {
    Poll found;
    if (!order_) return found;
    recording::Request request;
    request.set_kind(kind);
    request.set_block(block);
    const auto keep = [](std::optional<recording::Chunk>& best, const recording::Chunk& chunk) {
      if (!best || has_more(chunk.cursor(), best->cursor())) best = chunk;
    };
    std::size_t answers = 0;
    for (const auto& [server, log] : sources_) {
      if (std::ranges::count(order_->voters(), raw(server)) == 0 || silent_.contains(server)) {
        continue;
      }
      const std::optional<recording::Reply> reply = log->ask(title_.id, request);
      if (!reply) {
        silent_.insert(server);
        continue;
      }
      ++answers;
      if (reply->verdict() == recording::Reply::CHOSEN) keep(found.live, reply->chunk());
      if (reply->has_mend()) keep(found.mend, reply->mend());
    }
    if (aim_ == Aim::kTheFinishedTitle && !is_given_up(block) &&
        answers < recording::majority_of(order_->voters().size())) {
      throw lacks_block(title_, block);
    }
    return found;
  }

  bool is_given_up(BlockIndex block) const {
    const Date aired = air_date(title_.timeline, title_.timeline.first_frame(block));
    return order_ && ms_of(aired) < order_->disks_gone_ms();
  }

  std::optional<Block> take_the_fullest() {
    const Poll found = poll(recording::Request::FETCH, block_);
    const bool takes_the_mend = found.versions().is_mended() && splicer_.takes_the_mend(block_);
    if (takes_the_mend) mended_until_ = block_ + 1;
    const std::optional<recording::Chunk>& fullest = takes_the_mend ? found.mend : found.live;
    return fullest ? take(*fullest) : std::nullopt;
  }

  std::optional<Block> take(const recording::Chunk& chunk) {
    Bytes play;
    Bytes scan;
    if (!open(chunk, Track::kPlay, play) || !open(chunk, Track::kScan, scan)) return std::nullopt;
    // Up to 5.0.0, a cursor said only whether all were missing.
    const Cursor& cursor = chunk.cursor();
    missing_frames_ +=
        cursor.blank() ? title_.timeline.frames_per_block : FrameIndex{cursor.missing()};
    return wrap(play, std::move(scan));
  }

  Block wrap(const Bytes& play, Bytes scan) {
    Block block{.scan = std::move(scan)};
    const std::vector<media::ts::Frame> frames = media::ts::unwrap_block(play);
    read_captions(frames, captions_);
    for (const media::ts::Frame& frame : frames) {
      block.frames.push_back(wrapper_.wrap(frame).bytes);
    }
    ++block_;
    return block;
  }

  bool open(const recording::Chunk& chunk, Track track, Bytes& plaintext) const {
    const wire::BlockRef block = recording::block_in(chunk, {title_.id, track, block_});
    return block && media::unseal(title_, *block, plaintext);
  }

  const Title& title_;
  std::optional<Order> order_;
  Aim aim_;
  Splicer splicer_;
  std::set<ServerId> silent_;  // voters, which are asked for no more mends
  ingest::Wrapper wrapper_;
  std::vector<std::pair<ServerId, std::unique_ptr<recording::RemoteLog>>> sources_;
  ingest::CaptionReader captions_;
  std::uint32_t lost_blocks_ = 0;
  FrameIndex missing_frames_ = 0;
  BlockIndex block_ = 0;
  std::optional<BlockIndex> mended_until_;  // the end of the latest mend that was taken
};

// Each try has an id and a key of its own, so that no nonce is ever used twice.
Title make_asset(const Title& live, Replay& replay, const std::filesystem::path& asset,
                 const std::stop_token& stop) {
  Title whole = live;
  whole.id = TitleId{os::fresh_seed() | 1};
  whole.timeline.extent.live_since.reset();
  ensure(RAND_bytes(whole.key.data(), whole.key.size()) == 1, "the system has randomness");
  media::AssetWriter writer(asset, whole.id, whole.key);
  for (BlockIndex number = 0; number < whole.timeline.blocks(); ++number) {
    if (stop.stop_requested()) throw replication::Stopped();
    const std::optional<Replay::Block> block = replay.next();
    if (!block) throw lacks_block(live, number);
    writer.add(media::Frames::pack(block->frames), block->scan);
  }
  writer.finish(whole.timeline);
  whole.captions = replay.captions();
  whole.missing_frames = replay.missing_frames();
  return whole;
}

constexpr Seconds kDay = 86'400;

Date kept_until(const Order& order) {
  if (!order.has_keep_days()) return Date::max();
  return after(date_of_ms(order.until_ms()), order.keep_days() * kDay);
}

// Whether the film's current edition is this one, on view or not.
bool is_current(store::Catalog& catalog, const Order& order, std::uint64_t edition) {
  const std::optional<store::Film> film = catalog.find_film(FilmKey{order.id()});
  return film && film->editions.contains(TitleId{edition}) &&
         film->current.value == TitleId{edition};
}

// A title is listed with a provisional id.
void confirm_id(const Order& order, store::Film& film) {
  store::Identity identity = film.identity.value;
  if (!order.film_id_was_given() || identity.id != order.film_id() ||
      std::exchange(identity.origin, store::IdOrigin::kGiven) == store::IdOrigin::kGiven) {
    return;
  }
  film.identity.set(identity);
}

// A restore may have taken the edition's id, and an extension, from the order. Only a recording has
// no master.
void note_finished(const Order& order, const store::Film& film, const Site& site) {
  Order finished = order;
  finished.set_finished_ms(ms_of(site.date()));
  for (const auto& [id, edition] : film.editions) {
    if (edition.master != 0 || raw(id) == order.id()) continue;
    finished.add_final_ids(raw(id));
    const Date end = after(date_of_ms(order.from_ms()),
                           std::min(edition.timeline.length(), ingest::kLongestFilm));
    finished.set_until_ms(std::max(order.until_ms(), ms_of(end)));
  }
  Orders(site.cluster.store).amend(order.id(), std::bind_front(merge, finished));
}

// Viewers finish a title whose time is up, as one that the operator retires. Returns whether the
// edition has gone.
bool withdraw(TitleId id, const Order& order, const Site& site) {
  store::Catalog catalog(site.cluster.store);
  const std::optional<Title> edition = catalog.find(id);
  if (!edition) return true;
  if (!edition->retired) {
    // Its viewers are counted at the next try, when the access nodes have heard of this.
    catalog.amend(FilmKey{order.id()}, [id](store::Film& film) {
      if (film.current.value == id) film.retired.set(true);
    });
    return false;
  }
  const bool may_have_viewers = site.date() < Date(edition->retired_at) + auth::Grant::kLasts;
  if (may_have_viewers && site.is_still_needed(*edition)) return false;
  catalog.purge(*edition);
  return true;
}

}  // namespace

bool list_live_edition(const Order& order, const Site& site) {
  store::Catalog catalog(site.cluster.store);
  Title title = title_of(order);
  const std::optional<Title> listed = catalog.find(title.id);
  const auto revision_of = [](const std::optional<Airing>& airing) {
    return airing ? airing->revision : 0;
  };
  if (listed && listed->timeline == title.timeline &&
      listed->missing_frames >= title.missing_frames &&
      revision_of(listed->airing) >= revision_of(title.airing)) {
    return true;
  }
  // Nodes remember the title, so after a restore it may be all that knows of the latest end.
  if (listed && listed->timeline.extent.supersedes(title.timeline.extent)) {
    Order later = order;
    const Timeline& timeline = listed->timeline;
    later.set_stopped(!timeline.extent.is_planned);
    later.set_until_ms(ms_of(air_date(timeline, timeline.first_frame(timeline.blocks() - 1))) + 2);
    Orders(site.cluster.store).amend(order.id(), std::bind_front(merge, later));
    return true;
  }
  if (listed) {
    catalog.amend(title.film_key(), [&](store::Film& film) {
      if (!film.editions.contains(title.id)) return;
      store::Edition& edition = film.editions.at(title.id);
      edition.missing_frames = std::max(edition.missing_frames, title.missing_frames);
      Extent& extent = edition.timeline.extent;
      if (title.timeline.extent.supersedes(extent)) extent = title.timeline.extent;
      if (revision_of(title.airing) > revision_of(film.airing.value)) film.airing.set(title.airing);
    });
    return true;
  }
  Orders orders(site.cluster.store);
  if (orders.is_purged(order.id())) return false;
  catalog.require_whole();
  // With a title in it, a store that has lost its data could no longer take a backup.
  if (!orders.has(order.id())) throw Error("the store has lost its order, and needs a restore");
  for (const store::Film& film : catalog.find_films({order.film_id()})) {
    if (film.key == title.film_key()) continue;  // the other recorder has just listed it
    if (film.has_id(order.film_id())) title.film_id = store::distinct_id(order.film_id(), title.id);
  }
  // Nobody is there to rename a programme's rival.
  if (const auto rival = order.has_programme() ? catalog.find(title.name) : std::nullopt;
      rival && rival->film_key() != title.film_key()) {
    title.name = store::distinct_id(title.name, title.id);
  }
  title.labels = {order.labels().begin(), order.labels().end()};
  if (!order.protection().empty()) title.protection = store::decode_protection(order.protection());
  catalog.publish(title, Orders::key_of(order.id()));
  if (order.film_id_was_given()) {
    catalog.amend(title.film_key(), std::bind_front(confirm_id, order));
  }
  return true;
}

void finish(const Order& order, const Site& site, const std::stop_token& stop) {
  ensure(order.stopped(), "a recording is finished only once its end is in the store");
  const store::Claim claim(site.cluster.store, order.film_id());
  if (!claim.is_ours()) return;
  store::Catalog catalog(site.cluster.store);
  Orders orders(site.cluster.store, stop);
  if (!list_live_edition(order, site)) return close_unlisted(order, site);
  if (!orders.has(order.id())) return;  // the store awaits its restore
  // Otherwise it has been done already, or the operator has ingested a master over it.
  if (is_current(catalog, order, order.id())) {
    const Title live = title_of(order);
    const Directory directory = catalog.read_servers();
    const std::size_t full = std::ranges::count_if(
        directory.inventories, [](const auto& each) { return !each.second->takes_films; });
    if (directory.servers.size() < full + std::min(site.cluster.servers, Title::kUsualCopies)) {
      throw Error("only {} servers are running and have room", directory.servers.size() - full);
    }
    const ingest::ScratchFile asset;
    Replay replay(live, order, Replay::Aim::kTheFinishedTitle, directory, site.cluster.keys);
    const Title whole = make_asset(live, replay, asset.path(), stop);
    if (replay.lost_blocks() > 0) {
      spdlog::warn("{} blocks of \"{}\" are lost, and become a gap", replay.lost_blocks(),
                   live.name);
    }
    const auto replace = [&](store::Film& film) {
      if (film.current.value != live.id) throw Error("the title was replaced meanwhile");
      film.publish(store::Edition::of(whole, 0));
      // The live edition was listed with no date, and a purge asks how old a grant can be.
      if (film.identity.version == 0) film.identity.set(film.identity.value);
      confirm_id(order, film);
    };
    const auto list = [&] {
      orders.amend(order.id(), [&](Order& stored) {
        stored.add_final_ids(raw(whole.id));
        stored.set_lost_blocks(replay.lost_blocks());
        stored.set_missing_frames(whole.missing_frames);
      });
      catalog.introduce(whole.id, live.film_key(), replace);
    };
    ingest::publish({{whole.id, asset.path()}}, order.film_id(), {}, list, catalog, site.cluster);
  }
  note_finished(order, catalog.find_film(FilmKey{order.id()}).value_or(store::Film{}), site);
}

void close_unlisted(const Order& order, const Site& site) {
  if (const auto film = store::Catalog(site.cluster.store).find_film(FilmKey{order.id()})) {
    return note_finished(order, *film, site);
  }
  Orders(site.cluster.store).erase(order.id());
}

Date next_expiry(const Order& order) {
  // A missed recording stays for a day, for the operator to see.
  if (!order.has_finished_ms()) return after(date_of_ms(order.until_ms()), kDay);
  if (order.live_edition_is_gone()) return kept_until(order);
  // No grant is given or renewed for a retired edition.
  return std::min<Date>(kept_until(order), date_of_ms(order.finished_ms()) + auth::Grant::kLasts);
}

void expire(const Order& order, const Site& site) {
  const Date now = site.date();
  if (now < next_expiry(order)) return;
  Orders orders(site.cluster.store);
  // A store that awaits its restore lacks the editions too, though they have not gone.
  if (!orders.has(order.id())) return;
  if (!order.has_finished_ms()) {
    if (!order.has_format()) close_unlisted(order, site);
    return;
  }
  const bool is_due = now >= kept_until(order);
  if (is_due) {
    bool has_gone = true;
    for (const std::uint64_t id : order.final_ids()) has_gone &= withdraw(TitleId{id}, order, site);
    if (!withdraw(TitleId{order.id()}, order, site) || !has_gone) return;
  } else if (store::Catalog catalog(site.cluster.store); !is_current(catalog, order, order.id())) {
    // Otherwise the operator has put the live edition back on view. If that was only for a while,
    // it has had viewers since.
    if (!withdraw(TitleId{order.id()}, order, site)) return;
    if (order.has_keep_days()) {
      orders.amend(order.id(), [](Order& stored) { stored.set_live_edition_is_gone(true); });
    }
  }
  if (is_due || !order.has_keep_days()) orders.erase(order.id());
}

void export_recording(const Title& title, const ingest::Destination& cluster,
                      const std::function<std::ostream&()>& open) {
  const BlockIndex promised =
      title.timeline.blocks_stored(store::date_now() - std::chrono::seconds(2));
  Replay replay(title, Orders(cluster.store).find(raw(title.id)), Replay::Aim::kWhatThereIs,
                store::Catalog(cluster.store).read_servers(), cluster.keys);
  std::ostream* out = nullptr;
  for (BlockIndex number = 0; number < title.timeline.blocks(); ++number) {
    const std::optional<Replay::Block> block = replay.next();
    if (!block && number < std::max(promised, 1)) throw lacks_block(title, number);
    if (!block) break;
    if (out == nullptr) out = &open();
    for (const Bytes& frame : block->frames) {
      out->write(reinterpret_cast<const char*>(frame.data()), std::ssize(frame));
    }
  }
  if (out == nullptr || !out->flush()) os::cannot_write("the film");
}

}  // namespace kvod::capture
