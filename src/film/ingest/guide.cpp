#include "film/ingest/guide.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "film/ingest/delivery/poster.h"
#include "film/media/file.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

using Labels = std::vector<std::string>;  // sorted
using Record = store::Delivered::Record;

// These are stored, so they must come out the same in every release. No text has a line break.
std::uint64_t checksum_of(const Labels& lines, std::uint64_t seed = 0) {
  const std::string text = fmt::to_string(fmt::join(lines, "\n"));
  return XXH3_64bits_withSeed(text.data(), text.size(), seed) | 1;
}

std::uint64_t checksum_of(const Metadata& said) {
  const auto& [series, season, episode, rating, summary, poster] = said.about;
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}", series, season, episode, rating, summary,
                  poster, said.window.text(), said.window.text(), said.clears_labels);
  return checksum_of(said.labels, XXH3_64bits(text.data(), text.size()));
}

Labels without(const Labels& labels, const Labels& others) {
  Labels rest;
  std::ranges::set_difference(labels, others, std::back_inserter(rest));
  return rest;
}

bool closes_sooner(const LicenceWindow& one, const LicenceWindow& other) {
  return one.closes && (!other.closes || one.closes < other.closes);
}

bool was_described(const store::Film& film, std::uint64_t checksum) {
  return std::ranges::count(film.described.value, checksum) > 0;
}

// An earlier release kept a sidecar's parts only in the title itself. Once the operator has set a
// part, nothing tells whether a new sidecar changes it.
bool hides_what_was_delivered(const auto& part, const store::Delivered& last) {
  return last.record != Record::kWhole && part.version > last.recorded_since;
}

std::string note_that_it_keeps(std::string_view what, std::string_view command) {
  return fmt::format("it keeps its {}, which may have been set by hand: see `kvod titles {}`", what,
                     command);
}

}  // namespace

bool is_within(const LicenceWindow& inner, const LicenceWindow& outer) {
  return inner.opens >= outer.opens && !closes_sooner(outer, inner);
}

GuideEntry::GuideEntry(std::optional<Metadata> sidecar, const Labels& labels,
                       const std::string& zone)
    : sidecar_(std::move(sidecar)), label_option_(store::Catalog::tidy_labels(labels)) {
  if (!sidecar_) return;
  sidecar_->labels = store::Catalog::tidy_labels(sidecar_->labels);
  Labels all = label_option_;
  std::ranges::copy(sidecar_->labels, std::back_inserter(all));
  store::Catalog::tidy_labels(all);
  store::Catalog::check_about(sidecar_->about);
  window_ = sidecar_->window.in(zone);
  if (window_.opens && window_.closes && *window_.closes <= *window_.opens) {
    throw Error("its licence window closes before it opens");
  }
  // The checksums take the poster's own file, since another FFmpeg may encode it to other bytes.
  Metadata as_written = *sidecar_;
  if (!sidecar_->poster.empty()) {
    poster_ = make_poster(sidecar_->poster);
    const media::File file(sidecar_->poster, media::File::Mode::kRead);
    const Bytes bytes = file.read(0, file.size());
    as_written.about.poster = XXH3_64bits(bytes.data(), bytes.size());
  }
  sidecar_->about.poster = store::Catalog::checksum_of_poster(poster_);
  old_checksum_ = checksum_of(*sidecar_);
  const About& about = as_written.about;
  const WrittenWindow& window = as_written.window;
  checksums_ = {.sidecar = checksum_of(as_written),
                .about = about == About{} ? 0 : checksum_of(Metadata{.about = about}),
                .window = window.empty() ? 0 : checksum_of(Metadata{.window = window}),
                .labels = sidecar_->labels,
                .clears_labels = sidecar_->clears_labels,
                .revision = sidecar_->revision,
                .qualifiers = {about.series, about.season, about.episode, sidecar_->year}};
  titled_checksum_ =
      checksum_of({sidecar_->name, std::to_string(sidecar_->year)}, checksums_.sidecar);
}

bool GuideEntry::contradicts(const store::Film& film) const {
  using store::Qualifiers;
  const auto differs = [&]<typename Value>(Value Qualifiers::* field) {
    const Value& ours = checksums_.qualifiers.*field;
    const Value& theirs = film.delivered.value.qualifiers.*field;
    return ours != Value{} && theirs != Value{} && ours != theirs;
  };
  return differs(&Qualifiers::series) || differs(&Qualifiers::season) ||
         differs(&Qualifiers::episode) || differs(&Qualifiers::year);
}

// Nothing but its date can tell a sidecar that an earlier release applied and did not note.
bool GuideEntry::predates(const store::Delivered& record) const {
  return sidecar_ && record.recorded_since > 0 &&
         sidecar_->written.time_since_epoch() < std::chrono::milliseconds(record.recorded_since);
}

bool GuideEntry::is_older_revision_for(const store::Film& film) const {
  return !checksums_.revision.empty() && checksums_.revision < film.delivered.value.revision;
}

bool GuideEntry::is_later_revision_for(const store::Film& film) const {
  const store::Revision& last = film.delivered.value.revision;
  return !last.empty() && checksums_.revision > last;
}

bool GuideEntry::is_outdated_for(const store::Film& film) const {
  return is_older_revision_for(film) ||
         (predates(film.delivered.value) && standing_with(film) == Standing::kSuperseded);
}

bool GuideEntry::is_sidecar_seen_by(const store::Film& film) const {
  if (!sidecar_) return false;
  if (film.seen.contains(titled_checksum_)) return true;
  const store::Delivered& last = film.delivered.value;
  if (last.record == Record::kWhole) return predates(last) && film.seen.contains(old_checksum_);
  // Earlier releases did not note a sidecar's title, and two films may well have the same terms.
  const bool is_alike = last.sidecar != 0 ? last.sidecar == old_checksum_
                                          : predates(last) || film.about.value == sidecar_->about;
  return is_alike && (predates(last) || sidecar_->name.empty() ||
                      !sidecar_->about.summary.empty() || !sidecar_->movie_md5.empty());
}

// 3.0.0 did not note a movie's checksum, so a package that has one may have changed in that alone.
bool GuideEntry::is_package_seen_by(const store::Film& film) const {
  if (!sidecar_ || sidecar_->package == 0) return false;
  const store::Delivered& last = film.delivered.value;
  return film.seen.contains(sidecar_->package) ||
         (last.record != Record::kWhole && last.sidecar == old_checksum_ &&
          sidecar_->movie_md5.empty());
}

bool GuideEntry::replaces_label_option_of(const store::Film& film) const {
  const std::uint64_t last = film.delivered.value.label_option.value_or(0);
  const std::uint64_t ours = checksum_of(label_option_);
  return !label_option_.empty() && last != 0 && last != ours && !film.seen.contains(ours);
}

bool GuideEntry::would_widen_window_of(const store::Film& film) const {
  store::Film after = film;
  deliver(after);
  return !is_within(after.window.value, film.window.value);
}

bool GuideEntry::would_add_label_to(const store::Film& film) const {
  store::Film after = film;
  deliver(after);
  return !without(after.labels(), film.labels()).empty();
}

std::vector<std::string> GuideEntry::deliver(store::Film& film) const {
  std::vector<std::string> notes;
  if (sidecar_) deliver_sidecar(film, notes);
  if (!label_option_.empty()) deliver_label_option(film, notes);
  return notes;
}

std::vector<std::string> GuideEntry::deliver_in_doubt(store::Film& film) const {
  const bool is_new = film.seen.insert(checksum_of({"in doubt"}, checksums_.window)).second;
  if (is_new && is_within(window_, film.window.value)) film.window.set(window_);
  std::vector<std::string> notes;
  if (!label_option_.empty()) deliver_label_option(film, notes);
  return notes;
}

GuideEntry::Standing GuideEntry::standing_with(const store::Film& film) const {
  const store::Delivered& last = film.delivered.value;
  if (is_older_revision_for(film)) return Standing::kOlderRevision;
  if (last.sidecar == (last.record == Record::kWhole ? checksums_.sidecar : old_checksum_)) {
    return Standing::kLast;
  }
  if (was_described(film, checksums_.sidecar)) return Standing::kDescribed;
  if (predates(last) && last.sidecar == 0) return Standing::kNeverNoted;
  const bool is_new =
      is_later_revision_for(film) || !(film.seen.contains(checksums_.sidecar) || predates(last));
  return is_new && (may_widen_window_of(film) || is_within(window_, film.window.value))
             ? Standing::kNew
             : Standing::kSuperseded;
}

// In a copied library, a sidecar that an earlier release superseded and did not note looks new.
// Only a later revision proves that it is.
bool GuideEntry::may_widen_window_of(const store::Film& film) const {
  const store::Delivered& last = film.delivered.value;
  if (last.record == Record::kIncomplete) return false;
  if (film.window.value == store::Film::kClosedUntilDescribed) return false;
  return !last.had_unnoted_sidecars || !changes_window_of(film) || is_later_revision_for(film);
}

// A window that the operator has applied, and has narrowed since, is no news.
bool GuideEntry::changes_window_of(const store::Film& film) const {
  const store::Delivered& last = film.delivered.value;
  if (last.record != Record::kWhole) return !hides_what_was_delivered(film.window, last);
  return checksums_.window != last.window &&
         (!was_described(film, checksums_.window) || is_within(window_, film.window.value));
}

bool GuideEntry::may_narrow_description_of(const store::Film& film) const {
  const LicenceWindow& window = film.window.value;
  return sidecar_ && standing_with(film) == Standing::kNew &&
         hides_what_was_delivered(film.window, film.delivered.value) &&
         (closes_sooner(window_, window) || (window.opens && window_.opens > window.opens) ||
          !without(film.sidecar_labels.value, sidecar_->labels).empty());
}

void GuideEntry::deliver_sidecar(store::Film& film, std::vector<std::string>& notes) const {
  const bool is_news = film.seen.insert(titled_checksum_).second && !film.editions.empty();
  if (is_news && !is_outdated_for(film)) {
    std::ranges::move(left_out_of(film), std::back_inserter(notes));
  }
  switch (standing_with(film)) {
    case Standing::kOlderRevision:
      notes.emplace_back("its package has had a later revision, so this one changes nothing");
      return;
    case Standing::kSuperseded:
      notes.push_back(fmt::format(
          "its sidecar {} been superseded, and changes nothing: `kvod titles describe` applies it",
          film.seen.contains(checksums_.sidecar) ? "has" : "may have"));
      return;
    case Standing::kLast:
      return note_sidecar(film);
    case Standing::kDescribed: {
      const std::vector<std::uint64_t>& all = film.described.value;
      film.described.set({std::next(std::ranges::find(all, checksums_.sidecar)), all.end()});
      return note_sidecar(film);
    }
    case Standing::kNeverNoted: {
      const Labels labels = film.labels();
      film.own_labels.set(without(labels, sidecar_->labels));
      film.sidecar_labels.set(without(labels, film.own_labels.value));
      break;
    }
    case Standing::kNew:
      apply_labels(film);  // first, as it reads the window's version
      apply_window_and_about(film);
      if (!film.described.value.empty()) film.described.set({});
  }
  note_sidecar(film);
  if (window_ != film.window.value) notes.push_back(note_that_it_keeps("window", "describe"));
  if (!without(sidecar_->labels, film.labels()).empty()) {
    notes.push_back(note_that_it_keeps("labels", "label"));
  }
}

// A part that the operator has not overruled is set even to what it is, so that a restore cannot
// put an earlier sidecar's in its place.
void GuideEntry::apply_window_and_about(store::Film& film) const {
  const store::Delivered& last = film.delivered.value;
  const bool is_whole = last.record == Record::kWhole;
  if (changes_window_of(film) || film.window.value == window_) film.window.set(window_);
  const About& about = film.about.value;
  if (!is_whole || checksums_.about != last.about || about == sidecar_->about || about == About{}) {
    film.about.set(sidecar_->about);
  }
}

void GuideEntry::apply_labels(store::Film& film) const {
  const store::Delivered& last = film.delivered.value;
  if (hides_what_was_delivered(film.window, last)) return;  // as `titles describe` sets labels too
  const Labels& ours = sidecar_->labels;
  const Labels& lapsed = film.lapsed_labels.value;
  // A label opens a film as a wider window does, and a sidecar that was never noted may be a copy.
  const bool may_be_a_copy = last.record == Record::kIncomplete &&
                             (film.about.value != About{} || film.window.value != LicenceWindow{});
  const bool is_in_doubt = may_be_a_copy || hides_what_was_delivered(film.own_labels, last);
  Labels had = ours;
  std::erase_if(had, [&](const std::string& label) {
    return !is_in_doubt && !std::ranges::binary_search(last.labels, label) &&
           !was_described(film, checksum_of(Labels{label}));
  });
  const Labels taken_away = without(without(had, film.labels()), lapsed);
  const bool clears = sidecar_->clears_labels && !last.clears_labels && !is_in_doubt;
  if (clears) film.own_labels.set({});
  if (clears || ours != last.labels || film.sidecar_labels.value == ours || !lapsed.empty()) {
    film.sidecar_labels.set(without(ours, taken_away));
    film.lapsed_labels.set({});
  }
}

void GuideEntry::note_sidecar(store::Film& film) const {
  const store::Delivered& last = film.delivered.value;
  store::Delivered next = checksums_;
  next.revision = std::max(next.revision, last.revision);
  next.label_option = last.label_option;
  next.recorded_since = last.recorded_since;
  next.had_unnoted_sidecars = last.had_unnoted_sidecars;
  film.seen.insert(next.sidecar);
  if (last.sidecar != 0) film.seen.insert(last.sidecar);
  if (next != last) film.delivered.set(next);
}

void GuideEntry::deliver_label_option(store::Film& film, std::vector<std::string>& notes) const {
  store::Delivered delivered = film.delivered.value;
  const std::uint64_t ours = checksum_of(label_option_);
  const std::optional<std::uint64_t> last = std::exchange(delivered.label_option, ours);
  if (last == ours) return;
  const bool is_new = film.seen.insert(ours).second;
  if (is_new) film.delivered.set(delivered);
  if (is_new && last) {
    film.seen.insert(*last);
    film.own_labels.set(label_option_);
  } else if (!without(label_option_, film.labels()).empty()) {
    notes.push_back(note_that_it_keeps("labels", "label"));
  }
}

// The sidecar may lie in the library too, where ingest will meet it, perhaps with a mended summary.
// Its own checksum goes last, so that ingest can then drop all that was described up to it.
void GuideEntry::note_description(store::Film& film) const {
  std::vector<std::uint64_t> all = film.described.value;
  const auto add = [&](std::uint64_t checksum) {
    std::erase(all, checksum);
    all.push_back(checksum);
    if (all.size() > store::Film::kMostDescribed) all.erase(all.begin());
  };
  add(checksums_.window);
  for (const std::string& label : sidecar_->labels) add(checksum_of(Labels{label}));
  if (film.seen.insert(checksums_.sidecar).second) add(checksums_.sidecar);
  film.described.set(std::move(all));
}

// As at ingest, an id that came from a name gives way to a real one, and stays an alias.
void GuideEntry::describe_id(store::Film& film, std::vector<std::string>& notes) const {
  const std::string id = canonical(sidecar_->id);
  store::Identity identity = film.identity.value;
  if (id.empty() || identity.origin == store::IdOrigin::kGiven) return;
  store::Catalog::check_id(id);
  if (identity.id != id) {
    if (film.has_id(id)) return;
    notes.push_back(fmt::format(R"(its id is now "{}", and "{}" stays an alias)", id, identity.id));
    identity.aliases.push_back(std::exchange(identity.id, id));
  }
  identity.origin = store::IdOrigin::kGiven;
  film.identity.set(identity);
}

std::vector<std::string> GuideEntry::left_out_of(const store::Film& film) const {
  std::vector<std::string> notes;
  const std::string id = canonical(sidecar_->id);
  const std::string name = canonical(sidecar_->name);
  if (!id.empty() && !film.has_id(id)) {
    notes.push_back(fmt::format(R"(it keeps its id "{}", so a token for "{}" does not open it)",
                                film.identity.value.id, id));
  }
  if (!name.empty() && name != canonical(film.name.value)) {
    notes.push_back(fmt::format(
        R"(it keeps its name, though its sidecar says "{}": see `kvod titles rename`)", name));
  }
  return notes;
}

std::vector<std::string> GuideEntry::describe(store::Film& film) const {
  // A field that is added to Metadata stops this from compiling, until it is applied or noted here.
  const auto& [id, name, about, year, window, labels, poster, clears_labels, written, package,
               revision, movie_md5, run_time, protection] = sidecar_.value();
  std::vector<std::string> notes;
  describe_id(film, notes);
  std::ranges::move(left_out_of(film), std::back_inserter(notes));
  if (year != 0 && year != film.delivered.value.qualifiers.year) {
    notes.push_back(fmt::format("the year {} is not kept: only ingest uses one", year));
  }
  if (!movie_md5.empty() || run_time) {
    notes.emplace_back("its master is not checked against the package: only ingest does that");
  }
  note_description(film);
  film.about.set(about);
  film.window.set(window_);
  Labels lapsed;
  if (!labels.empty() || clears_labels) {
    film.own_labels.set({});
  } else {
    std::ranges::set_union(film.lapsed_labels.value, film.sidecar_labels.value,
                           std::back_inserter(lapsed));
  }
  film.lapsed_labels.set(lapsed);
  film.sidecar_labels.set(labels);
  store::Delivered delivered = film.delivered.value;
  if (film.has_id(canonical(id))) delivered.revision = std::max(delivered.revision, revision);
  if (delivered != film.delivered.value) film.delivered.set(delivered);
  return notes;
}

// To add a label one repeats the others, which does not make them one's own.
void relabel(store::Film& film, const Labels& labels) {
  const Labels only_delivered = without(film.sidecar_labels.value, film.own_labels.value);
  film.own_labels.set(without(labels, only_delivered));
  film.sidecar_labels.set(without(labels, without(labels, film.sidecar_labels.value)));
  film.lapsed_labels.set({});
}

}  // namespace kvod::ingest
