#include "client/gateway/pass.h"

#include <gtest/gtest.h>

namespace kvod::gateway {
namespace {

const auth::Keys kBefore = auth::Keys::from_seed(1);
const auth::Keys kAfter = auth::Keys::from_seed(2);

Pass any_pass() {
  return {auth::Token::issue(kBefore, {SubscriberId{1}, {}, auth::Terms{.screen = 1}}),
          "granted!!"};
}

TEST(Pass, GivesBackItsTokenAndGrantOnlyToAGateway) {
  const std::string text = any_pass().to_string();
  const Pass read = Pass::parse(text, kBefore).value();
  EXPECT_EQ(read.token.to_string(), any_pass().token.to_string());
  EXPECT_EQ(read.grant, any_pass().grant);
  EXPECT_FALSE(auth::Token::parse(text.substr(0, text.find('.')))->is_genuine(kBefore));
  EXPECT_FALSE(Pass::parse(any_pass().token.to_string() + text.substr(text.find('.')), kBefore));
}

TEST(Pass, IsRefusedIfAnyLetterIsChangedOrItIsCutShort) {
  const std::string text = any_pass().to_string();
  for (std::size_t at = 0; at < text.size(); ++at) {
    EXPECT_FALSE(Pass::parse(text.substr(0, at), kBefore)) << at;
    for (int letter = 0; letter < 256; ++letter) {
      std::string changed = text;
      changed[at] = static_cast<char>(letter);
      ASSERT_EQ(Pass::parse(changed, kBefore).has_value(), changed == text) << changed;
    }
  }
}

TEST(Pass, OutlastsAChangeOfTheClusterKeyButNotItsBillingKey) {
  const std::string text = any_pass().to_string();
  auth::Keys keys{{kAfter.billing.current, kBefore.billing.current}, kAfter.cluster};
  EXPECT_TRUE(Pass::parse(text, keys));
  EXPECT_EQ(billing_key_of(any_pass().token, keys), kBefore.billing.current);
  keys.billing.previous.reset();
  EXPECT_FALSE(Pass::parse(text, keys));
  EXPECT_FALSE(billing_key_of(any_pass().token, keys));
}

TEST(Pass, MarksAProtectionForOneViewingAlone) {
  Pass pass = any_pass();
  pass.begun_under = pass.mark_of(std::nullopt, kBefore);
  EXPECT_EQ(Pass::parse(pass.to_string(), kBefore).value().begun_under, pass.begun_under);
  EXPECT_NE(pass.mark_of(Protection{}, kBefore), pass.begun_under);
  pass.grant = "a later one";
  EXPECT_NE(pass.mark_of(std::nullopt, kBefore), pass.begun_under);
}

}  // namespace
}  // namespace kvod::gateway
