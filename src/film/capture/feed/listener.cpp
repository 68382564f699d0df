#include "film/capture/feed/listener.h"

#include <spdlog/spdlog.h>

namespace kvod::capture {
namespace {

// Longer than any feed rests between pictures, and short enough that the last ones before a
// dropout are still recorded in their own time.
constexpr Duration kSilence = std::chrono::milliseconds(500);

}  // namespace

Listener::Listener(Ports& ports, const FeedUrl& url, std::function<Date()> date)
    : url_(url),
      date_(std::move(date)),
      tap_(ports, url),
      thread_(std::bind_front(&Listener::listen, this)) {}

Backlog Listener::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(heard_, {});
}

std::optional<Date> Listener::last_picture() const {
  const std::scoped_lock lock(mutex_);
  return last_picture_;
}

// Whatever one feed holds, it must not end the process, which records others too.
void Listener::listen(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      read(stop);
    } catch (const std::exception& error) {
      spdlog::error("reads the feed at {} afresh: {}", url_.address.to_string(), error.what());
    }
  }
}

void Listener::read(const std::stop_token& stop) {
  FeedReader reader([&](std::span<std::uint8_t> out) { return receive(out, stop); }, date_);
  while (!stop.stop_requested()) {
    FeedPacket packet = reader.next();
    const std::scoped_lock lock(mutex_);
    if (packet.coded && !packet.sound_track) last_picture_ = packet.arrival;
    heard_.push(std::move(packet));
  }
}

std::size_t Listener::receive(std::span<std::uint8_t> out, const std::stop_token& stop) {
  while (unread_.empty()) {
    std::optional<FeedDatagram> next = tap_.next(kSilence, stop);
    if (!next) return 0;
    if (url_.source != 0 && next->sender != url_.source) continue;
    datagram_ = std::move(next->bytes);
    unread_ = datagram_;
    if (url_.is_rtp) unread_ = rtp_payload(unread_);
  }
  const std::size_t count = std::min(out.size(), unread_.size());
  std::ranges::copy(unread_.first(count), out.begin());
  unread_ = unread_.subspan(count);
  return count;
}

}  // namespace kvod::capture
