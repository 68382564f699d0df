#include "film/capture/feed/listener.h"

#include <spdlog/spdlog.h>

#include <bit>

namespace kvod::capture {

Listener::Listener(Ports& ports, const FeedUrl& url, Spool& spool, Dater::AgreedDate agreed_date)
    : url_(url),
      spool_(spool),
      dater_(std::move(agreed_date)),
      tap_(ports, url),
      thread_(std::bind_front(&Listener::listen, this)) {}

Backlog Listener::take() {
  const Date::duration correction = dater_.read().best_correction();
  const std::scoped_lock lock(mutex_);
  heard_.shift_dates(correction);
  return std::exchange(heard_, {});
}

std::optional<Date> Listener::last_picture() const {
  const Date::duration correction = dater_.read().best_correction();
  const std::scoped_lock lock(mutex_);
  return last_picture_ ? std::optional(*last_picture_ + correction) : std::nullopt;
}

std::string Listener::losses() const {
  const std::uint64_t dropped = tap_.dropped();
  const std::scoped_lock lock(mutex_);
  if (dropped == 0 && failures_ == 0) return "";
  return fmt::format("; it was too slow for {} datagrams, and its reader has failed {} times",
                     dropped, failures_);
}

bool Listener::may_let_go(bool is_needed) {
  constexpr std::chrono::seconds kTimeToEmptyASocket{1};
  if (is_needed) {
    needed_until_.reset();
    return false;
  }
  needed_until_ = needed_until_.value_or(std::chrono::steady_clock::now() + kTimeToEmptyASocket);
  return read_until_.load() >= needed_until_;
}

// Whatever one feed holds, it must not end the process, which records others too.
void Listener::listen(const std::stop_token& stop) {
  constexpr Duration kRestAfterAFailure = std::chrono::milliseconds(20);  // the tap keeps the feed
  while (!stop.stop_requested()) {
    try {
      read(stop);
    } catch (const std::exception& error) {
      std::unique_lock lock(mutex_);
      if (std::has_single_bit(++failures_)) {
        spdlog::error("reads the feed at {} afresh, after failure {}: {}", url_.address.to_string(),
                      failures_, error.what());
      }
      lock.unlock();
      std::this_thread::sleep_for(kRestAfterAFailure);
    }
  }
}

void Listener::read(const std::stop_token& stop) {
  FeedReader reader([&](std::span<std::uint8_t> out) { return receive(out, reader, stop); },
                    [this] { return dater_.read(heard_until_).date; });
  while (!stop.stop_requested()) {
    FeedPacket packet = reader.next();
    const std::scoped_lock lock(mutex_);
    if (packet.coded && !packet.sound_track) last_picture_ = packet.arrival;
    heard_.push(std::move(packet));
  }
}

// A listener that is behind finds the silences that it would have found on time.
std::optional<FeedDatagram> Listener::next_within(Duration patience, const std::stop_token& stop) {
  if (!coming_) coming_ = tap_.next(patience, stop);
  if (!coming_) read_until_ = std::chrono::steady_clock::now();
  if (!coming_ || coming_->arrival > heard_until_ + patience) {
    heard_until_ += patience;
    return std::nullopt;
  }
  read_until_ = heard_until_ = coming_->arrival;
  return std::exchange(coming_, std::nullopt);
}

// A datagram's MPEG-TS. Empty at a silence.
std::optional<Bytes> Listener::next_in_order(const std::stop_token& stop) {
  for (;;) {
    if (std::optional<Bytes> payload = rtp_.next_payload()) return payload;
    const bool is_waiting = rtp_.is_waiting();
    std::optional<FeedDatagram> next =
        next_within(is_waiting ? RtpSequencer::kPatience : FeedReader::kSilence, stop);
    if (!next && !is_waiting) return std::nullopt;
    if (!next) {
      rtp_.give_up_waiting();
    } else if (url_.source == 0 || next->sender == url_.source) {
      if (url_.is_rtp || is_rtp_of_mpeg_ts(next->bytes)) {
        rtp_.add(next->bytes, next->arrival);
      } else if (!copies_.is_copy(next->bytes)) {
        return std::move(next->bytes);
      }
    }
  }
}

// Empty at a silence.
void Listener::spool(ByteView datagram) {
  const Dater::Reading heard = dater_.read(heard_until_);
  spool_.add(heard.date + heard.best_correction(), datagram,
             heard.correction ? std::nullopt : std::optional(heard_until_));
}

std::size_t Listener::receive(std::span<std::uint8_t> out, FeedReader& reader,
                              const std::stop_token& stop) {
  while (unread_.empty()) {
    std::optional<Bytes> next = next_in_order(stop);
    if (next && next->empty()) continue;  // which is no silence
    if (!next) {
      spool({});
      return 0;
    }
    if (const Bytes pared = reader.pare(*next); !pared.empty()) spool(pared);
    datagram_ = std::move(*next);
    unread_ = datagram_;
  }
  return give_from(unread_, out);
}

}  // namespace kvod::capture
