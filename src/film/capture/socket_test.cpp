// Feeds on a machine with several networks.
#include "film/capture/feed/socket.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "film/capture/feed/port.h"

namespace kvod::capture {
namespace {

using namespace std::chrono_literals;

void shell(const std::string& script) {
  ASSERT_EQ(std::system(("PATH=$PATH:/usr/sbin; " + script).c_str()), 0) << script;
}

// This machine is 10.N.0.1 on it.
void add_network(int number) {
  shell(
      fmt::format("ip link add feed{0} type veth peer name far{0} && ip link set far{0} up && "
                  "ip address add 10.{0}.0.1/24 dev feed{0} && ip link set feed{0} up",
                  number));
}

// A process with threads cannot make a user namespace, so the test is started again inside one.
void with_networks_7_and_8(const std::function<void()>& test) {
  if (std::getenv("KVOD_OWN_NETWORKS") == nullptr) {
    return shell(
        fmt::format("unshare -rn env -u GTEST_TOTAL_SHARDS -u GTEST_SHARD_INDEX -u GTEST_OUTPUT "
                    "KVOD_OWN_NETWORKS=1 '{}' --gtest_filter=FeedSocket.{}",
                    std::filesystem::read_symlink("/proc/self/exe").string(),
                    testing::UnitTest::GetInstance()->current_test_info()->name()));
  }
  add_network(7);
  add_network(8);
  test();
}

FeedUrl group_at(const std::string& local) {
  return FeedUrl::parse("udp://239.1.1.1:5000?localaddr=" + local);
}

// Sends the network's number to the group.
void send_on(std::uint8_t network) {
  const FeedUrl url = group_at(fmt::format("10.{}.0.1", network));
  const os::Descriptor fd(socket(AF_INET, SOCK_DGRAM, 0));
  const in_addr from{htonl(url.interface)};
  ASSERT_EQ(setsockopt(fd.get(), IPPROTO_IP, IP_MULTICAST_IF, &from, sizeof from), 0);
  const sockaddr_in to{AF_INET, htons(url.address.port), {htonl(url.address.ip)}};
  ASSERT_EQ(sendto(fd.get(), &network, 1, 0, reinterpret_cast<const sockaddr*>(&to), sizeof to), 1);
}

Bytes next_at(Tap& tap, Duration patience = 30s) {
  return tap.next(patience, {}).value_or(FeedDatagram{}).bytes;
}

TEST(FeedSocket, HearsAGroupOnlyFromItsOwnNetwork) {
  with_networks_7_and_8([] {
    Ports ports(0);
    Tap seven(ports, group_at("10.7.0.1"));
    Tap eight(ports, group_at("10.8.0.1"));
    send_on(8);
    EXPECT_EQ(next_at(eight), Bytes{8});
    send_on(7);
    EXPECT_EQ(next_at(seven), Bytes{7});
  });
}

TEST(FeedSocket, JoinsAgainWhenItsInterfaceIsMadeAnew) {
  with_networks_7_and_8([] {
    Ports ports(0);
    Tap tap(ports, group_at("10.7.0.1"));
    shell("ip link delete feed7");
    add_network(7);
    Bytes heard;
    for (int tries = 0; tries < 300 && heard.empty(); ++tries) {
      send_on(7);
      heard = next_at(tap, 100ms);
    }
    EXPECT_EQ(heard, Bytes{7});
  });
}

TEST(FeedSocket, TakesAnotherRecordersAddressForItsNetwork) {
  with_networks_7_and_8([] {
    EXPECT_TRUE(is_within_reach(group_at("10.8.0.2")));
    EXPECT_FALSE(is_within_reach(group_at("10.9.0.2")));
    Ports ports(0);
    Tap tap(ports, group_at("10.8.0.2"));
    send_on(8);
    EXPECT_EQ(next_at(tap), Bytes{8});
  });
}

TEST(FeedSocket, ForAllAddressesNeitherShutsOutAGroupNorHearsIt) {
  with_networks_7_and_8([] {
    Ports ports(0);
    Tap all(ports, FeedUrl::parse("udp://0.0.0.0:5000"));
    Tap group(ports, group_at("10.7.0.1"));
    send_on(7);
    EXPECT_EQ(next_at(group), Bytes{7});
    EXPECT_EQ(next_at(all, 200ms), Bytes{});
  });
}

}  // namespace
}  // namespace kvod::capture
