#include "film/ingest/batch.h"

#include <algorithm>

#include "base/core/error.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

ProtectionOrder Batch::Options::protection_order() const {
  using enum ProtectionOrder::Kind;
  ProtectionOrder order{.protection = keys.fulfil()};
  if (clear) order.kind = kClear;
  if (protect) order.kind = kWithAnyKeys;
  if (!keys.cpix.empty()) order.kind = kWithTheseKeys;
  // A package that asks for encryption does not ask that viewers be shown the key.
  if (!protect && keys.cpix.empty()) order.protection.end_trial();
  return order;
}

Batch::Batch(const Deliveries& found, Options options) : options_(std::move(options)) {
  for (const Delivery& film : found.films) {
    if (!film.fault.empty()) continue;
    const Submission submission =
        Submission::of(film.file.stem().string(), film.metadata, options_.name, options_.id);
    for (const std::string& name : submission.names) by_name_[name].push_back(film.file);
    if (submission.origin == store::IdOrigin::kGiven) {
      by_given_id_[submission.id].push_back(film.file);
    }
    has_windows_ |= film.metadata && !film.metadata->window.empty();
  }
}

Submission Batch::submit(const Delivery& delivery) const {
  if (!delivery.fault.empty()) throw Error("{}", delivery.fault);
  Submission submission =
      Submission::of(delivery.file.stem().string(), delivery.metadata, options_.name, options_.id);
  store::Catalog::check_name(submission.names[0]);
  store::Catalog::check_id(submission.id);
  submission.guide = GuideEntry(delivery.metadata, options_.labels, options_.zone);
  submission.replace = options_.replace;
  submission.protect = options_.protection_order();
  submission.must_await_sidecar =
      (has_windows_ || options_.catalog_has_windows) && !options_.expects_no_sidecars;
  submission.another_is_called = [this, file = delivery.file](const std::string& name) {
    const auto found = by_name_.find(name);
    return found != by_name_.end() && found->second != std::vector{file};
  };

  // Which of two files would get the id is a matter of chance, so neither does.
  const bool is_given = submission.origin == store::IdOrigin::kGiven;
  if (!is_given && !std::ranges::all_of(submission.names, submission.another_is_called)) {
    return submission;
  }
  for (const std::filesystem::path& other :
       (is_given ? by_given_id_ : by_name_).at(submission.id)) {
    if (other == delivery.file) continue;
    throw Error("{} would {} \"{}\" too: ingest each alone{}", other.string(),
                is_given ? "have the id" : "be called", submission.id,
                is_given ? "" : ", with a --name");
  }
  return submission;
}

}  // namespace kvod::ingest
