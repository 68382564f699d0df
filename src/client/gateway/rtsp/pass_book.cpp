#include "client/gateway/rtsp/pass_book.h"

#include "protocol/auth/primitives.h"

namespace kvod::gateway::rtsp {

PassBook::PassBook(std::filesystem::path file) : file_(std::move(file), true) {
  for (const auto& [key, text] : file_.read().value_or(store::Entries{})) {
    if (const auto pass = Pass::parse(text)) entries_[key] = {*pass, true};
  }
}

std::string PassBook::key_of(const Url& url) {
  const std::string named = url.parameter("token") + url.path;
  return auth::to_hex(auth::keyed_hash<auth::kMacBytes>(Key{}, auth::bytes_of(named)));
}

std::optional<Pass> PassBook::find_cut_off(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || !found->second.cut_off) return std::nullopt;
  const Pass& pass = found->second.pass;
  return pass.is_current(auth::wall_now()) ? std::optional(pass) : std::nullopt;
}

void PassBook::begin(const std::string& key, const Pass& pass) {
  const std::scoped_lock lock(mutex_);
  entries_[key] = {pass};
  write();
}

void PassBook::end(const std::string& key, const Pass& pass) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key);
  // A newer player with the same URL may have taken its place.
  if (closed_ || found == entries_.end() || found->second.pass.serial != pass.serial) return;
  entries_.erase(found);
  write();
}

void PassBook::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
}

void PassBook::write() {
  const auth::WallTime now = auth::wall_now();
  std::erase_if(entries_, [&](const auto& entry) { return !entry.second.pass.is_current(now); });
  store::Entries texts;
  for (const auto& [key, entry] : entries_) texts[key] = entry.pass.to_string();
  file_.write_soon(std::move(texts));
}

}  // namespace kvod::gateway::rtsp
