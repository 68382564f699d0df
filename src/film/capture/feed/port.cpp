#include "film/capture/feed/port.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <functional>
#include <set>

#include "film/capture/feed/socket.h"

namespace kvod::capture {
namespace {

// A tap whose reader is further behind drops what comes, as a socket would.
constexpr std::size_t kMostWaitingBytes = 64 << 20;

std::size_t cost_of(ByteView datagram) { return sizeof(FeedDatagram) + datagram.size(); }

}  // namespace

class Ports::Port {
 public:
  Port(const FeedUrl& url, std::uint32_t own_ip)
      : url_(url),
        own_ip_(own_ip),
        socket_(open_socket(url, own_ip)),
        thread_(std::bind_front(&Port::receive, this)) {}

  void add(Tap& tap) {
    const std::scoped_lock lock(mutex_);
    taps_.insert(&tap);
  }
  // Returns how many are left.
  std::size_t remove(Tap& tap) {
    const std::scoped_lock lock(mutex_);
    taps_.erase(&tap);
    return taps_.size();
  }

 private:
  void receive(const std::stop_token& stop) {
    // Linux wakes the reader even of a socket that is not connected.
    const std::stop_callback wake(stop, [this] { shutdown(socket_.get(), SHUT_RD); });
    SocketReader reader(socket_, opened_);
    Bytes datagram(UINT16_MAX);
    while (!stop.stop_requested()) {
      const std::optional<Receipt> got = reader.read(datagram);
      if (!got) mend();
      if (!got || got->bytes == 0) continue;
      const std::scoped_lock lock(mutex_);
      for (Tap* tap : taps_) {
        tap->deliver(got->sender, ByteView(datagram).first(got->bytes), got->arrival);
      }
    }
  }

  void mend() try { join_again(socket_, url_, own_ip_); } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }

  FeedUrl url_;
  std::uint32_t own_ip_;
  const Time opened_ = std::chrono::steady_clock::now();
  os::Descriptor socket_;
  std::mutex mutex_;  // guards the next
  std::set<Tap*> taps_;
  std::jthread thread_;  // last, so that it ends first
};

Ports::Ports(std::uint32_t own_ip) : own_ip_(own_ip) {}

Ports::~Ports() = default;

// A group's sender and interface belong to the socket's membership.
Ports::Name Ports::name_of(const FeedUrl& url) {
  const bool is_group = url.address.is_multicast();
  return {url.address.ip, url.address.port, is_group ? url.source : 0,
          is_group ? url.interface : 0};
}

void Ports::attach(const FeedUrl& url, Tap& tap) {
  const std::scoped_lock lock(mutex_);
  const Name name = name_of(url);
  if (!open_.contains(name)) open_.emplace(name, std::make_unique<Port>(url, own_ip_));
  open_.at(name)->add(tap);
}

void Ports::detach(const FeedUrl& url, Tap& tap) {
  const std::scoped_lock lock(mutex_);
  const auto port = open_.find(name_of(url));
  if (port->second->remove(tap) == 0) open_.erase(port);
}

Tap::Tap(Ports& ports, const FeedUrl& url) : ports_(ports), url_(url) { ports.attach(url, *this); }

Tap::~Tap() { ports_.detach(url_, *this); }

std::optional<FeedDatagram> Tap::next(Duration patience, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  arrived_.wait_for(lock, stop, patience, [this] { return !waiting_.empty(); });
  if (waiting_.empty() || stop.stop_requested()) return std::nullopt;
  FeedDatagram oldest = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= cost_of(oldest.bytes);
  return oldest;
}

std::uint64_t Tap::dropped() const {
  const std::scoped_lock lock(mutex_);
  return dropped_;
}

void Tap::deliver(std::uint32_t sender, ByteView bytes, Time arrival) {
  const std::scoped_lock lock(mutex_);
  if (waiting_bytes_ > kMostWaitingBytes) {
    ++dropped_;
    return;
  }
  waiting_bytes_ += cost_of(bytes);
  waiting_.push_back({sender, Bytes(bytes.begin(), bytes.end()), arrival});
  arrived_.notify_one();
}

}  // namespace kvod::capture
