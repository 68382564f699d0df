#include "film/capture/feed/port.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/core/error.h"
#include "base/os/descriptor.h"

namespace kvod::capture {
namespace {

// An address on loopback that is this process's own, since tests run side by side.
FeedUrl own_url() { return {.address = {0x7F80'0000U + static_cast<unsigned>(getpid()), 5004}}; }

void send_byte(std::uint8_t byte) {
  const os::Descriptor fd(socket(AF_INET, SOCK_DGRAM, 0));
  const Address to = own_url().address;
  const sockaddr_in at{AF_INET, htons(to.port), {htonl(to.ip)}};
  ASSERT_EQ(sendto(fd.get(), &byte, 1, 0, reinterpret_cast<const sockaddr*>(&at), sizeof at), 1);
}

Bytes next_at(Tap& tap) {
  return tap.next(std::chrono::seconds(60), {}).value_or(FeedDatagram{}).bytes;
}

TEST(Ports, OrdersShareAUnicastPortAndTheLastFreesIt) {
  Ports ports(0);
  Ports another_process(0);
  auto first = std::make_unique<Tap>(ports, own_url());
  auto second = std::make_unique<Tap>(ports, own_url());
  send_byte(1);
  EXPECT_EQ(next_at(*first), Bytes{1});
  first.reset();
  send_byte(2);
  EXPECT_EQ(next_at(*second), Bytes{1});
  EXPECT_EQ(next_at(*second), Bytes{2});
  EXPECT_THROW(Tap(another_process, own_url()), Error);
  second.reset();
  EXPECT_NO_THROW(Tap(another_process, own_url()));
}

TEST(Ports, ATapCountsWhatItsReaderWasTooSlowFor) {
  Ports ports(0);
  Tap tap(ports, own_url());
  const Bytes megabyte(1 << 20);
  for (int count = 0; count < 70; ++count) tap.deliver(0, megabyte);
  EXPECT_EQ(tap.dropped(), 6);
}

}  // namespace
}  // namespace kvod::capture
