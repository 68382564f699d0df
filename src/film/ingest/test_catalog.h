#pragma once

#include <cstring>

#include "film/ingest/decide.h"
#include "film/ingest/remake.h"
#include "service/store/backup/catalog_merge.h"
#include "service/store/migrations/first_level/old_titles.h"
#include "service/store/migrations/first_level/test_old_title.h"

namespace kvod::ingest {

// A catalog in memory, and the commands that change it.
class TestCatalog {
 public:
  struct File {
    std::string stem;
    store::MasterHash master = 0;
    std::optional<Metadata> sidecar;
  };
  struct Options {
    bool replace = false;
    std::string name;
    std::string id;
    std::vector<std::string> labels;
    ProtectionOrder::Kind protect = ProtectionOrder::Kind::kIfItsPackageAsks;
    store::MasterOptions choices;
    std::optional<store::Ladder> ladder;
    std::string beside;  // the name of another delivery of the command
  };

  Action ingest(const File& file) { return ingest(file, Options()); }
  Action ingest(const File& file, const Options& options) {
    Submission submission = Submission::of(file.stem, file.sidecar, options.name, options.id);
    submission.guide = GuideEntry(file.sidecar, options.labels, "UTC");
    submission.master = file.master;
    submission.asset = TitleId{file.master << 32 | ++clock_};
    submission.replace = options.replace;
    submission.relates_places = options.choices.places.has_value();
    submission.protect = {options.protect, new_keys()};
    submission.another_is_called = [&](const std::string& name) { return name == options.beside; };
    std::vector<store::Film> films;
    films.reserve(state.films.size());
    for (const auto& [key, film] : state.films) films.push_back(film);

    Action action = decide(submission, films);
    store::Provenance of_latest{.keys = kFirstKeys};
    if (!action.film.editions.empty()) {
      of_latest = action.film.latest().provenance.value_or(of_latest);
    }
    const EditionOrder order{file.master,
                             {options.choices, cluster_keys},
                             options.ladder,
                             options.replace,
                             !options.id.empty()};
    const EditionPlan plan = plan_edition(order, action.film, of_latest);
    store::Edition edition{.asset = {submission.asset},
                           .timeline = {.extent = {.end = 25}},
                           .master = file.master,
                           .ingest_revision = kIngestRevision,
                           .provenance = plan.provenance};
    for (const auto rung : plan.ladder) edition.renditions.push_back({{TitleId{++clock_}}, rung});
    action.film = amend(action.film.key, [&](store::Film& film) {
      film = action.film;
      if (action.kind == Action::Kind::kIgnore) return;
      if (action.kind != Action::Kind::kKeep || plan.is_due) film.publish(edition);
    });
    return action;
  }

  store::Film describe(FilmKey key, const Metadata& sidecar,
                       ProtectionOrder::Kind protect = ProtectionOrder::Kind::kIfItsPackageAsks) {
    return amend(key, [&](store::Film& film) {
      apply_terms(GuideEntry(sidecar, {}, "UTC"), {protect, new_keys()}, Occasion::kDescription,
                  film);
    });
  }

  store::Film roll_back(FilmKey key, TitleId edition) {
    amend(key, [](store::Film& film) { film.retired.set(true); });
    return amend(key, [&](store::Film& film) { film.unretire(edition); });
  }

  Protection new_keys() {
    ContentKey key;
    ++clock_;
    std::memcpy(key.id.data(), &clock_, sizeof clock_);
    return {.keys = {key}};
  }

  store::Film amend(FilmKey key, const auto& change) {
    store::Film& film = state.films[key];
    const store::Film before = film;
    change(film);
    if (film != before) film.date_changes(before, ++clock_);
    return film = store::decode_film(store::encode(film));
  }

  // Leaves of a film with one edition only what 3.0.0 would have stored.
  void migrate(FilmKey key) {
    store::Entries entries{store::third_release_entry_of(state.films.at(key))};
    store::upgrade_titles(entries, store::TitleSource::kLiveStore, {});
    state.films.at(key) = store::decode_film(entries.begin()->second);
  }

  Metadata written_now(Metadata sidecar) {
    sidecar.written = decltype(sidecar.written)(std::chrono::milliseconds(++clock_));
    return sidecar;
  }

  static constexpr std::uint64_t kFirstKeys = 1;

  store::CatalogState state;
  std::uint64_t cluster_keys = kFirstKeys;

 private:
  std::uint64_t clock_ = 100;
};

inline Metadata closing_in(int year, Metadata sidecar = {}) {
  sidecar.window = {};
  sidecar.window.close_no_later_than(std::to_string(year) + "-01-01T00:00:00Z");
  return sidecar;
}

}  // namespace kvod::ingest
