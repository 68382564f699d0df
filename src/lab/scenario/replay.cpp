#include "lab/scenario/replay.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "lab/scenario/sections.h"
#include "lab/scenario/sheet.h"

namespace kvod::lab {
namespace {

using Sessions = std::vector<Replay::Session>;

// Numbers the different texts of a column from 0, as they first appear.
std::vector<std::uint32_t> numbered(const Sheet& sheet, const std::string& column) {
  absl::flat_hash_map<std::string, std::uint32_t> numbers;
  std::vector<std::uint32_t> rows;
  for (const std::string& text : sheet.texts(column)) {
    rows.push_back(numbers.try_emplace(folded(text), numbers.size()).first->second);
  }
  return rows;
}

std::vector<Seconds> durations_or_zeros(const Sheet& sheet, const std::string& column) {
  return sheet.has(column) ? sheet.durations(column) : std::vector<Seconds>(sheet.rows());
}

Sessions read_sessions(const Sheet& sheet) {
  const bool has_ends = sheet.has("ended");
  const auto times = sheet.instants(has_ends ? std::vector<std::string>{"began", "ended"}
                                             : std::vector<std::string>{"began"});
  const std::vector<Seconds> lasted = has_ends ? times[1] : sheet.durations("watched_s");
  const std::vector<Seconds> positions = durations_or_zeros(sheet, "position_s");
  const std::vector<std::uint32_t> titles = numbered(sheet, "title");
  const Seconds start = std::ranges::min(times[0]);
  Sessions sessions(sheet.rows());
  for (std::size_t row = 0; row < sessions.size(); ++row) {
    const Replay::Session session{times[0][row] - start,
                                  lasted[row] - (has_ends ? times[0][row] : 0), positions[row],
                                  titles[row]};
    if (session.lasted < 0) sheet.reject(row, "ended", "must not be before began");
    if (session.began + session.lasted > kLongestRun) {
      sheet.reject(
          row, "began",
          fmt::format("the session must end within {} s of when the earliest began", kLongestRun));
    }
    sessions[row] = session;
  }
  return sessions;
}

// It renumbers the sessions' titles by rank. With no length given, a film is as long as anybody
// played of it, within the catalog's range.
std::vector<Replay::Film> rank_films(Sessions& sessions, const Sheet& sheet,
                                     const media::CatalogSpec& catalog) {
  const std::vector<Seconds> lengths = durations_or_zeros(sheet, "length_s");
  std::vector<Replay::Film> films(std::ranges::max(sessions, {}, &Replay::Session::title).title +
                                  1);
  for (std::size_t row = 0; row < sessions.size(); ++row) {
    const Replay::Session& session = sessions[row];
    Replay::Film& film = films[session.title];
    film.watched += session.lasted;
    if (sheet.has("length_s") && (lengths[row] < 1 || lengths[row] > kLongestRun)) {
      sheet.reject(row, "length_s", fmt::format("must be from 1 to {}", kLongestRun));
    }
    const Seconds reached =
        std::clamp(session.position + session.lasted, catalog.shortest, catalog.longest);
    film.length = std::max(film.length, lengths[row] > 0 ? lengths[row] : reached);
  }
  std::vector<std::uint32_t> order(films.size());
  std::iota(order.begin(), order.end(), 0);
  const auto by_watching = [&](std::uint32_t title) { return films[title].watched; };
  std::ranges::stable_sort(order, std::greater{}, by_watching);
  std::vector<std::uint32_t> ranks(films.size());
  for (std::uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  for (Replay::Session& session : sessions) session.title = ranks[session.title];
  std::ranges::stable_sort(films, std::greater{}, &Replay::Film::watched);
  return films;
}

// With no node named, the sessions go to each in turn.
std::vector<Replay::Seat> deal_seats(const Sessions& sessions, const Sheet& sheet, int nodes) {
  const std::vector<std::uint32_t> homes =
      sheet.has("node") ? numbered(sheet, "node") : std::vector<std::uint32_t>();
  std::vector<std::size_t> rows(sessions.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, {}, [&](std::size_t row) { return sessions[row].began; });
  using Vacancy = std::pair<Seconds, std::size_t>;
  std::vector<std::priority_queue<Vacancy, std::vector<Vacancy>, std::greater<>>> vacancies(nodes);
  std::vector<Replay::Seat> seats;
  std::size_t dealt = 0;
  for (const std::size_t row : rows) {
    const auto home = static_cast<int>(homes.empty() ? dealt++ % nodes : homes[row]);
    if (home >= nodes) {
      sheet.reject(row, "node", fmt::format("cluster.access_nodes is only {}", nodes));
    }
    const Replay::Session& session = sessions[row];
    std::size_t seat = seats.size();
    if (auto& free = vacancies[home]; !free.empty() && free.top().first <= session.began) {
      seat = free.top().second;
      free.pop();
    } else {
      seats.push_back({home});
    }
    seats[seat].sessions.push_back(session);
    vacancies[home].emplace(session.began + session.lasted, seat);
  }
  return seats;
}

}  // namespace

void replay_sessions(Scenario& scenario, const std::filesystem::path& file) {
  if (scenario.audiences.size() > 1 || !scenario.events.empty()) {
    throw UsageError(
        "--sessions takes the place of the audience, so the scenario must have one, and no event");
  }
  const Sheet sheet(file, {"title", "began"});
  if (!sheet.has("ended") && !sheet.has("watched_s")) {
    throw UsageError("{} needs a column named ended or watched_s", file.string());
  }
  if (sheet.rows() == 0) throw UsageError("{} has no sessions", file.string());
  Sessions sessions = read_sessions(sheet);
  const auto replay = std::make_shared<Replay>();
  replay->films = rank_films(sessions, sheet, scenario.catalog);
  replay->seats = deal_seats(sessions, sheet, scenario.cluster.access_nodes);

  scenario.measure_from = 0;
  scenario.duration = 1;
  for (const Replay::Session& session : sessions) {
    scenario.duration = std::max(scenario.duration, std::ceil(session.began + session.lasted));
  }
  scenario.catalog.titles = static_cast<int>(replay->films.size());
  scenario.catalog.copies.resize(std::min(scenario.catalog.copies.size(), replay->films.size()));
  AudienceSpec& audience = scenario.audiences.front();
  audience.viewers = static_cast<int>(replay->seats.size());
  audience.first_rank = 1;
  audience.last_rank = scenario.catalog.titles;
  audience.start = AudienceSpec::Start::kAt;
  audience.nodes.resize(scenario.cluster.access_nodes);
  std::iota(audience.nodes.begin(), audience.nodes.end(), 0);
  scenario.replay = replay;
}

}  // namespace kvod::lab
