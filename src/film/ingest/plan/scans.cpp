#include "film/ingest/plan/scans.h"

#include <algorithm>

namespace kvod::ingest {
namespace {

constexpr std::size_t kFewestFrames = 10;

enum class Proof : std::uint8_t { kNone, kDoubtful, kPlain };

// Telecine combs two frames in five. A few clips of old television in a film are no reason to
// change all of it, nor to refuse it.
Proof proof_of(Scan order, const Stream::Pictures& pictures) {
  const ScanEvidence& seen = pictures.scan_evidence;
  const std::size_t combed = seen.of(order);
  const std::size_t contrary = seen.of(Scan::kTopFirst) + seen.of(Scan::kBottomFirst) - combed;
  const std::size_t moving = combed + contrary + seen.of(Scan::kProgressive);
  if (combed < std::max(kFewestFrames, pictures.scans.size() / 10) || combed < 10 * contrary ||
      6 * combed < moving) {
    return Proof::kNone;
  }
  return 3 * combed < moving ? Proof::kDoubtful : Proof::kPlain;
}

}  // namespace

void settle_scans(Stream& stream, std::optional<Scan> chosen, Changes& changes) {
  Stream::Pictures& pictures = stream.pictures;
  if (chosen) {
    std::ranges::fill(pictures.scans, *chosen);
    pictures.has_fields = *chosen != Scan::kProgressive;
    return;
  }
  pictures.has_fields = pictures.marks_fields;
  const ScanEvidence& seen = pictures.scan_evidence;
  const bool top = seen.of(Scan::kTopFirst) > seen.of(Scan::kBottomFirst);
  const Scan order = top ? Scan::kTopFirst : Scan::kBottomFirst;
  const Proof proof = proof_of(order, pictures);
  const auto marked_so = static_cast<std::size_t>(std::ranges::count(pictures.scans, order));
  if (proof == Proof::kNone || 2 * marked_so > seen.of(order)) return;

  // Many codecs have no mark of their own, and leave it to the container.
  const bool declared = pictures.tags.interlaced && !pictures.marks_fields;
  if (proof == Proof::kDoubtful && !declared) {
    throw Error(
        "{} of the {} pictures of {} look interlaced, {} field first, but are not marked so: "
        "decide with --scan {} or --scan progressive",
        seen.of(order), pictures.scans.size(), stream.name, top ? "top" : "bottom",
        top ? "tff" : "bff");
  }
  if (!declared) {
    changes.push_back(fmt::format(
        "took {} as {} field first, as the motion of {} pictures shows; --scan overrules that",
        stream.name, top ? "top" : "bottom", seen.of(order)));
  }
  pictures.has_fields = true;
  for (Scan& scan : pictures.scans) {
    if (!pictures.marks_fields || scan != Scan::kProgressive) scan = order;
  }
}

}  // namespace kvod::ingest
