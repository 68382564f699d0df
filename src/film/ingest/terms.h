#pragma once

#include "film/ingest/guide.h"

// The one way in which a sidecar reaches a film: see journal/decisions-are-stored.md.
namespace kvod::ingest {

// What a command's options say of protection.
struct ProtectionOrder {
  enum class Kind : std::uint8_t {
    kIfItsPackageAsks,
    kClear,  // --clear
    kWithAnyKeys,
    kWithTheseKeys,  // --cpix
  };

  Kind kind = Kind::kIfItsPackageAsks;
  Protection protection;  // that a clear film would get
};

enum class Occasion : std::uint8_t {
  kNewMaster,    // of a new film, or in another master's place
  kKnownMaster,  // an ingest that may be a repeat
  kDescription,  // `kvod titles describe`
};

// Gives the film the sidecar's protection, window, labels and description. Returns a note for each
// thing that opens the film further, leaves it clear, or is left out. Throws Error for a refusal.
std::vector<std::string> apply_terms(const GuideEntry& guide, const ProtectionOrder& order,
                                     Occasion occasion, store::Film& film);

// For a sidecar that may be another film's: gives this one only a narrower window and protection.
void apply_restrictions(const GuideEntry& guide, const ProtectionOrder& order, store::Film& film,
                        std::vector<std::string>& notes);

// Throws Error if the package asks for more than encryption, and no option says what to do.
void require_no_output_protection(const GuideEntry& guide, const ProtectionOrder& order);

// As `kvod titles protect` does or, with no protection, `unprotect`.
void set_protection(store::Film& film, const std::optional<Protection>& protection);

}  // namespace kvod::ingest
