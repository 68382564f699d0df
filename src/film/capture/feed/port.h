#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/core/time.h"
#include "film/capture/feed/url.h"

namespace kvod::capture {

struct FeedDatagram {
  std::uint32_t sender = 0;
  Bytes bytes;
  Time arrival;
};

class Tap;

// A recorder's sockets. Only one socket can have a unicast port, so all the orders for an address
// share one, which is open for as long as it has a tap.
class Ports {
 public:
  // A group is joined at `own_ip`, unless its URL names another.
  explicit Ports(std::uint32_t own_ip);
  ~Ports();

 private:
  friend class Tap;
  class Port;
  using Name = std::tuple<std::uint32_t, std::uint16_t, std::uint32_t, std::uint32_t>;

  static Name name_of(const FeedUrl& url);
  void attach(const FeedUrl& url, Tap& tap);
  void detach(const FeedUrl& url, Tap& tap);

  std::uint32_t own_ip_;
  std::mutex mutex_;  // guards the next
  std::map<Name, std::unique_ptr<Port>> open_;
};

// One order's copy of the datagrams that come to an address.
class Tap {
 public:
  // Keeps the reference. Throws Error if the address cannot be had.
  Tap(Ports& ports, const FeedUrl& url);
  Tap(const Tap&) = delete;
  ~Tap();

  // Empty if none comes in time.
  std::optional<FeedDatagram> next(Duration patience, const std::stop_token& stop);
  void deliver(std::uint32_t sender, ByteView bytes, Time arrival);  // from the socket's thread
  std::uint64_t dropped() const;  // datagrams, since the reader was too far behind

 private:
  Ports& ports_;
  FeedUrl url_;
  mutable std::mutex mutex_;  // guards the next three
  std::deque<FeedDatagram> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::uint64_t dropped_ = 0;
  std::condition_variable_any arrived_;
};

}  // namespace kvod::capture
