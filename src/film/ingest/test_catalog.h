#pragma once

#include "film/ingest/decide.h"
#include "service/store/backup/catalog_merge.h"
#include "service/store/format/old_titles.h"
#include "service/store/format/test_old_title.h"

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
  };

  Action ingest(const File& file) { return ingest(file, Options()); }
  Action ingest(const File& file, const Options& options) {
    Submission submission = Submission::of(file.stem, file.sidecar, options.name, options.id);
    submission.guide = GuideEntry(file.sidecar, options.labels, "UTC");
    submission.master = file.master;
    submission.asset = TitleId{file.master << 32 | ++clock_};
    submission.replace = options.replace;
    std::vector<store::Film> films;
    films.reserve(state.films.size());
    for (const auto& [key, film] : state.films) films.push_back(film);

    Action action = decide(submission, films);
    action.film = amend(action.film.key, [&](store::Film& film) {
      film = action.film;
      if (action.kind != Action::Kind::kAdd && action.kind != Action::Kind::kReplace) return;
      film.publish({.asset = {submission.asset},
                    .timeline = {.extent = {.end = 25}},
                    .master = file.master});
    });
    return action;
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

  store::CatalogState state;

 private:
  std::uint64_t clock_ = 100;
};

inline Metadata closing_in(int year, Metadata sidecar = {}) {
  sidecar.window = {};
  sidecar.window.close_no_later_than(std::to_string(year) + "-01-01T00:00:00Z");
  return sidecar;
}

}  // namespace kvod::ingest
