#include "film/ingest/guide.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/core/error.h"
#include "film/ingest/delivery/poster.h"
#include "service/store/format/versions.h"

namespace kvod::ingest {
namespace {

// These are stored, so they must come out the same in every release. No text has a line break.
std::uint64_t checksum_of_labels(const std::vector<std::string>& labels, std::uint64_t seed = 0) {
  const std::string text = fmt::to_string(fmt::join(labels, "\n"));
  return XXH3_64bits_withSeed(text.data(), text.size(), seed) | 1;
}

// Its times count as they are written, or another time zone would make it a new sidecar. What is
// noted of a title of 2.0.0 has only what they came to.
std::uint64_t checksum_of_sidecar(const Metadata& said) {
  const auto time = [&](std::optional<std::chrono::sys_seconds> date) {
    return date && said.window_as_written.empty() ? std::to_string(date->time_since_epoch().count())
                                                  : said.window_as_written;
  };
  const auto& [series, season, episode, rating, summary, poster] = said.about;
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}", series, season, episode, rating, summary,
                  poster, time(said.window.opens), time(said.window.closes), said.clears_labels);
  return checksum_of_labels(said.labels, XXH3_64bits(text.data(), text.size()));
}

// 2.0.0 did not note which labels came from a sidecar.
bool are_untraced(const Title& title) {
  return title.provenance.labels == 0 && title.provenance.sidecar_labels.empty();
}

// 2.0.0 kept no record of what it applied. Until somebody overrules that, the title itself shows
// it.
void note_what_was_delivered(const Title& before, Title& title) {
  Provenance& provenance = title.provenance;
  if (provenance.labels == 0 && title.labels != before.labels) {
    provenance.labels =
        are_untraced(before) ? checksum_of_labels(before.labels) : checksum_of_labels({});
  }
  if (provenance.ingest_revision > 0 || provenance.sidecar != 0) return;
  provenance.sidecar = checksum_of_sidecar(
      {.about = before.about, .window = before.window, .labels = before.labels});
}

// Those that the title still has.
void retain_sidecar_labels(Title& title) {
  std::erase_if(title.provenance.sidecar_labels, [&](const std::string& label) {
    return !std::ranges::binary_search(title.labels, label);
  });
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
  const Title before = title;
  apply_sidecar(title);
  // This is the operator's own word, so it overrules the labels that they gave before.
  if (!labels_.empty()) apply_labels(title);
  store::restate(title, Title::Part::kAbout);
  store::restate(title, Title::Part::kWindow);
  if (!labels_.empty() || (metadata_ && metadata_->clears_labels)) {
    store::restate(title, Title::Part::kLabels);
  }
  note_what_was_delivered(before, title);
}

// What was noted of a title of 2.0.0 has the labels of both sources in each checksum.
bool GuideEntry::has_a_new_sidecar_for(const Title& title) const {
  if (!metadata_) return false;
  if (title.provenance.sidecar == checksum_of_sidecar(*metadata_)) return false;
  Metadata as_noted = *metadata_;
  as_noted.window_as_written.clear();
  if (title.provenance.sidecar == checksum_of_sidecar(as_noted)) return false;
  as_noted.labels = labels_;
  return title.provenance.sidecar != checksum_of_sidecar(as_noted);
}

// A part's version is the date of its last change.
bool GuideEntry::is_older_than_the_sidecar_of(const Title& title) const {
  const std::chrono::milliseconds applied(title.version_of(Title::Part::kSidecar));
  return metadata_ && metadata_->written.time_since_epoch() < applied &&
         has_a_new_sidecar_for(title);
}

bool GuideEntry::has_news_for(const Title& title) const {
  return has_a_new_sidecar_for(title) || has_new_labels_for(title);
}

bool GuideEntry::has_new_labels_for(const Title& title) const {
  return !options_labels_.empty() && title.provenance.labels != checksum_of_labels(options_labels_);
}

void GuideEntry::deliver(Title& title) const {
  Provenance& noted = title.provenance;
  if (has_a_new_sidecar_for(title)) {
    const std::vector<std::string> had = title.labels;
    apply_sidecar(title);
    // Whether the option's labels come back is for the option to say, below.
    if (metadata_->clears_labels) {
      std::erase_if(title.labels,
                    [&](const std::string& label) { return std::ranges::count(had, label) == 0; });
    }
  }
  if (metadata_) {
    noted.sidecar = checksum_of_sidecar(*metadata_);
    noted.knows_sidecar = true;
  }
  if (options_labels_.empty()) return;
  const std::uint64_t last = std::exchange(noted.labels, checksum_of_labels(options_labels_));
  if (last != noted.labels && last != checksum_of_labels(labels_)) apply_labels(title);
  noted.knows_labels = true;
}

std::vector<std::string> GuideEntry::deliver_again(
    Title& title, std::optional<std::chrono::system_clock::time_point> restored) const {
  const Title before = title;
  deliver(title);
  const Provenance& noted = before.provenance;
  if (before.version > 0 && noted.upgraded == decltype(noted.upgraded){}) return {};
  const auto upgraded = before.version > 0
                            ? std::optional<std::chrono::system_clock::time_point>(noted.upgraded)
                            : restored;
  const bool sidecar_may_be_old =
      metadata_ && !noted.knows_sidecar && (!upgraded || metadata_->written < *upgraded);
  const bool option_may_be_old = !options_labels_.empty() && !noted.knows_labels;

  std::vector<std::string> notes;
  const auto keep = [&]<typename Part>(Part Title::* part, std::string_view what) {
    if (before.*part == Part{} || before.*part == title.*part) return;
    title.*part = before.*part;
    notes.push_back(fmt::format(
        "it keeps its {}, which may have been set by hand since this was delivered: to change "
        "that, use `kvod titles describe` or `kvod titles label`",
        what));
  };
  if (sidecar_may_be_old) {
    keep(&Title::about, "description");
    keep(&Title::window, "licence window");
  }
  const bool sidecar_is_new = has_a_new_sidecar_for(before) && !sidecar_may_be_old;
  if (!sidecar_is_new && (options_labels_.empty() || option_may_be_old)) {
    keep(&Title::labels, "labels");
    retain_sidecar_labels(title);
  }
  return notes;
}

void GuideEntry::apply_sidecar(Title& title) const {
  if (!metadata_) return;
  title.about = metadata_->about;
  title.window = metadata_->window;
  if (metadata_->clears_labels || (!metadata_->labels.empty() && are_untraced(title))) {
    return apply_labels(title);
  }
  std::vector<std::string>& from_sidecar = title.provenance.sidecar_labels;
  for (const std::string& label : std::exchange(from_sidecar, {})) std::erase(title.labels, label);
  std::ranges::set_difference(metadata_->labels, title.labels, std::back_inserter(from_sidecar));
  std::ranges::copy(from_sidecar, std::back_inserter(title.labels));
  title.labels = store::Catalog::tidy_labels(title.labels);
}

void GuideEntry::apply_labels(Title& title) const {
  title.labels = labels_;
  title.provenance.sidecar_labels.clear();
  std::ranges::set_difference(labels_, options_labels_,
                              std::back_inserter(title.provenance.sidecar_labels));
}

// To add a label one repeats the others, which does not make them one's own.
void relabel(Title& title, std::vector<std::string> labels) {
  const Title before = title;
  title.labels = std::move(labels);
  retain_sidecar_labels(title);
  store::restate(title, Title::Part::kLabels);
  note_what_was_delivered(before, title);
}

}  // namespace kvod::ingest
