#pragma once

#include <mutex>
#include <thread>

#include "film/capture/feed/backlog.h"
#include "film/capture/feed/copy_filter.h"
#include "film/capture/feed/dater.h"
#include "film/capture/feed/port.h"
#include "film/capture/feed/rtp.h"
#include "film/capture/feed/spool.h"

namespace kvod::capture {

// Hears one feed on a thread of its own, so that no wait of the recorder's loses a datagram.
class Listener {
 public:
  // Keeps the references. Throws Error.
  Listener(Ports& ports, const FeedUrl& url, Spool& spool, Dater::AgreedDate agreed_date);

  // What has come since the last call. From any thread, like the next two. Dates are right only
  // once there is an agreed one.
  Backlog take();
  std::optional<Date> last_picture() const;
  // What this recorder has itself lost of the feed, in words. Empty if nothing.
  std::string losses() const;
  // Whether the feed is not needed, and all that came while it was has been read. A recorder that
  // was held up across the end still has some of the programme in its socket. For one thread.
  bool may_let_go(bool is_needed);

 private:
  void listen(const std::stop_token& stop);
  void read(const std::stop_token& stop);
  std::optional<FeedDatagram> next_within(Duration patience, const std::stop_token& stop);
  std::optional<Bytes> next_in_order(const std::stop_token& stop);
  std::size_t receive(std::span<std::uint8_t> out, FeedReader& reader, const std::stop_token& stop);
  void spool(ByteView datagram);

  FeedUrl url_;
  Spool& spool_;
  Dater dater_;
  Tap tap_;
  RtpSequencer rtp_;
  CopyFilter copies_;
  std::optional<FeedDatagram> coming_;                   // after a silence that has yet to be told
  Time heard_until_ = std::chrono::steady_clock::now();  // the latest datagram, or silence
  Bytes datagram_;
  ByteView unread_;
  std::atomic<Time> read_until_;  // all that came before has been read
  std::optional<Time> needed_until_;
  mutable std::mutex mutex_;  // guards the next three
  Backlog heard_;
  std::optional<Date> last_picture_;
  std::uint64_t failures_ = 0;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::capture
