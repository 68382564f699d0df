#include "base/core/json.h"

#include <gmock/gmock.h>

namespace kvod {
namespace {

TEST(ParseJson, RefusesDeepNestingByNameAndCountsNoBracketOfAText) {
  const std::string opening(200'000, '[');
  EXPECT_THAT([&] { parse_json(R"(["\\", )" + opening + std::string(200'001, ']')); },
              testing::ThrowsMessage<Error>("JSON is nested more than 64 deep"));
  EXPECT_EQ(parse_json(R"(["\")" + opening + R"("])")[0], '"' + opening);
  EXPECT_THROW(parse_json("{"), Error);
}

}  // namespace
}  // namespace kvod
