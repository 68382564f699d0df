#include "film/media/disk_shelf.h"

#include <algorithm>

namespace kvod::media {

DiskShelf::DiskShelf(ServerId self, const Directory& directory, AssetFolder& assets,
                     const GeneratedCatalog& generated, Post post)
    : self_(self),
      directory_(directory),
      assets_(assets),
      generated_(generated),
      post_(std::move(post)) {}

bool DiskShelf::holds(TitleId title) const {
  if (generated_.find(title) == nullptr) return assets_.holds(title);
  const auto [known, is_new] = holds_generated_.try_emplace(title);
  if (is_new) known->second = std::ranges::count(directory_.holders(title), self_) > 0;
  return known->second;
}

bool DiskShelf::awaits(const wire::BlockName& name) const {
  const Title* title = directory_.find(name.title);
  if (title == nullptr || !title->timeline.extent.live_since) return false;
  const Date date = floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  return name.index >= title->timeline.blocks_stored(date);
}

void DiskShelf::read(wire::BlockName name, Done done) {
  if (generated_.find(name.title) == nullptr) {
    return read_aside(name.title, [this, name] { return assets_.read(name); }, std::move(done));
  }
  // Waking a thread would cost about as much as making the block.
  const Title* listed = directory_.find(name.title);
  answer(std::move(done),
         generated_.make_block(name, listed != nullptr ? sealing_of(*listed) : Sealing::kByName));
}

void DiskShelf::read_aside(TitleId title, std::function<wire::BlockRef()> read, Done done) {
  if (!pool_.submit(title, [this, read = std::move(read), done] { answer(done, read()); })) {
    answer(std::move(done), nullptr);
  }
}

void DiskShelf::answer(Done done, wire::BlockRef block) const {
  post_(
      [alive = std::weak_ptr(alive_), done = std::move(done), block = std::move(block)](Time now) {
        if (!alive.expired()) done(now, block);
      });
}

}  // namespace kvod::media
