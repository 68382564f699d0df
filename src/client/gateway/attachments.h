#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>
#include <map>

#include "client/gateway/current_keys.h"
#include "service/store/catalog/catalog.h"

namespace kvod::gateway {

// Posters and subtitles, read from the store when they are first asked for.
class Attachments {
 public:
  // Null if there is none, or the store does not answer.
  using Content = std::shared_ptr<const std::string>;

  // Reads block, so `reader` is one thread that has nothing else to do.
  Attachments(const CurrentKeys& keys, boost::asio::any_io_executor reader)
      : keys_(keys), reader_(std::move(reader)) {}

  boost::asio::awaitable<Content> poster(TitleId title, std::uint64_t checksum);
  boost::asio::awaitable<Content> subtitles(TitleId title, std::size_t track);

 private:
  enum class Kind : std::uint8_t { kPoster, kSubtitles };
  struct Name {
    Kind kind;
    TitleId title;
    std::uint64_t number;  // the poster's checksum, or the track

    auto operator<=>(const Name&) const = default;
  };

  boost::asio::awaitable<Content> fetch(Name name);
  Content read(const Name& name);

  const CurrentKeys& keys_;
  boost::asio::any_io_executor reader_;
  std::optional<store::Catalog> catalog_;
  auth::Keys catalog_keys_;
  std::map<Name, Content> kept_;
  std::size_t kept_bytes_ = 0;
  Time store_rests_until_;
};

}  // namespace kvod::gateway
