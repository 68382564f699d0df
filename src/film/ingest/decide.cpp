#include "film/ingest/decide.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

using store::Film;
using store::IdOrigin;
using NamedBy = Submission::NamedBy;
using Films = std::vector<const Film*>;

Films those(std::span<const Film> films, const auto& condition) {
  Films chosen;
  for (const Film& film : films) {
    if (condition(film)) chosen.push_back(&film);
  }
  std::ranges::stable_partition(chosen, &Film::is_on_view);
  return chosen;
}

bool is_provisional(const Film& film) { return film.identity.value.origin != IdOrigin::kGiven; }

bool is_on_view_as(const Film& film, const std::string& name) {
  return film.is_on_view() && canonical(film.name.value) == name;
}

bool answers_to(const Film& film, const std::string& name) {
  return film.has_id(name) || film.delivered_as.contains(name) ||
         canonical(film.name.value) == name;
}

// Another series' "Pilot", or a remake, is plainly another film.
bool is_namesake(const Film& film, const Submission& submission) {
  return std::ranges::any_of(submission.names, std::bind_front(answers_to, std::cref(film))) &&
         !submission.guide.contradicts(film);
}

bool has_checksum(const Submission& submission) {
  return submission.guide.sidecar() && !submission.guide.sidecar()->movie_md5.empty();
}

// A file's name only stands in until the film is given one.
bool has_stand_in_name(const Film& film) {
  return film.identity.value.origin == IdOrigin::kFileName &&
         film.name.value == film.identity.value.id;
}

bool had_sidecar(const Film& film) {
  const store::Delivered& last = film.delivered.value;
  return last.sidecar != 0 || last.record != store::Delivered::Record::kWhole;
}

// A sidecar may come before its movie, and so lie beside the movie of the last. Nothing tells that
// from a corrected title or year, so only its first sidecar may call a named film something else.
bool describes_another(const Film& film, const Submission& submission) {
  const GuideEntry& guide = submission.guide;
  if (!guide.sidecar() || guide.is_sidecar_seen_by(film)) return false;
  return guide.contradicts(film) ||
         (had_sidecar(film) && !has_stand_in_name(film) && !is_namesake(film, submission));
}

// Whether the film has terms that no sidecar would give a second title of its master.
bool has_terms_of_its_own(const Film& film) {
  return film.protection.value || film.own_labels.version > 0 ||
         film.window.version > film.delivered.version || !film.described.value.empty();
}

// A file was not renamed if the command has it under its old name too, with a sidecar alike. But a
// mere copy must not become a way around the film's restrictions.
bool is_delivered_beside(const Film& twin, const Submission& submission) {
  const GuideEntry& guide = submission.guide;
  const bool is_mere_copy = submission.origin == IdOrigin::kFileName &&
                            (!guide.sidecar() || guide.is_sidecar_seen_by(twin));
  if (is_mere_copy && has_terms_of_its_own(twin)) return false;
  const bool has_terms = twin.delivered.value.sidecar != 0 || twin.window.value != LicenceWindow{};
  return twin.is_on_view() && has_terms == guide.sidecar().has_value() &&
         submission.another_is_called(twin.identity.value.id) && !is_namesake(twin, submission);
}

// Releases up to 3.0.0 read no ids, so each master of a film may have come under another.
bool had_master_before_ids(const Film& film, const Submission& submission) {
  return film.delivered.value.recorded_since > 0 &&
         film.masters.contains(store::lower_half(submission.master));
}

// Whether such a release took this package for the film, whatever id the film has got since.
bool had_package_before_ids(const Film& film, const Submission& submission) {
  if (!had_master_before_ids(film, submission) || submission.named_by == NamedBy::kIdOption) {
    return false;
  }
  const bool is_replaced = !film.latest().is_from(submission.master);
  const bool is_old = submission.guide.predates(film.delivered.value);
  return is_namesake(film, submission)
             ? is_replaced || is_old || submission.guide.is_sidecar_seen_by(film)
             : is_replaced && (is_old || submission.guide.is_sidecar_seen_by(film));
}

[[noreturn]] void ask_which(const Film& film, std::string_view doubt) {
  throw Error(R"("{}" {}: give --id "{}" if this is that film, or a new --id or --name if not)",
              film.name.value, doubt, film.identity.value.id);
}

// What a delivery has in common with a film that was made from its master, weakest first.
enum class Match : std::uint8_t { kAnotherFilm, kContents, kSidecar, kName, kId };

Match match(const Film& twin, const Submission& submission) {
  const GuideEntry& guide = submission.guide;
  if (submission.origin == IdOrigin::kGiven) {
    if (twin.delivered_as.contains(submission.id)) return Match::kId;
    if (!is_provisional(twin) && !had_package_before_ids(twin, submission)) {
      return Match::kAnotherFilm;
    }
    // A package with its movie's checksum cannot have come early.
    const bool is_proven = has_checksum(submission) && submission.named_by == NamedBy::kDelivery;
    if (describes_another(twin, submission) && !is_proven) return Match::kAnotherFilm;
  } else {
    const bool is_named_by_hand = submission.named_by == NamedBy::kNameOption;
    if (describes_another(twin, submission) && !is_named_by_hand) return Match::kAnotherFilm;
    if (twin.has_id(submission.id)) return Match::kId;
    if (answers_to(twin, submission.id)) return Match::kName;
    const bool is_only_renamed = !guide.sidecar() || guide.is_sidecar_seen_by(twin);
    if (is_named_by_hand || !(is_provisional(twin) || is_only_renamed)) return Match::kAnotherFilm;
  }
  if (is_delivered_beside(twin, submission)) return Match::kAnotherFilm;
  if (is_namesake(twin, submission)) return Match::kName;
  return guide.is_sidecar_seen_by(twin) ? Match::kSidecar : Match::kContents;
}

// Only the contents tie this sidecar to the film, so it may be the next film's.
void require_no_wider_rights(const Film& twin, const Submission& submission) {
  const GuideEntry& guide = submission.guide;
  if (guide.would_widen_window_of(twin)) ask_which(twin, "has this master, and a narrower licence");
  const bool renames = guide.sidecar() && !guide.sidecar()->name.empty();
  if (renames && !has_checksum(submission) && guide.would_add_label_to(twin)) {
    ask_which(twin, "has this master, under another title and with other labels");
  }
}

const Film* find_by_contents(const Submission& submission, std::span<const Film> films) {
  for (const Match best : {Match::kId, Match::kName, Match::kSidecar, Match::kContents}) {
    const Films twins = those(films, [&](const Film& film) {
      return film.has_master(submission.master) && match(film, submission) == best;
    });
    if (twins.empty()) continue;
    if (best >= Match::kName) return twins[0];
    if (twins.size() > 1 && (submission.guide.sidecar() || submission.origin == IdOrigin::kGiven)) {
      ask_which(*twins[0], "is one of several with this master");
    }
    if (submission.named_by == NamedBy::kDelivery) require_no_wider_rights(*twins[0], submission);
    return twins[0];
  }
  return nullptr;
}

const Film* find_by_given_id(const Submission& submission, std::span<const Film> films) {
  for (const Film& film : films) {
    if (film.has_id(submission.id)) return &film;
  }
  if (const Film* twin = find_by_contents(submission, films)) return twin;
  if (submission.named_by == NamedBy::kIdOption) return nullptr;
  // This may be a correction of a film that has not been told its id yet, or one of its packages
  // that an earlier release did not note.
  const Films namesakes = those(films, [&](const Film& film) {
    const bool may_have_had_it =
        film.delivered.value.had_unnoted_sidecars && submission.named_by == NamedBy::kDelivery;
    return (is_provisional(film) || may_have_had_it) && is_namesake(film, submission);
  });
  if (namesakes.empty()) return nullptr;
  if (submission.named_by == NamedBy::kDelivery) {
    ask_which(*namesakes[0], "has this name and another master, and no id was given for it");
  }
  return submission.replace && is_on_view_as(*namesakes[0], submission.names[0]) ? namesakes[0]
                                                                                 : nullptr;
}

const Film* find_by_name(const Submission& submission, std::span<const Film> films) {
  const std::string& name = submission.id;
  const Film* twin = find_by_contents(submission, films);
  if (twin != nullptr && match(*twin, submission) >= Match::kName) return twin;

  if (submission.named_by == NamedBy::kNameOption) {
    Films named = those(films, [&](const Film& film) { return is_on_view_as(film, name); });
    if (named.empty() && submission.replace) {
      named = those(films,
                    [&](const Film& film) { return film.has_id(name) || film.name.value == name; });
    }
    return named.empty() ? nullptr : named[0];
  }
  const Films namesakes =
      those(films, [&](const Film& film) { return is_namesake(film, submission); });
  if (namesakes.empty()) return twin;
  // A rename gives a film no claim on a master that has another film's id.
  const auto has_the_id = [&](const Film* film) {
    return std::ranges::count(submission.names, film->identity.value.id) > 0;
  };
  const auto owner = std::ranges::find_if(namesakes, has_the_id);
  for (const Film* other : namesakes) {
    if (owner == namesakes.end() || (other != *owner && other->delivered_as.contains(name))) {
      ask_which(*other, "has had this name, with another master");
    }
  }
  return *owner;
}

const Film* identify(const Submission& submission, std::span<const Film> films) {
  if (submission.film) {
    const auto settled = std::ranges::find(films, *submission.film, &Film::key);
    if (settled == films.end()) throw Error("its film was purged meanwhile");
    return &*settled;
  }
  return (submission.origin == IdOrigin::kGiven ? find_by_given_id : find_by_name)(submission,
                                                                                   films);
}

// Whether the master of `twin` is meant for `film` too or, if that is null, for a new film.
bool may_share_master(const Film& twin, const Submission& submission, const Film* film) {
  if (submission.named_by == NamedBy::kIdOption) return true;
  if (!is_provisional(twin)) {
    const bool may_be_its_own =
        had_master_before_ids(twin, submission) && film == nullptr && is_namesake(twin, submission);
    return has_checksum(submission) && !may_be_its_own;
  }
  if (submission.named_by == NamedBy::kNameOption) return true;
  if (film != nullptr) {
    return has_checksum(submission) ||
           (submission.origin == IdOrigin::kGiven && !describes_another(twin, submission));
  }
  return is_delivered_beside(twin, submission) &&
         (has_checksum(submission) || !describes_another(twin, submission));
}

std::optional<std::string> free_name(const Submission& submission, std::span<const Film> films) {
  for (const std::string& name : submission.names) {
    const auto has_it = [&](const Film& film) { return is_on_view_as(film, name); };
    if (!submission.another_is_called(name) && std::ranges::none_of(films, has_it)) return name;
  }
  return std::nullopt;
}

Film new_film(const Submission& submission, std::span<const Film> films) {
  if (submission.must_await_sidecar && !submission.guide.sidecar() &&
      submission.named_by == NamedBy::kDelivery) {
    throw Error(
        "it has no sidecar, though other films have licence windows: wait for its sidecar, or "
        "give --no-sidecar if none will come");
  }
  for (const Film& other : films) {
    if (submission.named_by == NamedBy::kDelivery &&
        other.delivered_as.contains(submission.id_in_doubt())) {
      ask_which(other, "may have had this sidecar, with another master");
    }
  }
  const std::optional<std::string> name = free_name(submission, films);
  if (!name) {
    throw Error("another film is called \"{}\": give this one a --name", submission.names[0]);
  }
  std::string id = submission.origin == IdOrigin::kGiven ? submission.id : *name;
  if (std::ranges::any_of(films, [&](const Film& film) { return film.has_id(id); })) {
    id = store::distinct_id(id, submission.asset);
  }
  Film film{.key = submission.asset};
  film.identity.set({id, submission.origin});
  film.name.set(*name);
  return film;
}

// The package of a master that was replaced before ids were read says nothing of the film today.
bool is_former_package(const Submission& submission, const Action& action) {
  const Film& film = action.film;
  return action.kind == Action::Kind::kIgnore && submission.origin == IdOrigin::kGiven &&
         submission.id != film.identity.value.id && had_master_before_ids(film, submission) &&
         !film.latest().is_from(submission.master);
}

bool is_anothers_id(const std::string& id, std::span<const Film> films, const Film& film) {
  return std::ranges::any_of(
      films, [&](const Film& other) { return other.key != film.key && other.has_id(id); });
}

void add_alias(const Submission& submission, std::span<const Film> films, Film& film) {
  if (submission.origin != IdOrigin::kGiven || film.has_id(submission.id) ||
      !had_package_before_ids(film, submission) || is_anothers_id(submission.id, films, film)) {
    return;
  }
  store::Identity identity = film.identity.value;
  identity.aliases.push_back(submission.id);
  film.identity.set(identity);
}

void take_over(const Submission& submission, std::span<const Film> films, Film& film) {
  store::Identity identity = film.identity.value;
  if (!is_provisional(film) || submission.origin == IdOrigin::kFileName) return;
  const bool is_pointed_at =
      submission.named_by == NamedBy::kIdOption && film.has_id(submission.id);
  const bool has_new_id =
      submission.origin == IdOrigin::kGiven
          ? !is_pointed_at && identity.id != submission.id
          : submission.named_by == NamedBy::kDelivery && !answers_to(film, submission.id);
  const bool takes_id = has_new_id && !is_anothers_id(submission.id, films, film);
  const std::optional<Metadata>& sidecar = submission.guide.sidecar();
  if ((takes_id || is_pointed_at) && has_stand_in_name(film) && sidecar && !sidecar->name.empty() &&
      !is_on_view_as(film, submission.names[0])) {
    film.name.set(free_name(submission, films).value_or(film.name.value));
  }
  if (takes_id) {
    std::erase(identity.aliases, submission.id);
    identity.aliases.push_back(std::exchange(identity.id, submission.id));
  } else if (identity.id != submission.id || is_pointed_at) {
    return;
  }
  identity.origin = std::max(identity.origin, submission.origin);
  if (identity != film.identity.value) film.identity.set(identity);
}

// The sidecar that took the film over may have come ahead of its own movie, which would then get
// the name or labels that the operator gave to another.
bool may_have_come_early(const Film& film, const Submission& submission) {
  const auto is_called_so = [&](const std::string& name) {
    return std::ranges::count(submission.names, canonical(name)) > 0;
  };
  const std::vector<std::string>& old_ids = film.identity.value.aliases;
  // The upgrade gave an old title its name as an id, whatever sidecar its master had come with.
  const bool was_taken_for_another = film.delivered.value.recorded_since == 0 && !old_ids.empty() &&
                                     std::ranges::none_of(old_ids, is_called_so) &&
                                     film.identity.version > film.current.version;
  return was_taken_for_another && submission.guide.is_sidecar_seen_by(film) &&
         !submission.guide.sidecar()->name.empty() &&
         (!is_called_so(film.name.value) || !film.own_labels.value.empty());
}

// Only their folder ties this sidecar to a film that no sidecar has named. It may be the film's
// own, which came late, or the next film's, which came early.
bool may_be_the_next_films(const Film& film, const Submission& submission) {
  const std::optional<Metadata>& sidecar = submission.guide.sidecar();
  const bool is_untitled = has_stand_in_name(film) || (is_provisional(film) && !had_sidecar(film));
  if (submission.named_by != NamedBy::kDelivery || !is_untitled || !sidecar ||
      has_checksum(submission) || answers_to(film, submission.id)) {
    return false;
  }
  // With neither a title nor an id, it is for whichever film has its file's name.
  return sidecar->name.empty() ? !sidecar->id.empty() : !is_namesake(film, submission);
}

// Once --id has said that a doubted sidecar is this film's, it takes the film over as any other
// does.
Submission as_confirmed_for(const Film& film, const Submission& submission) {
  const std::optional<Metadata>& sidecar = submission.guide.sidecar();
  if (!sidecar || submission.named_by != NamedBy::kIdOption || !film.has_id(submission.id)) {
    return submission;
  }
  Submission own = submission;
  own.id = submission.own_id;
  own.origin = sidecar->id.empty() ? IdOrigin::kName : IdOrigin::kGiven;
  own.named_by = NamedBy::kDelivery;
  return film.delivered_as.contains(own.id_in_doubt()) ? own : submission;
}

Action judge_master(const Submission& submission, const Film& film) {
  const auto ignore = [&](std::string why) {
    return Action{Action::Kind::kIgnore, film, {std::move(why)}};
  };
  const auto was_rolled_back = [&](const auto& each) {
    return each.second.is_from(submission.master) && each.second.rolled_back;
  };
  const bool is_current = film.latest().is_from(submission.master);
  const bool is_known = film.has_master(submission.master);
  if (!is_current && submission.guide.is_older_revision_for(film)) {
    return {Action::Kind::kIgnore, film};
  }
  if (!is_known && submission.named_by != NamedBy::kIdOption &&
      (submission.guide.is_package_seen_by(film) || may_have_come_early(film, submission))) {
    throw Error(
        R"(its sidecar has not changed since it came with another movie, for "{}": wait for a new )"
        R"(one, give a new --id or, if this is a correction, give --id "{}" --replace)",
        film.name.value, film.identity.value.id);
  }
  if (!is_known && !submission.replace) {
    throw Error(
        R"(another film is called "{}", with the id "{}": --replace it, or give this one a new {})",
        film.name.value, film.identity.value.id,
        submission.origin == IdOrigin::kGiven ? "--id" : "--name");
  }
  if (!film.is_on_view()) {
    return ignore(
        "it is retired, and stays so: `kvod titles unretire` it, or purge it and ingest again");
  }
  if (is_current) return {Action::Kind::kKeep, film};
  // A repeat of the command that made the edition cannot pass for this, since an edition that was
  // made with --places has the film's basis.
  const auto has_its_places = [&](const auto& each) {
    return each.second.is_from(submission.master) && each.second.place_basis == film.place_basis();
  };
  const bool is_called_back = submission.relates_places && submission.replace &&
                              submission.named_by != NamedBy::kDelivery &&
                              std::ranges::none_of(film.editions, has_its_places);
  if (std::ranges::any_of(film.editions, was_rolled_back) && !is_called_back) {
    return ignore("this master was rolled back, and stays so: `kvod titles unretire` its edition");
  }
  if (is_known && (!submission.replace || submission.named_by == NamedBy::kDelivery)) {
    return ignore(
        fmt::format(R"(this master was replaced, and stays so without --id "{}" --replace)",
                    film.identity.value.id));
  }
  return {Action::Kind::kReplace, film};
}

}  // namespace

Submission Submission::of(const std::string& stem, const std::optional<Metadata>& sidecar,
                          const std::string& name, const std::string& id) {
  const Metadata said = sidecar.value_or(Metadata{});
  Submission submission;
  const auto take = [&](const std::string& text, IdOrigin origin, NamedBy by) {
    if (text.empty()) return;
    std::tie(submission.id, submission.origin, submission.named_by) =
        std::tuple(canonical(text), origin, by);
  };
  take(stem, IdOrigin::kFileName, NamedBy::kDelivery);
  take(said.name, IdOrigin::kName, NamedBy::kDelivery);
  const std::string title = name.empty() ? submission.id : canonical(name);
  submission.own_id = said.id.empty() ? submission.id : canonical(said.id);
  take(name, IdOrigin::kName, NamedBy::kNameOption);
  take(said.id, IdOrigin::kGiven, submission.named_by);
  take(id, IdOrigin::kGiven, NamedBy::kIdOption);

  const auto offer = [&](bool is_known, const std::string& longer) {
    const std::string text = canonical(longer);
    if (is_known && name.empty() && text.size() <= store::Catalog::kMaxNameBytes) {
      submission.names.push_back(text);
    }
  };
  const auto& [series, season, episode, rating, summary, poster] = said.about;
  const std::string in_series = series.empty() ? title : fmt::format("{}: {}", series, title);
  submission.names = {title};
  offer(!series.empty(), in_series);
  offer(episode != 0, fmt::format("{} (S{}E{})", in_series, season, episode));
  offer(said.year != 0, fmt::format("{} ({})", in_series, said.year));
  return submission;
}

const std::string& Submission::unshared_name() const {
  for (const std::string& name : names) {
    if (!another_is_called(name)) return name;
  }
  throw Error("another file would be called \"{}\" too: ingest each alone, with a --name",
              names[0]);
}

Action decide(const Submission& submission, std::span<const Film> films) {
  const Film* film = identify(submission, films);
  if (film == nullptr || !film->has_master(submission.master)) {
    for (const Film& twin : films) {
      if (!twin.has_master(submission.master) || may_share_master(twin, submission, film)) continue;
      throw Error(
          R"(it is the master of "{}", which seems to be another film: wait for its own movie, )"
          R"(give --id "{}" if it is that film, or give its own --id if they share a master)",
          twin.name.value, twin.identity.value.id);
    }
  } else if (submission.origin != IdOrigin::kGiven && !submission.film &&
             submission.named_by == NamedBy::kDelivery &&
             std::ranges::count(submission.names, film->identity.value.id) == 0 &&
             submission.guide.replaces_label_option_of(*film)) {
    ask_which(*film, "has this master, with another --label");
  }

  Action action = film != nullptr ? judge_master(submission, *film)
                                  : Action{Action::Kind::kAdd, new_film(submission, films)};
  Film& next = action.film;
  if (is_former_package(submission, action)) {
    add_alias(submission, films, next);
    return action;
  }
  if (film != nullptr && may_be_the_next_films(*film, submission)) {
    apply_restrictions(submission.guide, submission.protect, next, action.notes);
    next.delivered_as.insert(submission.id_in_doubt());
    action.notes.push_back(fmt::format(
        R"(its sidecar, for "{}", may be the next film's, so only its window and protection count: )"
        R"(give --id "{}" once if it is this film's)",
        submission.guide.sidecar()->name.empty() ? submission.id : submission.names[0],
        next.identity.value.id));
    return action;
  }
  // To apply it might undo the operator, and to pass over it might leave an ended licence open.
  if (submission.named_by != NamedBy::kIdOption &&
      submission.guide.may_narrow_description_of(next)) {
    throw Error(
        R"("{}" was described by hand, and its sidecar has changed in ways that are not known: apply )"
        R"(it with `kvod titles describe`, or give --id "{}" once to keep your window and labels)",
        next.name.value, next.identity.value.id);
  }
  if (film != nullptr) {
    take_over(as_confirmed_for(next, submission), films, next);
    add_alias(submission, films, next);
  }
  const bool has_new_master =
      action.kind == Action::Kind::kAdd || action.kind == Action::Kind::kReplace;
  const Occasion occasion = has_new_master ? Occasion::kNewMaster : Occasion::kKnownMaster;
  std::ranges::move(apply_terms(submission.guide, submission.protect, occasion, next),
                    std::back_inserter(action.notes));
  next.delivered_as.insert({submission.id, submission.own_id});
  const std::optional<Metadata>& sidecar = submission.guide.sidecar();
  if (sidecar && sidecar->package != 0 &&
      (action.kind != Action::Kind::kIgnore || next.has_master(submission.master))) {
    next.seen.insert(sidecar->package);
  }
  return action;
}

}  // namespace kvod::ingest
