#pragma once

#include "film/ingest/delivery/metadata.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// What the operator says of a title, checked and ready for the catalog. A sidecar takes the place
// of all that an earlier one said. With no sidecar a title keeps that, and with no `labels` it
// keeps those that did not come from one.
class GuideEntry {
 public:
  // Throws Error for anything that the catalog would not take.
  GuideEntry(std::optional<Metadata> metadata, const std::vector<std::string>& labels);

  // As `kvod titles describe` does.
  void apply(Title& title) const;
  // As ingest does: what it has applied before is left out, since that may have been overruled.
  void deliver(Title& title) const;
  // The same, for a title that was there before. 2.0.0 did not note what it applied, so what may be
  // that old replaces nothing that the title has. Returns a note for each such part. A title that a
  // backup of 2.0.0 brought back has no date of upgrade, and goes by when it was `restored`.
  std::vector<std::string> deliver_again(
      Title& title, std::optional<std::chrono::system_clock::time_point> restored = {}) const;
  // Whether the sidecar or the labels are not those that ingest last applied.
  bool has_news_for(const Title& title) const;
  bool has_a_new_sidecar_for(const Title& title) const;
  bool has_new_labels_for(const Title& title) const;  // of the option
  // Whether it differs from the one that ingest last applied, and was written before that.
  bool is_older_than_the_sidecar_of(const Title& title) const;

  const std::string& poster() const { return poster_; }  // empty if it has none

 private:
  void apply_sidecar(Title& title) const;
  void apply_labels(Title& title) const;

  std::optional<Metadata> metadata_;
  std::vector<std::string> options_labels_;
  std::vector<std::string> labels_;  // those and the sidecar's
  std::string poster_;
};

// Takes labels that are tidy.
void relabel(Title& title, std::vector<std::string> labels);

}  // namespace kvod::ingest
