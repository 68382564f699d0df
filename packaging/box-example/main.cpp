// A whole set-top box on plain sockets. It resumes a film, and writes it out as MPEG-TS:
//
//   box_example NODE_IP NODE_PORT TOKEN TITLE | mpv -
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <map>
#include <random>

#include "base/core/error.h"
#include "client/box/box.h"
#include "film/media/frames.h"

namespace {

using namespace kvod;
using namespace std::chrono_literals;

Time clock_now() { return std::chrono::steady_clock::now(); }

class Socket {
 public:
  explicit Socket(Address own = {}) : fd_(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)) {
    set(SOL_SOCKET, SO_REUSEADDR, own.is_multicast() ? 1 : 0);
    set(SOL_SOCKET, SO_RCVBUF, 1 << 20);
    const sockaddr_in name = name_of(own);
    std::ignore = ::bind(fd_, reinterpret_cast<const sockaddr*>(&name), sizeof name);
  }
  Socket(const Socket&) = delete;
  ~Socket() { ::close(fd_); }

  int fd() const { return fd_; }

  // A failure needs no care: the box notices what it does not hear, and asks for it by unicast.
  void join(Address group, Address source) const {
    ip_mreq_source membership{};
    membership.imr_multiaddr = name_of(group).sin_addr;
    membership.imr_sourceaddr = name_of(source).sin_addr;
    membership.imr_interface = Socket().own_ip_toward(source);
    set(IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP, membership);
  }

  void send(Address to, ByteView datagram) const {
    const sockaddr_in name = name_of(to);
    ::sendto(fd_, datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&name),
             sizeof name);
  }

  std::optional<std::pair<Address, Bytes>> receive() const {
    Bytes datagram(wire::kMaxDatagram);
    sockaddr_in from{};
    socklen_t length = sizeof from;
    const ssize_t size = ::recvfrom(fd_, datagram.data(), datagram.size(), 0,
                                    reinterpret_cast<sockaddr*>(&from), &length);
    if (size <= 0) return std::nullopt;
    datagram.resize(size);
    return std::pair(Address{ntohl(from.sin_addr.s_addr), ntohs(from.sin_port)},
                     std::move(datagram));
  }

 private:
  static sockaddr_in name_of(Address address) {
    return {AF_INET, htons(address.port), {htonl(address.ip)}, {}};
  }

  in_addr own_ip_toward(Address peer) const {
    sockaddr_in name = name_of(peer);
    socklen_t length = sizeof name;
    std::ignore = ::connect(fd_, reinterpret_cast<const sockaddr*>(&name), length);
    ::getsockname(fd_, reinterpret_cast<sockaddr*>(&name), &length);
    return name.sin_addr;
  }

  template <typename Value>
  void set(int level, int option, const Value& value) const {
    ::setsockopt(fd_, level, option, &value, sizeof value);
  }

  int fd_;
};

// One socket for the box's own address, and one for each group.
class Line final : public wire::Network {
 public:
  Line() { sockets_.try_emplace(Address{}); }

  void send(Address to, ByteView datagram) override { sockets_.at({}).send(to, datagram); }
  void send(Address /*to*/, wire::Train /*train*/) override {}  // a box sends no film
  void join(Address group, Address source) override {
    leave(group);
    sockets_.try_emplace(group, group).first->second.join(group, source);
  }
  void leave(Address group) override { sockets_.erase(group); }

  // Gathers them first, because the box joins and leaves groups as it reads.
  std::vector<std::pair<Address, Bytes>> await_datagrams(Duration longest) const {
    std::vector<pollfd> waiting;
    waiting.reserve(sockets_.size());
    for (const auto& [address, socket] : sockets_) waiting.push_back({socket.fd(), POLLIN, 0});
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(longest);
    ::poll(waiting.data(), waiting.size(), static_cast<int>(wait.count()));
    std::vector<std::pair<Address, Bytes>> arrived;
    for (const auto& [address, socket] : sockets_) {
      while (auto datagram = socket.receive()) arrived.push_back(std::move(*datagram));
    }
    return arrived;
  }

 private:
  std::map<Address, Socket> sockets_;
};

struct Television final : box::Observer {
  void admitted(Time /*now*/, const Title& title, FrameIndex /*frame*/,
                std::span<const FrameIndex> /*bookmarks*/, AccessId /*node*/) override {
    cadence = title.timeline.cadence();
  }
  void refused(Time /*now*/, std::string_view reason) override { refusal = reason; }
  void closed(Time /*now*/, box::CloseReason reason) override {
    using enum box::CloseReason;
    if (reason == kDisplaced) refusal = "another screen of the household has taken over";
    if (reason == kBlocked || reason == kNotAllowed) refusal = "you may no longer watch this";
  }
  void gap(Time /*now*/, FrameIndex first, FrameIndex count, std::string_view reason) override {
    fmt::print(stderr, "Lost {} frames from {} on: {}\n", count, first, reason);
  }

  // A decoder needs a block from its key frame on, even if play begins in the middle.
  void presented(const box::FrameRun& run) override {
    const media::Frames frames = media::Frames::parse(*run.block).value();
    const FrameIndex key_frame = cadence.first_frame(cadence.block_of(run.first));
    for (FrameIndex frame = run.first == next ? next : key_frame; frame <= run.last; ++frame) {
      const ByteView bytes = frames[frame - key_frame];
      std::fwrite(bytes.data(), 1, bytes.size(), stdout);
    }
    next = run.last + 1;
  }

  Cadence cadence;
  FrameIndex next = 0;
  std::string refusal;
};

volatile std::sig_atomic_t switched_off = 0;

void watch(Address home, const std::string& token, const std::string& title) {
  Line line;
  Television television;
  std::random_device entropy;
  const std::uint64_t seed = std::uniform_int_distribution<std::uint64_t>()(entropy);
  box::Box box({.token = token, .access_nodes = {home}, .seed = seed, .every_frame = true}, line,
               television);
  box.open(clock_now(), title, std::nullopt);
  while (!box.finished()) {
    const Time now = clock_now();
    const Duration rest = std::clamp(box.deadline(), now, now + 100ms) - now;
    for (const auto& [from, datagram] : line.await_datagrams(rest)) {
      box.receive(clock_now(), from, datagram);
    }
    if (switched_off != 0) box.close(clock_now());
    if (clock_now() >= box.deadline()) box.advance(clock_now());
  }
  if (!television.refusal.empty()) throw Error("refused: {}", television.refusal);
}

}  // namespace

int main(int argc, char** argv) {
  for (const int signal : {SIGINT, SIGTERM, SIGPIPE}) {
    std::signal(signal, [](int) { switched_off = 1; });
  }
  try {
    in_addr ip{};
    if (argc != 5 || ::inet_pton(AF_INET, argv[1], &ip) != 1) {
      throw Error("usage: box_example NODE_IP NODE_PORT TOKEN TITLE");
    }
    watch({ntohl(ip.s_addr), static_cast<std::uint16_t>(std::stoi(argv[2]))}, argv[3], argv[4]);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
