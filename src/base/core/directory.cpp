#include "base/core/directory.h"

#include <algorithm>

#include "base/core/random.h"

namespace kvod {

void Directory::put(Title title) {
  Title& entry = titles_[title.id];  // in place: sessions point at it
  if (find(entry.name) == &entry) by_name_.erase(entry.name);
  entry = std::move(title);
  if (!entry.retired) by_name_[entry.name] = entry.id;
}

void Directory::erase(TitleId id) {
  const Title* title = find(id);
  if (title == nullptr) return;
  if (find(title->name) == title) by_name_.erase(title->name);
  titles_.erase(id);
}

const Title* Directory::find(TitleId id) const {
  const auto found = titles_.find(id);
  return found == titles_.end() ? nullptr : &found->second;
}

const Title* Directory::find(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : find(found->second);
}

std::vector<Title> Directory::on_offer() const {
  std::vector<Title> titles;
  titles.reserve(by_name_.size());
  for (const auto& [name, id] : by_name_) titles.push_back(titles_.at(id));
  return titles;
}

std::vector<ServerId> Directory::rank_servers(TitleId id, std::size_t most) const {
  std::vector<std::pair<std::uint64_t, ServerId>> scores;
  scores.reserve(servers.size());
  for (const auto& [server, address] : servers) {
    scores.emplace_back(mix(mix(raw(id)) + raw(server)), server);
  }
  std::vector<ServerId> ranked(std::min(most, scores.size()));
  std::partial_sort(scores.begin(), scores.begin() + std::ssize(ranked), scores.end());
  for (std::size_t i = 0; i < ranked.size(); ++i) ranked[i] = scores[i].second;
  return ranked;
}

std::vector<ServerId> Directory::holders(TitleId id) const {
  const Title* title = find(id);
  return rank_servers(id, title != nullptr ? title->copies : Title::kUsualCopies);
}

std::vector<ServerId> Directory::keepers(TitleId id) const {
  const Title* title = find(id);
  return rank_servers(id, title != nullptr ? title->copies + title->copies_under_way : 0);
}

std::vector<AccessId> Directory::hub_of(AccessId node) const {
  const auto self = access_nodes.find(node);
  if (self == access_nodes.end()) return {};
  std::vector<AccessId> hub;
  for (const auto& [id, entry] : access_nodes) {
    if (entry.hub == self->second.hub) hub.push_back(id);
  }
  return hub;
}

}  // namespace kvod
