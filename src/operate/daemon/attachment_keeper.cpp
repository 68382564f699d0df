#include "operate/daemon/attachment_keeper.h"

#include <spdlog/spdlog.h>

#include "service/store/catalog/attached.h"

namespace kvod::daemon {
namespace {

constexpr Duration kBetweenLooksForAttachments = std::chrono::milliseconds(250);
constexpr Duration kBeforeAskingAgain = std::chrono::seconds(30);

bool has_all_of(const Title& title, const media::AssetFolder& assets) {
  try {
    return store::is_all_of(title, store::decode_entries(assets.attachments(title.id)));
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

AttachmentKeeper::AttachmentKeeper(const store::StoreConfig& config, media::AssetFolder& assets)
    : assets_(assets), thread_(std::bind_front(&AttachmentKeeper::run, this), config) {}

void AttachmentKeeper::follow(const Directory& directory, const std::vector<TitleId>& changed) {
  const std::scoped_lock lock(mutex_);
  for (const TitleId id : changed) {
    const Title* title = directory.find(id);
    if (title == nullptr || (title->subtitles.empty() && title->about.poster == 0)) {
      titles_.erase(id);
    } else {
      titles_[id] = {
          .id = id, .subtitles = title->subtitles, .about = {.poster = title->about.poster}};
    }
  }
}

std::optional<Title> AttachmentKeeper::attached_to(TitleId film) {
  const std::scoped_lock lock(mutex_);
  const auto found = titles_.find(film);
  return found == titles_.end() ? std::nullopt : std::optional(found->second);
}

void AttachmentKeeper::run(const std::stop_token& stop, const store::StoreConfig& config) {
  store::Client client(config, std::chrono::seconds(3), stop);
  std::map<TitleId, Progress> known;
  while (store::rest(stop, kBetweenLooksForAttachments)) {
    std::erase_if(known, [this](const auto& each) { return !assets_.holds(each.first); });
    for (const TitleId film : assets_.whole_films()) {
      const std::optional<Title> listed = attached_to(film);
      if (stop.stop_requested() || !listed) continue;
      const Title& title = *listed;
      const Time now = std::chrono::steady_clock::now();
      Progress& progress = known[title.id];
      if (progress.poster == title.about.poster && now < progress.next_try) continue;
      progress = {title.about.poster, keep(title, client) ? kNever : now + kBeforeAskingAgain};
    }
  }
}

bool AttachmentKeeper::keep(const Title& title, store::Client& client) {
  if (has_all_of(title, assets_)) return true;
  try {
    const store::Entries attached = store::read_attached(client, title.id);
    if (!store::is_all_of(title, attached)) return false;  // the store has lost some
    assets_.keep_attachments(title.id, store::encode(attached));
    return true;
  } catch (const std::runtime_error& error) {
    spdlog::debug("film {} is without its attachments: {}", media::to_hex(title.id), error.what());
    return false;
  }
}

}  // namespace kvod::daemon
