#include "operate/api/ingest_job.h"

#include <absl/strings/numbers.h>

namespace kvod::api {
namespace {

// From a line such as "Night Train: 42%".
std::optional<double> progress_in(const std::string& line) {
  const std::size_t from = line.rfind(": ");
  int percent = 0;
  if (from == std::string::npos || !line.ends_with('%') ||
      !absl::SimpleAtoi(line.substr(from + 2, line.size() - from - 3), &percent)) {
    return std::nullopt;
  }
  return std::clamp(percent, 0, 100) / 100.0;
}

bool has_failed(const Json& film) { return film.contains("error"); }

}  // namespace

void IngestJob::hear(const std::string& line) {
  Json film = line.starts_with(R"({"file":)") ? Json::parse(line, nullptr, false) : Json();
  if (film.is_object()) {
    ++(has_failed(film) ? films_failed : films_done);
    films.push_back(std::move(film));
    if (films.size() <= kMostListed) return;
    const auto sound = std::ranges::find_if_not(films, has_failed);
    films.erase(sound == films.end() ? films.begin() : sound);
  } else if (const std::optional<double> share = progress_in(line)) {
    progress = *share;
  } else if (!line.empty()) {
    notes.push_back(line.substr(0, kMostLineBytes));
    if (notes.size() > kMostListed) notes.erase(notes.begin());
  }
}

void IngestJob::end(int exit_code) {
  constexpr int kBySignal = 128;
  state = exit_code == 0          ? State::kDone
          : exit_code > kBySignal ? State::kInterrupted
                                  : State::kFailed;
  if (state == State::kDone) progress = 1;
}

Json IngestJob::describe() const {
  constexpr std::array kStates{"waiting", "running", "done", "failed", "interrupted"};
  return {{"id", id},
          {"path", path},
          {"state", kStates.at(static_cast<std::size_t>(state))},
          {"progress", progress},
          {"films_done", films_done},
          {"films_failed", films_failed},
          {"films", films},
          {"notes", notes}};
}

}  // namespace kvod::api
