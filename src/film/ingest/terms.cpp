#include "film/ingest/terms.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/core/error.h"

namespace kvod::ingest {
namespace {

using store::Demand;

Demand demand_of(const GuideEntry& guide) {
  const std::string field = guide.sidecar() ? guide.sidecar()->protection : "";
  if (field.empty()) return Demand::kNone;
  return field == "Encryption" ? Demand::kEncryption : Demand::kOutputProtection;
}

// 0 if there is no --protect.
std::uint64_t checksum_of_option(const ProtectionOrder& order) {
  constexpr std::uint64_t kAnyKeys = 1;
  if (order.kind == ProtectionOrder::Kind::kWithAnyKeys) return kAnyKeys;
  if (order.kind != ProtectionOrder::Kind::kWithTheseKeys) return 0;
  std::uint64_t checksum = raw(order.protection.scheme);
  const auto add = [&](const auto& bytes) {
    checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
  };
  for (const ContentKey& key : order.protection.keys) {
    add(key.id);
    add(key.constant_iv);
    for (const DrmSystem& system : key.systems) {
      add(system.id);
      add(system.pssh + system.dash_xml + system.hls_key);
    }
  }
  return checksum;
}

// A CPIX file may offer a film's keys to other systems. But one that the film has had before undoes
// nothing, and only `kvod titles protect` begins to show the keys to viewers.
void offer_keys(const Protection& asked, bool is_repeat, store::Film& film,
                std::vector<std::string>& notes) {
  const Protection present = film.protection.value.value();
  if (present == asked) return;
  const auto itself = [](const ContentKey& key) { return std::pair(key.id, key.secret); };
  if (!std::ranges::equal(present.keys, asked.keys, {}, itself, itself)) {
    throw Error(R"("{}" has other keys: `kvod titles protect` changes them)", film.name.value);
  }
  if (is_repeat || asked.licensor > present.licensor) {
    notes.emplace_back("its keys stay offered as they are: see `kvod titles protect`");
    return;
  }
  film.protection.set(asked);
  notes.emplace_back("its keys are the same, and are now offered as the CPIX file says");
}

// 4.0.0 stored no answer, but noted a package only once it had one. The exception was a package of
// an earlier release with no checksum, which it let pass unasked.
bool was_answered_in_fourth_release(const Metadata& package, const store::Film& film) {
  const bool may_have_passed = film.delivered.value.recorded_since > 0 &&
                               package.movie_md5.empty() && film.protection.version == 0;
  return !film.answered.value.demand && film.seen.contains(package.package) && !may_have_passed;
}

// A sidecar only ever adds protection, so nothing here takes it away or changes a film's keys.
void answer_calls_for_protection(const GuideEntry& guide, const ProtectionOrder& order,
                                 Occasion occasion, store::Film& film,
                                 std::vector<std::string>& notes) {
  using enum ProtectionOrder::Kind;
  store::Answered answered = film.answered.value;
  const Demand demand = demand_of(guide);
  const bool is_outdated = occasion == Occasion::kKnownMaster && guide.is_outdated_for(film);
  bool package_calls = false;
  if (demand > answered.demand.value_or(Demand::kNone) &&
      (!is_outdated || was_answered_in_fourth_release(*guide.sidecar(), film))) {
    package_calls = !was_answered_in_fourth_release(*guide.sidecar(), film);
    answered.demand = demand;
  } else if (!answered.demand && !is_outdated && occasion != Occasion::kDescription &&
             guide.sidecar()) {
    answered.demand = Demand::kNone;
  }
  if (package_calls) require_no_output_protection(guide, order);
  const std::uint64_t option = checksum_of_option(order);
  const bool is_repeat = option != 0 && !film.seen.insert(option).second;
  const bool option_calls = option != 0 && (occasion != Occasion::kKnownMaster ||
                                            !(is_repeat || answered.had_unnoted_option));
  if (option != 0) answered.had_unnoted_option = false;
  if (answered != film.answered.value) film.answered.set(answered);

  if (const std::optional<Protection>& present = film.protection.value) {
    if (order.kind == kWithTheseKeys) offer_keys(order.protection, is_repeat, film, notes);
    if (order.kind == kClear) notes.emplace_back("it stays protected: see `kvod titles unprotect`");
    if (order.kind == kWithAnyKeys && present->scheme != order.protection.scheme) {
      notes.emplace_back("it keeps its scheme: see `kvod titles protect`");
    }
  } else if (option_calls) {
    film.protection.set(order.protection);
  } else if (package_calls && order.kind != kClear) {
    film.protection.set(order.protection);
    notes.emplace_back("it is now protected, as its package asks: see `kvod titles protect`");
  } else if (option != 0) {
    notes.emplace_back("it was unprotected by hand, and stays clear: see `kvod titles protect`");
  } else if (demand != Demand::kNone) {
    notes.push_back(fmt::format(
        "it stays clear, {} asks for {}: see `kvod titles protect`",
        is_outdated ? "since only an outdated package" : "as was decided, though its package",
        guide.sidecar()->protection));
  }
}

}  // namespace

void require_no_output_protection(const GuideEntry& guide, const ProtectionOrder& order) {
  if (order.kind != ProtectionOrder::Kind::kIfItsPackageAsks) return;
  if (demand_of(guide) != Demand::kOutputProtection) return;
  throw Error(
      "its package asks for {}, which kvod cannot give: --protect publishes it encrypted, and "
      "--clear unprotected",
      guide.sidecar()->protection);
}

std::vector<std::string> apply_terms(const GuideEntry& guide, const ProtectionOrder& order,
                                     Occasion occasion, store::Film& film) {
  const LicenceWindow window = film.window.value;
  const std::vector<std::string> labels = film.labels();
  std::vector<std::string> notes;
  answer_calls_for_protection(guide, order, occasion, film, notes);
  std::ranges::move(occasion == Occasion::kDescription ? guide.describe(film) : guide.deliver(film),
                    std::back_inserter(notes));
  if (film.editions.empty()) return notes;  // a new film had no terms to compare

  if (!is_within(film.window.value, window)) notes.emplace_back("its licence window is now wider");
  std::vector<std::string> added;
  std::ranges::set_difference(film.labels(), labels, std::back_inserter(added));
  if (!added.empty()) notes.push_back(fmt::format("it has new labels: {}", fmt::join(added, ", ")));
  return notes;
}

void apply_restrictions(const GuideEntry& guide, const ProtectionOrder& order, store::Film& film,
                        std::vector<std::string>& notes) {
  answer_calls_for_protection(guide, order, Occasion::kKnownMaster, film, notes);
  std::ranges::move(guide.deliver_in_doubt(film), std::back_inserter(notes));
}

// The operator's word also answers a package that an earlier release took without noting its call.
void set_protection(store::Film& film, const std::optional<Protection>& protection) {
  film.protection.set(protection);
  const bool is_call_known = film.answered.value.demand || film.delivered.value.sidecar == 0;
  if (film.delivered.value.record == store::Delivered::Record::kWhole && is_call_known) return;
  film.answered.set({Demand::kOutputProtection, film.answered.value.had_unnoted_option});
}

}  // namespace kvod::ingest
