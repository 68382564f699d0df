#include "operate/office/next_up.h"

namespace kvod::office {
namespace {

auto number_of(const Title& title) { return std::pair(title.about.season, title.about.episode); }

const store::SavedPlace* place_in(const Viewings& viewings, const Title& title) {
  const auto viewing = viewings.find(title.film_key());
  return viewing == viewings.end() ? nullptr : viewing->second.places.summary();
}

// By series. A place at the very start is one that was removed, or says nothing.
std::map<std::string, NextUp> find_last_watched(const Viewings& viewings,
                                                const std::vector<const Title*>& episodes) {
  std::map<std::string, NextUp> last;
  for (const Title* title : episodes) {
    const store::SavedPlace* saved = place_in(viewings, *title);
    if (saved == nullptr || (!saved->place.finished && saved->in(*title).frame == 0)) continue;
    NextUp& latest = last[title->about.series];
    if (latest.episode == nullptr || saved->reached > latest.watched) {
      latest = {title, saved->reached};
    }
  }
  return last;
}

}  // namespace

bool is_an_episode(const Title& title) {
  return !title.about.series.empty() && title.about.episode > 0;
}

std::vector<const Title*> find_episodes(const Directory& directory) {
  std::vector<const Title*> episodes;
  for (const auto& [id, title] : directory.titles()) {
    if (is_an_episode(title) && &title == directory.current_edition(title.film_key())) {
      episodes.push_back(&title);
    }
  }
  return episodes;
}

std::vector<NextUp> find_next_up(const Viewings& viewings,
                                 const std::vector<const Title*>& episodes, store::Date now) {
  const std::map<std::string, NextUp> last = find_last_watched(viewings, episodes);
  if (last.empty()) return {};
  std::map<std::string, NextUp> next;
  for (const Title* episode : episodes) {
    const Title& title = *episode;
    const auto watched = last.find(title.about.series);
    if (watched == last.end() || title.retired || !title.window.contains(now) ||
        number_of(title) < number_of(*watched->second.episode)) {
      continue;
    }
    const store::SavedPlace* saved = place_in(viewings, title);
    if (saved != nullptr && saved->in(title).finished) continue;
    // Two cuts of one episode may have one number.
    const bool is_the_last = &title == watched->second.episode;
    if (!is_the_last && number_of(title) == number_of(*watched->second.episode)) continue;
    NextUp& first = next[title.about.series];
    if (first.episode == nullptr || std::pair(number_of(title), title.id) <
                                        std::pair(number_of(*first.episode), first.episode->id)) {
      first = {&title, watched->second.watched};
    }
  }
  std::vector<NextUp> all;
  all.reserve(next.size());
  for (const auto& [series, episode] : next) all.push_back(episode);
  std::ranges::stable_sort(all, std::greater(), &NextUp::watched);
  return all;
}

Json describe_next_up(const NextUp& next) {
  const Title& title = *next.episode;
  return {{"title", title.name},
          {"film_id", title.film_id},
          {"series", title.about.series},
          {"season", title.about.season},
          {"episode", title.about.episode},
          {"series_watched_at", iso_date(next.watched)}};
}

}  // namespace kvod::office
