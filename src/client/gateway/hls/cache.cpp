#include "client/gateway/hls/cache.h"

#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/playlist.h"

namespace kvod::gateway::hls {

template <typename Label>
Cache::Ref Cache::keep(Shelf<Label>& shelf, const Label& name, Package made) {
  Ref package(new Package(std::move(made)), [this, &shelf, name](const Package* unused) {
    const std::unique_ptr<const Package> owner(unused);
    const std::scoped_lock lock(mutex_);
    counters_.bytes -= unused->bytes();
    const auto found = shelf.find(name);
    if (found != shelf.end() && found->second.expired()) shelf.erase(found);
  });

  std::vector<Ref> aged;  // they are released after the lock, which their deleter takes
  const std::scoped_lock lock(mutex_);
  ++counters_.packaged;
  counters_.bytes += package->bytes();
  if (Ref rival = shelf[name].lock()) return rival;
  shelf[name] = package;
  newest_bytes_ += newest_.emplace_back(package)->bytes();
  for (; newest_bytes_ > most_newest_bytes_; newest_.pop_front()) {
    newest_bytes_ -= aged.emplace_back(std::move(newest_.front()))->bytes();
  }
  return package;
}

template <typename Label>
Cache::Ref Cache::find(const Shelf<Label>& shelf, const Label& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = shelf.find(name);
  return found == shelf.end() ? nullptr : found->second.lock();
}

Cache::Ref Cache::put(const Title& title, BlockIndex block, ByteView plaintext) {
  if (Ref known = reuse(title.id, block)) return known;
  std::optional<Package> made = Package::of(title, block, plaintext, encoding_of(title));
  if (!made) return nullptr;
  {
    const std::scoped_lock lock(mutex_);
    if (!encodings_.contains(title.id)) forget_idle_encodings();
    encodings_[title.id] = made->encoding;
    encodings_[title.edition_id()].sounds = made->encoding.sounds;
  }
  return keep(packages_, Name{title.id, block}, std::move(*made));
}

void Cache::forget_idle_encodings() {
  if (encodings_.size() < kMostIdleEncodings) return;
  std::erase_if(encodings_, [this](const auto& each) { return !next_on_shelf(each.first, 0); });
}

Cache::Ref Cache::find(TitleId title, BlockIndex block) const {
  return find(packages_, Name{title, block});
}

Cache::Ref Cache::in_mp4(const Title& title, BlockIndex block, const Ref& package, Part part) {
  const Encoding encoding = encoding_of(title);
  const auto make = [&] {
    return part == Part::kKeyFrame ? cmaf::key_frame(title, block, *package)
                                   : cmaf::fragments(title, block, *package, encoding);
  };
  if (package != find(title.id, block)) return std::make_shared<Package>(make());
  const Mp4Name name{title.id, block, part, Form::mp4_of(title).checksum, encoding.sounds.size()};
  if (Ref known = find(in_mp4_, name)) return known;
  return keep(in_mp4_, name, make());
}

Cache::Ref Cache::reuse(TitleId title, BlockIndex block) {
  Ref known = find(title, block);
  const std::scoped_lock lock(mutex_);
  if (known) ++counters_.reused;
  return known;
}

std::optional<BlockIndex> Cache::next_held(TitleId title, BlockIndex from) const {
  const std::scoped_lock lock(mutex_);
  return next_on_shelf(title, from);
}

std::optional<BlockIndex> Cache::next_on_shelf(TitleId title, BlockIndex from) const {
  const auto next = packages_.lower_bound({title, from});
  if (next == packages_.end() || next->first.first != title) return std::nullopt;
  return next->first.second;
}

Cache::Ref Cache::slate(const Title& title, BlockIndex block, Joins joins) const {
  const Encoding encoding = encoding_of(title);
  return std::make_shared<Package>(
      Package::of(title, block, slate_block(title, block, encoding, joins), encoding).value());
}

Encoding Cache::encoding_of(const Title& title) const {
  const std::scoped_lock lock(mutex_);
  const auto own = encodings_.find(title.id);
  Encoding encoding = own == encodings_.end() ? Encoding{} : own->second;
  const auto main = title.is_rendition() ? encodings_.find(title.edition_id()) : encodings_.end();
  if (main != encodings_.end()) encoding.sounds = main->second.sounds;
  return encoding;
}

Cache::Counters Cache::counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

}  // namespace kvod::gateway::hls
