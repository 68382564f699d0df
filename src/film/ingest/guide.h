#pragma once

#include "film/ingest/delivery/metadata.h"

namespace kvod::ingest {

// What a sidecar and --label say of a film, checked and ready for the catalog.
class GuideEntry {
 public:
  GuideEntry() = default;
  // Reads the poster. Throws Error for anything that the catalog would not take.
  GuideEntry(std::optional<Metadata> sidecar, const std::vector<std::string>& labels,
             const std::string& zone);

  // As ingest does. Whatever the film has seen before does nothing, and a new sidecar changes only
  // the parts in which it differs from the last. Returns a note for each thing that is left out.
  std::vector<std::string> deliver(store::Film& film) const;
  // The same, but the sidecar only narrows the window, once, and stays news for deliver().
  std::vector<std::string> deliver_in_doubt(store::Film& film) const;
  // As `kvod titles describe` does: it is the operator's own word, and sets every part. Returns
  // a note for a new id, and for each field that it does not apply.
  std::vector<std::string> describe(store::Film& film) const;

  bool is_older_revision_for(const store::Film& film) const;
  bool is_outdated_for(const store::Film& film) const;  // by its revision or its date
  bool predates(const store::Delivered& record) const;
  bool is_sidecar_seen_by(const store::Film& film) const;  // with this title and year
  bool contradicts(const store::Film& film) const;         // in its series, episode or year
  bool is_package_seen_by(const store::Film& film) const;
  bool replaces_label_option_of(const store::Film& film) const;
  bool would_widen_window_of(const store::Film& film) const;
  bool would_add_label_to(const store::Film& film) const;
  // Whether it allows less than `titles describe` did, where an earlier release's record cannot
  // tell if that is news.
  bool may_narrow_description_of(const store::Film& film) const;

  const std::optional<Metadata>& sidecar() const { return sidecar_; }
  const std::string& poster() const { return poster_; }  // empty if it has none

 private:
  // Where the sidecar stands among those of a film. 2.0.0 applied them, and noted none.
  enum class Standing : std::uint8_t {
    kOlderRevision,
    kSuperseded,
    kNeverNoted,
    kDescribed,
    kLast,
    kNew
  };

  Standing standing_with(const store::Film& film) const;
  bool may_widen_window_of(const store::Film& film) const;
  bool is_later_revision_for(const store::Film& film) const;
  bool changes_window_of(const store::Film& film) const;
  std::vector<std::string> left_out_of(const store::Film& film) const;  // its id and title
  void describe_id(store::Film& film, std::vector<std::string>& notes) const;
  void note_description(store::Film& film) const;
  void deliver_sidecar(store::Film& film, std::vector<std::string>& notes) const;
  void apply_window_and_about(store::Film& film) const;
  void apply_labels(store::Film& film) const;
  void note_sidecar(store::Film& film) const;
  void deliver_label_option(store::Film& film, std::vector<std::string>& notes) const;

  std::optional<Metadata> sidecar_;
  LicenceWindow window_;
  std::string poster_;
  std::vector<std::string> label_option_;
  store::Delivered checksums_;
  std::uint64_t old_checksum_ = 0;     // of the sidecar, as 3.0.0 noted it
  std::uint64_t titled_checksum_ = 0;  // of the sidecar, with its title and year
};

bool is_within(const LicenceWindow& inner, const LicenceWindow& outer);

// As `kvod titles label` does. Takes labels that are tidy.
void relabel(store::Film& film, const std::vector<std::string>& labels);

}  // namespace kvod::ingest
