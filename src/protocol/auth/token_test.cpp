#include "protocol/auth/token.h"

#include <gmock/gmock.h>
#include <sodium.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <fstream>

#include "base/core/crowd_subscribers.h"
#include "base/core/error.h"
#include "base/core/random.h"
#include "protocol/auth/grant.h"

namespace kvod::auth {
namespace {

using namespace std::chrono_literals;

const Keys kKeys = Keys::from_seed(1);
const Claim kClaim{SubscriberId{42}, WallTime(1'800'000'000s)};

TEST(Token, SurvivesBeingWrittenDown) {
  const auto token = Token::parse(Token::issue(kKeys, kClaim).to_string() + "\r\n");
  ASSERT_TRUE(token);
  EXPECT_EQ(token->claim, kClaim);
  EXPECT_TRUE(token->is_genuine(kKeys));
  EXPECT_FALSE(token->is_genuine(Keys::from_seed(2)));
}

TEST(Token, NoMutationIsGenuine) {
  const std::string good = Token::issue(kKeys, kClaim).to_string();
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string text = good;
    text[random.below(text.size())] ^= static_cast<char>(1 + random.below(255));
    if (random.chance(0.2)) text.resize(random.below(2 * text.size()), 'A');
    const auto token = Token::parse(text);
    ASSERT_FALSE(token && token->is_genuine(kKeys)) << text;
  }
}

TEST(Token, ThatBillingMakesForACrowdsSubscriberIsNotGenuine) {
  const Keys keys = Keys::generate();
  const auto as_billing_would = [&](SubscriberId subscriber) {
    std::array<std::uint8_t, 17> claim{1};
    boost::endian::store_big_u64(&claim[1], raw(subscriber));
    Token token{{subscriber}};
    crypto_auth_hmacsha256(token.signature.data(), claim.data(), claim.size(),
                           keys.billing.current.data());
    return token;
  };
  EXPECT_TRUE(as_billing_would(SubscriberId{kFirstCrowdSubscriber - 1}).is_genuine(keys));
  EXPECT_FALSE(as_billing_would(first_of_crowd(0)).is_genuine(keys));
  EXPECT_FALSE(as_billing_would(first_of_crowd(kCrowds - 1)).is_genuine(keys));
  EXPECT_TRUE(as_billing_would(first_of_crowd(kCrowds)).is_genuine(keys));
}

TEST(Claim, StopsAdmittingAtExpiryButLetsASessionGoOn) {
  EXPECT_TRUE(kClaim.admits(kClaim.expires - 1s));
  EXPECT_FALSE(kClaim.admits(kClaim.expires));
  EXPECT_TRUE(kClaim.continues(kClaim.expires + 30h));
  EXPECT_FALSE(kClaim.continues(kClaim.expires + Claim::kGrace));
}

constexpr ScreenId kScreen{SubscriberId{1}, 4};
constexpr Grant::Date kEvening{500'000h};
constexpr Grant kGrant{TitleId{2}, 3, kEvening, kEvening + 12h, 5, kEvening + 1h};

TEST(Grant, HoldsForOneScreenAndTitleAndOnlyUnchanged) {
  const std::string bytes = GrantSigner(kKeys).sign(kGrant, kScreen);
  const GrantSigner elsewhere(kKeys);
  EXPECT_EQ(elsewhere.verify(bytes, kScreen, TitleId{2}), kGrant);
  EXPECT_FALSE(elsewhere.verify(bytes, {SubscriberId{9}, 4}, TitleId{2}));
  EXPECT_FALSE(elsewhere.verify(bytes, {SubscriberId{1}, 9}, TitleId{2}));
  EXPECT_FALSE(elsewhere.verify(bytes, kScreen, TitleId{9}));
  EXPECT_FALSE(GrantSigner(Keys::from_seed(2)).verify(bytes, kScreen, TitleId{2}));
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    std::string changed = bytes;
    changed[at] ^= static_cast<char>(0x80);
    EXPECT_FALSE(elsewhere.verify(changed, kScreen, TitleId{2})) << at;
    EXPECT_FALSE(elsewhere.verify(bytes.substr(0, at), kScreen, TitleId{2})) << at;
  }
}

TEST(LinkSigner, RefusesAnyChangeAndAnyOtherCluster) {
  const LinkSigner signer(kKeys);
  Bytes datagram{1, 2, 3};
  signer.sign(datagram);
  EXPECT_THAT(signer.verify(datagram).value(), testing::ElementsAre(1, 2, 3));
  EXPECT_FALSE(LinkSigner(Keys::from_seed(2)).verify(datagram));
  for (std::size_t at = 0; at < datagram.size(); ++at) {
    Bytes changed = datagram;
    changed[at] ^= 1;
    EXPECT_FALSE(signer.verify(changed));
    EXPECT_FALSE(signer.verify(ByteView(datagram).first(at)));
  }
}

// The stages of changing both keys, and then changing them again. Neighbors in it must agree.
std::vector<Keys> stages_of_rotation() {
  std::vector<Keys> stages{kKeys};
  for (int round = 0; round < 2; ++round) {
    Keys keys = stages.back();
    rotate(keys.cluster);
    rotate(keys.billing);
    stages.push_back(keys);
    stages.push_back({{keys.billing.current}, {keys.cluster.current}});
  }
  return stages;
}

TEST(Rotation, NodesTrustEachOtherExactlyWhileTheyShareAKey) {
  const std::vector<Keys> stages = stages_of_rotation();
  for (const Keys& ours : stages) {
    for (const Keys& theirs : stages) {
      const bool shared = std::ranges::any_of(ours.cluster.all(), [&](const Key& key) {
        return std::ranges::count(theirs.cluster.all(), key) > 0;
      });
      Bytes datagram{1, 2, 3};
      LinkSigner(theirs).sign(datagram);
      EXPECT_EQ(LinkSigner(ours).verify(datagram).value_or(ByteView()).size(), shared ? 3 : 0);
      const std::string grant = GrantSigner(theirs).sign(kGrant, kScreen);
      EXPECT_EQ(GrantSigner(ours).verify(grant, kScreen, kGrant.title).has_value(), shared);
    }
  }
}

TEST(Rotation, OldTokensAndTheOldPasswordWorkUntilTheirKeyIsDropped) {
  const std::vector<Keys> stages = stages_of_rotation();
  const Token token = Token::issue(stages[0], kClaim);
  const std::string header = "Bearer " + admin_password(stages[0]);
  EXPECT_TRUE(token.is_genuine(stages[1]) && is_admin(stages[1], header));
  EXPECT_FALSE(token.is_genuine(stages[2]) || is_admin(stages[2], header));
  EXPECT_TRUE(Token::issue(stages[1], kClaim).is_genuine(stages[2]));
}

TEST(Admin, NeedsThisClustersPassword) {
  EXPECT_TRUE(is_admin(kKeys, "Bearer " + admin_password(kKeys)));
  EXPECT_FALSE(is_admin(kKeys, "Bearer " + admin_password(Keys::from_seed(2))));
  EXPECT_FALSE(is_admin(kKeys, "Bearer " + Token::issue(kKeys, kClaim).to_string()));
  EXPECT_FALSE(is_admin(kKeys, "Bearer "));
  EXPECT_FALSE(is_admin(kKeys, ""));
}

class KeyFile : public testing::Test {
 protected:
  ~KeyFile() override { std::filesystem::remove(file); }
  const std::filesystem::path file = fmt::format("{}kvod-keys-{}", testing::TempDir(), getpid());
};

TEST_F(KeyFile, IsPrivateAndNeverReplaced) {
  using std::filesystem::perms;
  const Keys keys = Keys::generate();
  keys.save(file);
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THROW(Keys::generate().save(file), Error);
  EXPECT_EQ(Keys::load(file), keys);
}

TEST_F(KeyFile, KeepsPreviousKeysAndOtherLines) {
  const Keys keys = stages_of_rotation()[1];
  const std::string text = keys.to_text("# ask Ann\n" + stages_of_rotation()[3].to_text());
  EXPECT_EQ(text, keys.to_text() + "# ask Ann\n");
  std::ofstream(file) << text;
  EXPECT_EQ(Keys::load(file), keys);

  std::ofstream(file) << kKeys.to_text("") << "previous_cluster = \"abc\"\n";
  EXPECT_THROW(Keys::load(file), Error);
}

TEST_F(KeyFile, MayComeFromWindows) {
  const std::string digits(64, 'A');
  std::ofstream(file) << "\xEF\xBB\xBF" << "billing=\"" << digits << "\"\r\ncluster = \"" << digits
                      << "\"\r\n";
  EXPECT_EQ(Keys::load(file).cluster.current[31], 0xAA);
}

TEST_F(KeyFile, AnOldKeyKeptBesideTheNewOneIsNotUsed) {
  const std::string was = '"' + std::string(64, '1') + "\"\n";
  const std::string is = '"' + std::string(64, '2') + "\"  # since May\n";
  std::ofstream(file) << "# billing = " << was << "billing = " << is << "old_cluster = " << was
                      << "  cluster = " << is;
  EXPECT_EQ(Keys::load(file).billing.current[0], 0x22);
  EXPECT_EQ(Keys::load(file).cluster.current[0], 0x22);
}

TEST_F(KeyFile, NamesTheKeyThatIsBroken) {
  std::ofstream(file) << "billing = \"" << std::string(64, 'a') << "\"\ncluster = \"abc\"\n";
  EXPECT_THAT([&] { Keys::load(file); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no line cluster")));
}

}  // namespace
}  // namespace kvod::auth
