#pragma once

#include <functional>
#include <span>

#include "film/ingest/terms.h"

// What a delivery does to the catalog: see journal/a-films-identity-is-given.md.
namespace kvod::ingest {

// All that decides what a delivery does. Its file's path, size and date are no part of that.
struct Submission {
  enum class NamedBy : std::uint8_t { kDelivery, kNameOption, kIdOption };

  // Gives it its names and ids. `stem` is its file's. `name` and `id` are the options', or empty.
  static Submission of(const std::string& stem, const std::optional<Metadata>& sidecar,
                       const std::string& name = {}, const std::string& id = {});
  // The first of its names that no other delivery has. Throws Error if there is none.
  const std::string& unshared_name() const;
  // Tells it from the command's other deliveries.
  const std::string& claim() const {
    return origin == store::IdOrigin::kGiven ? id : unshared_name();
  }
  // What a film is delivered as while this sidecar may or may not be its own. No id has a tab.
  std::string id_in_doubt() const { return "perhaps\t" + id; }

  std::string id;
  store::IdOrigin origin = store::IdOrigin::kFileName;
  NamedBy named_by = NamedBy::kDelivery;
  std::string own_id;              // that it has with no option
  std::vector<std::string> names;  // its name, and then that with its series or year
  GuideEntry guide;
  store::MasterHash master = 0;
  TitleId asset{};  // for a new edition
  bool replace = false;
  bool relates_places = false;  // --places
  ProtectionOrder protect;
  std::optional<FilmKey> film;  // once that is settled, as a rename may come during the encoding

  // Of the command's other deliveries.
  std::function<bool(const std::string&)> another_is_called = [](const std::string&) {
    return false;
  };
  bool must_await_sidecar = false;  // other films have licence windows, so this may get one too
};

struct Action {
  enum class Kind : std::uint8_t {
    kAdd,      // the master becomes a new film
    kReplace,  // it becomes the film's next edition
    kKeep,     // it is the master of the film's current edition
    kIgnore,   // it is no longer wanted, or its film is retired
  };

  Kind kind = Kind::kKeep;
  store::Film film;  // as the delivery leaves it, but for a new edition
  std::vector<std::string> notes;
};

// `films` must hold all that answer to one of the submission's names or ids, or have its master.
// Throws Error for a refusal.
Action decide(const Submission& submission, std::span<const store::Film> films);

}  // namespace kvod::ingest
