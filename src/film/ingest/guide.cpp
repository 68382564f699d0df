#include "film/ingest/guide.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/core/error.h"
#include "film/ingest/delivery/poster.h"

namespace kvod::ingest {
namespace {

// These are stored, so they must come out the same in every release. No text has a line break.
std::uint64_t checksum_of_labels(const std::vector<std::string>& labels, std::uint64_t seed = 0) {
  const std::string text = fmt::to_string(fmt::join(labels, "\n"));
  return XXH3_64bits_withSeed(text.data(), text.size(), seed) | 1;
}

std::uint64_t checksum_of_sidecar(const Metadata& said) {
  const auto time = [](std::optional<std::chrono::sys_seconds> date) {
    return date ? std::to_string(date->time_since_epoch().count()) : "";
  };
  const auto& [series, season, episode, rating, summary, poster] = said.about;
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}", series, season, episode, rating, summary,
                  poster, time(said.window.opens), time(said.window.closes), said.clears_labels);
  return checksum_of_labels(said.labels, XXH3_64bits(text.data(), text.size()));
}

// 2.0.0 kept no record of what it applied. Until somebody overrules that, the title itself shows
// it.
void note_what_was_delivered(Title& title) {
  Provenance& provenance = title.provenance;
  if (provenance.ingest_revision > 0 || provenance.sidecar != 0) return;
  provenance.sidecar =
      checksum_of_sidecar({.about = title.about, .window = title.window, .labels = title.labels});
  if (provenance.labels == 0) provenance.labels = checksum_of_labels(title.labels);
}

}  // namespace

GuideEntry::GuideEntry(std::optional<Metadata> metadata, const std::vector<std::string>& labels)
    : metadata_(std::move(metadata)),
      options_labels_(store::Catalog::tidy_labels(labels)),
      labels_(options_labels_) {
  if (!metadata_) return;
  metadata_->labels = store::Catalog::tidy_labels(metadata_->labels);
  std::ranges::copy(metadata_->labels, std::back_inserter(labels_));
  labels_ = store::Catalog::tidy_labels(labels_);
  store::Catalog::check_about(metadata_->about);
  if (const auto [opens, closes] = metadata_->window; opens && closes && *closes <= *opens) {
    throw Error("its licence window closes before it opens");
  }
  if (!metadata_->poster.empty()) poster_ = make_poster(metadata_->poster);
  metadata_->about.poster = store::Catalog::checksum_of_poster(poster_);
}

void GuideEntry::apply(Title& title) const {
  note_what_was_delivered(title);
  apply_sidecar(title);
}

void GuideEntry::deliver(Title& title) const {
  const auto is_new = [](std::uint64_t& last, std::uint64_t now) {
    return std::exchange(last, now) != now;
  };
  if (metadata_ && is_new(title.provenance.sidecar, checksum_of_sidecar(*metadata_))) {
    apply_sidecar(title);
  }
  if (!options_labels_.empty() &&
      is_new(title.provenance.labels, checksum_of_labels(options_labels_))) {
    apply_labels(title);
  }
}

void GuideEntry::apply_sidecar(Title& title) const {
  if (!metadata_) return;
  title.about = metadata_->about;
  title.window = metadata_->window;
  if (!labels_.empty() || metadata_->clears_labels) return apply_labels(title);
  for (const std::string& label : std::exchange(title.provenance.sidecar_labels, {})) {
    std::erase(title.labels, label);
  }
}

void GuideEntry::apply_labels(Title& title) const {
  title.labels = labels_;
  title.provenance.sidecar_labels.clear();
  std::ranges::set_difference(labels_, options_labels_,
                              std::back_inserter(title.provenance.sidecar_labels));
}

void relabel(Title& title, std::vector<std::string> labels) {
  note_what_was_delivered(title);
  title.labels = std::move(labels);
  title.provenance.sidecar_labels.clear();
}

}  // namespace kvod::ingest
