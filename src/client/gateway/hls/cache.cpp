#include "client/gateway/hls/cache.h"

namespace kvod::gateway::hls {

Cache::Ref Cache::put(const Title& title, BlockIndex block, ByteView plaintext) {
  if (Ref known = reuse(title.id, block)) return known;
  std::optional<Package> made = Package::of(title, block, plaintext, encoding_of(title.id));
  if (!made) return nullptr;
  const Name name{title.id, block};
  Ref package(new Package(std::move(*made)), [this, name](const Package* unused) {
    forget(name, unused);
    delete unused;
  });

  std::vector<Ref> aged;  // they are released after the lock, which `forget` takes
  const std::scoped_lock lock(mutex_);
  ++counters_.packaged;
  counters_.bytes += package->bytes();
  if (Ref rival = packages_[name].lock()) return rival;
  packages_[name] = package;
  encodings_[title.id] = package->encoding;
  newest_bytes_ += newest_.emplace_back(package)->bytes();
  for (; newest_bytes_ > most_newest_bytes_; newest_.pop_front()) {
    newest_bytes_ -= aged.emplace_back(std::move(newest_.front()))->bytes();
  }
  return package;
}

Cache::Ref Cache::find(TitleId title, BlockIndex block) const {
  const std::scoped_lock lock(mutex_);
  const auto found = packages_.find({title, block});
  return found == packages_.end() ? nullptr : found->second.lock();
}

Cache::Ref Cache::reuse(TitleId title, BlockIndex block) {
  Ref known = find(title, block);
  const std::scoped_lock lock(mutex_);
  if (known) ++counters_.reused;
  return known;
}

std::optional<BlockIndex> Cache::next_held(TitleId title, BlockIndex from) const {
  const std::scoped_lock lock(mutex_);
  const auto next = packages_.lower_bound({title, from});
  if (next == packages_.end() || next->first.first != title) return std::nullopt;
  return next->first.second;
}

void Cache::forget(Name name, const Package* package) {
  const std::scoped_lock lock(mutex_);
  counters_.bytes -= package->bytes();
  const auto found = packages_.find(name);
  if (found != packages_.end() && found->second.expired()) packages_.erase(found);
}

Cache::Ref Cache::slate(const Title& title, BlockIndex block, Joins joins) const {
  const Encoding encoding = encoding_of(title.id);
  return std::make_shared<Package>(
      Package::of(title, block, slate_block(title, block, encoding, joins), encoding).value());
}

Encoding Cache::encoding_of(TitleId title) const {
  const std::scoped_lock lock(mutex_);
  const auto found = encodings_.find(title);
  return found == encodings_.end() ? Encoding{} : found->second;
}

Cache::Counters Cache::counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

}  // namespace kvod::gateway::hls
