#include "operate/cluster/service_groups.h"

#include <gmock/gmock.h>

#include "base/core/error.h"

namespace kvod::cluster {
namespace {

std::vector<ServiceGroup> read(const toml::table& document) {
  return read_service_groups(config::Table(document).tables("service_group"),
                             {Node{.hub = "east"}, Node{.hub = "west"}});
}

std::vector<ServiceGroup> read_after_elm(const std::string& entry) {
  return read(
      config::parse("service_group = [{name = 'elm', hub = 'east', subnets = ['10.8.0.0/20', "
                    "'10.9.0.7/32'], streams = 100}, {" +
                        entry + "}]",
                    "test"));
}

TEST(ServiceGroupEntries, PlaceEachBoxByItsAddressAndAreWrittenAsRead) {
  const auto groups =
      read_after_elm("name = 'oak', hub = 'west', subnets = ['0.0.0.0/0'], streams = 7.5");
  EXPECT_EQ(find_service_group(groups, 0x0A080FFF)->name, "elm");
  EXPECT_EQ(find_service_group(groups, 0x0A090007)->name, "elm");
  EXPECT_EQ(find_service_group(groups, 0x0A081000)->name, "oak");
  EXPECT_EQ(find_service_group(std::span(groups).first(1), 0x0A090008), nullptr);
  EXPECT_EQ(read(toml::table{{"service_group", write_service_groups(groups)}}), groups);
}

TEST(ServiceGroupEntries, ThatAreWrongAreRefusedWithTheirKey) {
  const auto expect_refusal = [](const std::string& entry, const char* words) {
    EXPECT_THAT([&] { read_after_elm(entry); },
                testing::ThrowsMessage<UsageError>(testing::HasSubstr(words)))
        << entry;
  };
  const std::string oak = "name = 'oak', hub = 'east', streams = 9, subnets = ";
  for (const char* subnet : {"10.1.0.0", "10.1.0.0/33", "10.1.0.0/-1", "10.1.0/24", "10.1.0.0:1/24",
                             "::/0", "", "1.0.0.0/8/8"}) {
    expect_refusal(oak + "['" + subnet + "']", "is not an IPv4 subnet");
  }
  expect_refusal(oak + "[]", "subnets: must list at least one");
  expect_refusal(oak + "['10.1.0.1/24']", "is an address in 10.1.0.0/24");
  expect_refusal(oak + "['10.8.4.0/24']", "overlaps 10.8.0.0/20 of \"elm\"");
  expect_refusal(oak + "['10.0.0.0/8']", "overlaps 10.8.0.0/20");
  const std::string rest = "subnets = ['10.1.0.0/24'], ";
  expect_refusal(rest + "name = 'elm', hub = 'east', streams = 9", "name: is used twice");
  expect_refusal(rest + "name = 'oak', hub = 'north', streams = 9", "hub: no access node");
  expect_refusal(rest + "name = 'oak', hub = 'east'", "streams:");
}

}  // namespace
}  // namespace kvod::cluster
