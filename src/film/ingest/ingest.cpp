#include "film/ingest/ingest.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "film/ingest/delivery/delivery.h"
#include "film/ingest/publish.h"
#include "film/ingest/receipt.h"
#include "film/ingest/remake.h"
#include "film/ingest/scratch_file.h"
#include "film/replication/refill.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/claim.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::ingest {
namespace {

constexpr Seconds kSameLength = 0.25;  // two encodings of one cut differ by a few frames
constexpr Seconds kHeadersError = 5;   // a header's length may be that of the sound

void require_its_packages_checksum(const Request& request, const Source& source) {
  const std::optional<Metadata>& sidecar = request.submission.guide.sidecar();
  if (sidecar && !sidecar->movie_md5.empty()) require_checksum(source, sidecar->movie_md5);
}

Made make(const Request& request, const Limits& limits, const store::Ladder& ladder,
          const Source& source, TitleId id, const ScratchFile& asset,
          const std::function<void(double)>& progress) {
  try {
    require_its_packages_checksum(request, source);
    const auto report = [&](Seconds done) {
      if (source.estimated_length) progress(std::min(1.0, done / *source.estimated_length));
    };
    Made made = make_asset(source, id, limits, asset.path(), report, ladder);
    require_unchanged(source);
    return made;
  } catch (const std::exception&) {
    require_unchanged(source);  // which would be the true cause
    throw;
  }
}

Outcome outcome_of(const Made& made) {
  return {made.title, made.why_transcoded.empty() ? Work::kCopied : Work::kTranscoded, made.changes,
          made.why_transcoded};
}

// One delivery's way into the catalog.
class Job {
 public:
  Job(const Request& request, Source source)
      : request_(request),
        cluster_(*request.destination),
        source_(std::move(source)),
        catalog_(cluster_.store),
        submission_(request.submission) {
    catalog_.require_whole();
    submission_.master = identify_master();
    submission_.relates_places = request.options.places.has_value();
    // The lower half is random, as no two ingests make the same asset.
    submission_.asset = TitleId{submission_.master << 32 | std::random_device()() | 1};
  }

  Outcome run(const std::function<void(double)>& progress) {
    const std::vector<store::Film> films = related_films();
    const Action action = decide(submission_, films);
    const EditionPlan plan = plan_for(action.film);
    if (action.kind == Action::Kind::kAdd) return add_edition(action, plan, progress);
    submission_.film = action.film.key;
    const bool is_current = action.kind == Action::Kind::kKeep;
    if (action.kind == Action::Kind::kReplace ||
        (is_current && (plan.is_due || is_lost(action.film)))) {
      return add_edition(action, plan, progress);
    }
    // A package may have come before its movie.
    if (std::ranges::count(films, action.film) == 0) {
      require_its_packages_checksum(request_, source_);
    }
    Outcome outcome = amend();
    if (is_current) std::ranges::copy(plan.notes, std::back_inserter(outcome.changes));
    return outcome;
  }

 private:
  std::vector<std::string> names_and_id() const {
    std::vector<std::string> all = submission_.names;
    all.insert(all.end(), {submission_.id, submission_.id_in_doubt()});
    return all;
  }

  store::MasterHash identify_master() {
    for (const store::Film& film : catalog_.find_films({submission_.id})) {
      for (const auto& [id, edition] : film.editions) {
        const Receipt receipt = Receipt::of(id, catalog_);
        if (receipt.stamp == Receipt::stamp_of(source_)) return receipt.master;
      }
    }
    const store::MasterHash hash = hash_master(source_.path);
    require_unchanged(source_);
    return hash;
  }

  // Among thousands of films two may share the half of a hash that earlier releases kept.
  std::vector<store::Film> related_films() {
    std::vector<store::Film> films = catalog_.find_films(names_and_id(), submission_.master);
    const std::string size = fmt::format("{} ", source_.state.bytes);
    for (store::Film& film : films) {
      for (const auto& [id, edition] : film.editions) {
        if (edition.master != store::lower_half(submission_.master)) continue;
        const std::string stamp = Receipt::of(id, catalog_).stamp;
        if (!stamp.empty() && !stamp.starts_with(size)) film.masters.erase(edition.master);
      }
    }
    return films;
  }

  // A store that was restored from the nodes alone may have no subtitles.
  bool is_lost(const store::Film& film) {
    const store::Edition& edition = film.latest();
    return !assets_off_the_air(film.title(), catalog_.read_servers(), cluster_.keys).empty() ||
           (!edition.subtitles.empty() && !catalog_.subtitles(edition.asset.id, 0));
  }

  Receipt new_receipt() const {
    return {Receipt::stamp_of(source_), request_.mark_of_keys, request_.limits.most_kbps(),
            submission_.master};
  }

  // Up to 4.0.0, only its receipt told what an edition was made for.
  store::Provenance provenance_of(const store::Edition& edition) {
    if (edition.provenance) return *edition.provenance;
    return Receipt::of(edition.asset.id, catalog_).provenance();
  }

  EditionPlan plan_for(const store::Film& film) {
    const EditionOrder order{submission_.master, new_receipt().provenance(request_.options),
                             request_.ladder, submission_.replace,
                             submission_.named_by == Submission::NamedBy::kIdOption};
    return plan_edition(order, film,
                        film.editions.empty() ? store::Provenance() : provenance_of(film.latest()));
  }

  // Decides again at the moment of writing, by the film as it is then.
  std::vector<std::string> deliver_to(store::Film& film) {
    std::vector<store::Film> films = related_films();
    std::erase_if(films, [&](const store::Film& other) { return other.key == film.key; });
    if (!film.editions.empty()) films.push_back(film);
    Action action = decide(submission_, films);
    if (action.film.key != film.key) {
      throw Error("\"{}\" has got this id or master meanwhile: ingest it again",
                  action.film.name.value);
    }
    film = std::move(action.film);
    return std::move(action.notes);
  }

  Outcome amend() {
    std::vector<std::string> notes;
    const auto deliver = [&](store::Film& film) {
      const LicenceWindow before = film.window.value;
      notes = deliver_to(film);
      // The sidecar may have been read hours ago, and another ingest may have applied a newer one.
      if (film.window.value != before || !notes.empty()) {
        require_same_window(request_.file, submission_.guide.sidecar());
      }
    };
    const store::Film film = catalog_.amend(*submission_.film, deliver, submission_.guide.poster());
    for (const auto& [id, edition] : film.editions) {
      if (!edition.is_from(submission_.master)) continue;
      Receipt receipt = Receipt::of(id, catalog_);
      receipt.master = submission_.master;
      const std::string stamp = Receipt::stamp_of(source_);
      if (std::exchange(receipt.stamp, stamp) != stamp) {
        catalog_.rewrite_receipt(id, receipt.encode());
      }
    }
    return {film.title(), Work::kAlreadyThere, std::move(notes)};
  }

  // The new edition's shift and basis of places. Throws Error if a master of this length needs the
  // operator's word, and has none.
  std::pair<FrameIndex, TitleId> relate_places(const store::Film& film,
                                               std::optional<Seconds> shift, Seconds length,
                                               Seconds tolerance) const {
    const store::Edition& old = film.latest();
    const auto frames = [&](std::optional<Seconds> time) {
      return std::llround(time.value_or(0) / old.timeline.time_of(1));
    };
    if (old.is_from(submission_.master)) {
      const FrameIndex before = old.provenance ? frames(old.provenance->options.places) : 0;
      return {old.place_shift - before + frames(shift), old.place_basis};
    }
    if (shift) return {old.place_shift + frames(shift), old.place_basis};
    // An earlier edition of this master may have a shift that has since been mended.
    const store::Edition* last = nullptr;
    for (const auto& [id, edition] : film.editions) {
      if (!edition.is_from(submission_.master) || edition.place_basis != old.place_basis) continue;
      if (last == nullptr || edition.replaced_at > last->replaced_at) last = &edition;
    }
    if (last != nullptr) return {last->place_shift, old.place_basis};
    if (std::abs(length - old.timeline.length()) <= tolerance) {
      return {old.place_shift, old.place_basis};
    }
    if (store::Subscribers(cluster_.store).anybody_has_place(film.key)) {
      throw Error(
          R"(it lasts {:.1f} s and "{}" {:.1f} s, in which viewers have places: give --places keep, )"
          "or --places shift:SECONDS if its scenes come that much later",
          length, film.name.value, old.timeline.length());
    }
    return {old.place_shift, submission_.asset};
  }

  Outcome add_edition(const Action& action, const EditionPlan& plan,
                      const std::function<void(double)>& progress) {
    const auto old = submission_.film ? std::optional(action.film.title()) : std::nullopt;
    if (!request_.disks_gone) require_disks(submission_.asset, old, catalog_, cluster_);
    const Limits limits = limits_for(request_.limits, plan.provenance.options,
                                     old ? &action.film.latest() : nullptr, submission_.master);
    const std::optional<Seconds> shift = plan.provenance.options.places;
    // So that a refusal does not take the hours of an encoding.
    if (old && source_.declared_length) {
      relate_places(action.film, shift, *source_.declared_length, kHeadersError);
    }

    const ScratchFile asset;
    Made made = make(request_, limits, plan.ladder, source_, submission_.asset, asset, progress);
    if (!require_unchanged(source_) && hash_master(source_.path) != submission_.master) {
      refuse_as_changed();
    }
    store::Edition edition = store::Edition::of(made.title, submission_.master);
    edition.ingest_revision = kIngestRevision;
    edition.provenance = plan.provenance;
    std::vector<AssetFile> files{{submission_.asset, asset.path()}};
    for (const auto& [listing, file] : made.renditions) {
      edition.renditions.push_back(listing);
      files.push_back({listing.asset.id, file.path()});
    }
    if (!plan.ladder.empty()) edition.asset.peak_kbps = made.peak_kbps;
    if (old) {
      require_same_players(action.film.latest(), edition);
      require_same_sound(action.film.latest(), edition);
      std::tie(edition.place_shift, edition.place_basis) =
          relate_places(action.film, shift, edition.timeline.length(), kSameLength);
      if (!shift && action.kind == Action::Kind::kReplace) {
        edition.provenance->options.places =
            edition.timeline.time_of(edition.place_shift - old->place_shift);
      }
    }

    std::vector<std::string> notes;
    const auto deliver = [&](store::Film& film) {
      if (old && (!film.is_on_view() || film.current.value != old->id)) {
        throw Error("'{}' was retired or replaced meanwhile", old->name);
      }
      require_same_window(request_.file, submission_.guide.sidecar());  // copying takes long
      notes = deliver_to(film);
      film.publish(edition);
    };
    const auto list = [&] {
      // The film's first viewer may have come during the copying.
      if (old) relate_places(action.film, shift, edition.timeline.length(), kSameLength);
      made.title =
          catalog_
              .introduce(submission_.asset, action.film.key, deliver, submission_.guide.poster())
              .title();
    };
    publish(files, submission_.claim(), {made.subtitles, new_receipt().encode()}, list, catalog_,
            cluster_);
    std::ranges::move(notes, std::back_inserter(made.changes));
    return outcome_of(made);
  }

  const Request& request_;
  const Destination& cluster_;
  Source source_;
  store::Catalog catalog_;
  Submission submission_;
};

}  // namespace

std::string zone_of_licences(const Destination& cluster) {
  if (!cluster.time_zone.empty()) return cluster.time_zone;
  const std::string own = machines_zone();
  const std::string stored = store::Catalog(cluster.store).settle_zone(is_zone(own) ? own : "");
  return stored.empty() ? own : stored;
}

bool has_licensed_films(const Destination& cluster) {
  store::Catalog catalog(cluster.store);
  catalog.require_whole();
  return catalog.has_film([now = store::date_now()](const store::Film& film) {
    if (!film.is_on_view()) return false;
    const store::Delivered& last = film.delivered.value;
    const LicenceWindow& window = film.window.value;
    // An operator also takes down a free film by ending its window. Releases up to 3.0.0 did not
    // note where a window came from.
    const bool is_ended_by_hand =
        last.record == store::Delivered::Record::kWhole && window.closes && *window.closes <= now;
    return last.window != 0 || (window != LicenceWindow{} && !is_ended_by_hand);
  });
}

std::optional<Outcome> ingest(const Request& request, const std::function<void(double)>& progress) {
  const Source source = probe(request.file);
  if (!request.destination) {
    require_no_output_protection(request.submission.guide, request.submission.protect);
    Made made =
        make(request, limits_for(request.limits, request.options, nullptr, 0),
             request.ladder.value_or(store::Ladder()), source, TitleId{1}, ScratchFile(), progress);
    made.title.name = request.submission.unshared_name();
    made.title.film_id = request.submission.claim();
    return outcome_of(made);
  }
  const store::Claim claim(request.destination->store, request.submission.claim());
  if (!claim.is_ours()) return std::nullopt;
  return Job(request, source).run(progress);
}

void export_title(const Destination& cluster, std::string_view name,
                  const std::function<std::ostream&()>& open) {
  store::Catalog catalog(cluster.store);
  const std::optional<Title> title = catalog.find(name);
  if (!title) throw Error("no title is called \"{}\"", name);
  const Directory directory = catalog.read_servers();
  const ScratchFile asset;
  replication::Peers peers(directory, cluster.keys);
  replication::Throttle unlimited;
  const std::vector<replication::Peer*> sources = peers[directory.rank_servers(title->id)];
  replication::refill(replication::find_index(title->id, asset.path(), sources), asset.path(),
                      sources, unlimited);
  export_asset(asset.path(), *title, open());
}

}  // namespace kvod::ingest
