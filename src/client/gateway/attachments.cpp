#include "client/gateway/attachments.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/core/error.h"

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr std::size_t kMostBytes = std::size_t{128} << 20;
constexpr Duration kPatience = 3s;
// After a failure, so that all who are in the queue do not each wait for the store in turn.
constexpr Duration kRest = 2s;

}  // namespace

asio::awaitable<Attachments::Content> Attachments::poster(TitleId title, std::uint64_t checksum) {
  return fetch({Kind::kPoster, title, checksum});
}

asio::awaitable<Attachments::Content> Attachments::subtitles(TitleId title, std::size_t track) {
  return fetch({Kind::kSubtitles, title, track});
}

asio::awaitable<Attachments::Content> Attachments::fetch(Name name) {
  const auto task = [&]() -> asio::awaitable<Content> { co_return read(name); };
  co_return co_await asio::co_spawn(reader_, task, asio::use_awaitable);
}

Attachments::Content Attachments::read(const Name& name) try {
  if (const auto known = kept_.find(name); known != kept_.end()) return known->second;
  if (std::chrono::steady_clock::now() < store_rests_until_) return nullptr;
  if (const auth::Keys keys = keys_.get(); !catalog_ || keys != catalog_keys_) {
    catalog_.emplace(keys_.store_config(), kPatience);
    catalog_keys_ = keys;
  }
  auto content = name.kind == Kind::kPoster ? catalog_->poster(name.title)
                                            : catalog_->subtitles(name.title, name.number);
  if (!content) return nullptr;
  if (kept_bytes_ > kMostBytes) {
    kept_.clear();
    kept_bytes_ = 0;
  }
  kept_bytes_ += content->size();
  return kept_[name] = std::make_shared<const std::string>(std::move(*content));
} catch (const Error& error) {
  spdlog::warn("cannot read a poster or subtitles: {}", error.what());
  store_rests_until_ = std::chrono::steady_clock::now() + kRest;
  return nullptr;
}

}  // namespace kvod::gateway
