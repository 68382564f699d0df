#include "lab/check/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace kvod::lab {
namespace {

// Keeps the earliest few of each promise, whatever order they come in.
void keep_example(std::vector<Violation>& examples, Violation violation) {
  const auto order = [](const Violation& one) { return std::tie(one.t, one.viewer, one.what); };
  const Promise promise = violation.promise;
  const auto place = std::ranges::upper_bound(examples, order(violation), {}, order);
  examples.insert(place, std::move(violation));
  if (std::cmp_greater(std::ranges::count(examples, promise, &Violation::promise),
                       Verdict::kExamplesEach)) {
    const auto latest =
        std::ranges::find(examples.rbegin(), examples.rend(), promise, &Violation::promise);
    examples.erase(std::prev(latest.base()));
  }
}

}  // namespace

std::string Violation::to_string() const {
  std::string text = fmt::format("{}: at {:.3f} s", kPromiseNames[raw(promise)], t);
  if (viewer) text += fmt::format(", viewer {}", *viewer);
  if (frame) text += fmt::format(", frame {}", *frame);
  return text + ": " + what;
}

void Verdict::mark_checked(Promise promise) {
  if (!counts[raw(promise)]) counts[raw(promise)] = 0;
}

void Verdict::add(Violation violation) {
  mark_checked(violation.promise);
  ++*counts[raw(violation.promise)];
  ++by_second[{violation.promise, std::llround(std::floor(violation.t))}];
  keep_example(examples, std::move(violation));
}

void Verdict::merge(const Verdict& other) {
  for (std::size_t promise = 0; promise < counts.size(); ++promise) {
    if (other.counts[promise]) {
      counts[promise] = counts[promise].value_or(0) + *other.counts[promise];
    }
  }
  for (const auto& [when, count] : other.by_second) by_second[when] += count;
  for (const Violation& example : other.examples) keep_example(examples, example);
  if (too_light.empty()) too_light = other.too_light;
}

std::uint64_t Verdict::broken() const {
  std::uint64_t total = 0;
  for (const std::optional<std::uint64_t>& count : counts) total += count.value_or(0);
  return total;
}

std::string Verdict::to_string() const {
  std::string text;
  for (const Violation& example : examples) text += example.to_string() + "\n";
  std::vector<std::string> kept;
  std::vector<std::string> failed;
  std::vector<std::string> unchecked;
  for (std::size_t promise = 0; promise < counts.size(); ++promise) {
    const std::string_view name = kPromiseNames[promise];
    if (counts[promise] > 0U) {
      failed.push_back(fmt::format("{} ({})", name, *counts[promise]));
    } else {
      (counts[promise] ? kept : unchecked).emplace_back(name);
    }
  }
  if (!failed.empty()) {
    text += fmt::format("Promises BROKEN: {}.", fmt::join(failed, ", "));
  } else if (!too_light.empty()) {
    text += fmt::format("Promises NOT PROVEN: {}.", too_light);
  } else {
    text += fmt::format("Promises kept: {}.", fmt::join(kept, ", "));
  }
  if (!unchecked.empty()) text += fmt::format(" Not checked: {}.", fmt::join(unchecked, ", "));
  return text + "\n";
}

}  // namespace kvod::lab
