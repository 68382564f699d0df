#include "service/store/format/versions.h"

#include <algorithm>
#include <tuple>

namespace kvod::store {
namespace {

using Part = Title::Part;

// Calls `visit` with each part, and references to its fields in either title.
void for_each_part(Title& title, const Title& other, const auto& visit) {
  const auto pair = [&](Part part, const auto& fields) {
    visit(part, fields(title), fields(other));
  };
  pair(Part::kName, [](auto& one) { return std::tie(one.name); });
  pair(Part::kOtherNames, [](auto& one) { return std::tie(one.provenance.other_names); });
  pair(Part::kRetired, [](auto& one) { return std::tie(one.retired); });
  pair(Part::kWithdrawn, [](auto& one) { return std::tie(one.withdrawn); });
  pair(Part::kCopies, [](auto& one) { return std::tie(one.copies); });
  pair(Part::kLabels, [](auto& one) {
    return std::tie(one.labels, one.provenance.labels, one.provenance.sidecar_labels,
                    one.provenance.knows_labels);
  });
  pair(Part::kAbout, [](auto& one) { return std::tie(one.about); });
  pair(Part::kWindow, [](auto& one) { return std::tie(one.window); });
  pair(Part::kSidecar,
       [](auto& one) { return std::tie(one.provenance.sidecar, one.provenance.knows_sidecar); });
}

std::chrono::sys_time<std::chrono::milliseconds> today() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

void note_the_upgrade(const Title& before, Title& title) {
  if (before.version == 0 && before.provenance.ingest_revision == 0) {
    title.provenance.upgraded = today();
  }
}

}  // namespace

void restate(Title& title, Part part) { ++title.version_of(part); }

// A store that was restored from an older state counts again from there. Following the date lets
// the later of two such changes win.
void raise_version(const Title& before, Title& title) {
  note_the_upgrade(before, title);
  title.version =
      std::max<std::uint64_t>({before.version + 1, std::ranges::max(title.part_versions),
                               std::uint64_t(today().time_since_epoch().count())});
  for_each_part(title, before, [&](Part part, const auto& now, const auto& then) {
    if (now != then || title.version_of(part) != before.version_of(part)) {
      title.version_of(part) = title.version;
    }
  });
}

void give_first_version(Title& title, bool is_superseded) {
  note_the_upgrade(title, title);
  title.version = 1;
  title.part_versions.fill(is_superseded ? 0 : 1);
}

void take_newer_parts(Title& title, const Title& other) {
  for_each_part(title, other, [&](Part part, auto ours, const auto& theirs) {
    if (other.version_of(part) <= title.version_of(part)) return;
    ours = theirs;
    title.version_of(part) = other.version_of(part);
    title.version = std::max(title.version, other.version_of(part));
  });
}

void succeed(Title& title, const Title& edition) {
  for (const Part own : {Part::kName, Part::kOtherNames, Part::kRetired, Part::kWithdrawn}) {
    title.version_of(own) = std::max(title.version_of(own), edition.version_of(own));
  }
  const Provenance noted = title.provenance;
  take_newer_parts(title, edition);
  // Or the next ingest would take its own master's old sidecar and labels for new ones.
  if (noted.path != edition.provenance.path) {
    const auto delivered = [](auto& one) {
      return std::tie(one.sidecar, one.knows_sidecar, one.labels, one.knows_labels);
    };
    delivered(title.provenance) = delivered(noted);
  }
  title.version_of(Part::kRetired) += 1;
}

Title newest_of(const Title& first, const Title& second) {
  const bool first_is_later = first.version > second.version;
  Title newest = first_is_later ? first : second;
  newest.retired |= first.retired && first.version == 0 && second.version == 0;
  take_newer_parts(newest, first_is_later ? second : first);
  return newest;
}

bool lacks_a_change_of(const Title& title, const Title& copy) {
  return title.version < copy.version ||
         !std::ranges::equal(title.part_versions, copy.part_versions, std::greater_equal());
}

}  // namespace kvod::store
