#include "client/gateway/hls/cmcd.h"

#include <gtest/gtest.h>

namespace kvod::gateway::hls {
namespace {

TEST(Cmcd, ReadsTheBufferAndStarvationOfBothVersions) {
  const std::pair<const char*, Cmcd> cases[] = {{"", {}},
                                                {"bl=21300,br=3200", {21.3}},
                                                {"bl=(21300),bs,v=2", {21.3, true}},
                                                {"bl=(900;a 21300;v), bs=?0", {21.3}},
                                                {R"(cid="a\",bs,bl=5",bl=0)", {0}},
                                                {"bl=(0),sta=k,v=2", {0, false, true}},
                                                {"bl=(0),sta=r,v=2", {0}},
                                                {"bl=-5,tbl=7,bsa=2", {}},
                                                {"bl=99999999999999999999", {}}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(Cmcd::parse(text), expected) << text;
}

}  // namespace
}  // namespace kvod::gateway::hls
