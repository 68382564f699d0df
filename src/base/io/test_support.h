#pragma once

#include <gtest/gtest.h>

#include "base/io/udp.h"

// Real ports on the loopback interface.
namespace kvod::io {

inline constexpr Address kLoopback{0x7F000001, 0};

struct Listener : wire::Endpoint {
  explicit Listener(Udp& udp, Address address = kLoopback) : port(udp, address) {
    port.drive_among_many(*this);
  }
  void receive(Time now, Address from, ByteView datagram) override {
    heard.emplace_back(datagram.begin(), datagram.end());
    last_from = from;
    last_at = now;
    if (on_receive) on_receive();
  }
  void overwhelmed(Time) override { ++overwhelmings; }
  void advance(Time) override {}
  Time deadline() const override { return kNever; }

  std::vector<int> indexes() const {
    std::vector<int> result;
    result.reserve(heard.size());
    for (const Bytes& datagram : heard) result.push_back(wire::read_header(datagram)->index);
    return result;
  }

  Port port;
  std::vector<Bytes> heard;
  Address last_from;
  Time last_at;
  int overwhelmings = 0;
  std::function<void()> on_receive;
};

struct Idle final : wire::Endpoint {
  void receive(Time /*now*/, Address /*from*/, ByteView /*datagram*/) override {}
  void advance(Time /*now*/) override {}
  Time deadline() const override { return kNever; }
};

inline wire::BlockRef make_block(std::uint32_t bytes, std::uint64_t title = 7) {
  auto block = std::make_shared<wire::Block>(wire::BlockName{TitleId{title}}, wire::Shape{bytes});
  for (std::size_t slot = 0; slot < block->count(); ++slot) {
    std::ranges::fill(block->payload(slot), static_cast<std::uint8_t>(slot));
  }
  return block;
}

class UdpTest : public testing::Test {
 protected:
  void run_until(const std::function<bool()>& done) {
    const Time give_up = Loop::now() + std::chrono::seconds(30);
    Timer check(loop, [&](Time now) {
      if (done() || now > give_up) loop.stop();
      check.set(now + std::chrono::milliseconds(1));
    });
    check.set(Time());
    loop.run();
    ASSERT_TRUE(done());
  }

  // On a port number that `owner` holds, so that tests in parallel never share a group.
  static Address group(const Listener& owner, std::uint32_t index = 0) {
    return {0xEFFF0000 + index, owner.port.address().port};
  }

  Loop loop;
  Udp udp{loop, {}};
  const Bytes hello{1, 2, 3};
};

}  // namespace kvod::io
