#include "service/store/etcd/claims.h"

#include <gmock/gmock.h>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/kv_codec.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;
using testing::Pair;

kv::Result got_nothing() {
  kv::Result result;
  result.mutable_range();
  return result;
}
kv::Result got(const std::string& key, const std::string& value, std::int64_t revision) {
  kv::Result result;
  result.mutable_range()->set_count(1);
  kv::Pair& pair = *result.mutable_range()->add_kvs();
  pair.set_key(key);
  pair.set_value(value);
  pair.set_mod_revision(revision);
  return result;
}
kv::Result was_put() {
  kv::Result result;
  result.mutable_put();
  return result;
}
kv::Result erased_one() {
  kv::Result result;
  result.mutable_erase()->set_deleted(1);
  return result;
}

kv::Transaction transaction_of(std::vector<Json> operations) {
  return to_transaction({{"success", std::move(operations)}});
}

// Of a transaction that made revision 9.
kv::TransactionResult answer_of(const std::vector<kv::Result>& results) {
  kv::TransactionResult answer;
  answer.mutable_header()->set_revision(9);
  answer.set_succeeded(true);
  answer.mutable_responses()->Add(results.begin(), results.end());
  return answer;
}

// The first key and the revision of each read.
auto asked_after(std::vector<Json> operations, const std::vector<kv::Result>& results) {
  const kv::Transaction request = transaction_of(std::move(operations));
  const kv::TransactionResult answer = answer_of(results);
  std::vector<std::pair<std::string, std::int64_t>> asked;
  for (const kv::Transaction& question :
       Claims(request, answer).questions(Claims::Asked::kAtOnce)) {
    EXPECT_LE(question.success_size(), kMaxOperations);
    for (const kv::Operation& read : question.success()) {
      asked.emplace_back(read.range().key(), read.range().revision());
    }
  }
  return asked;
}

TEST(Claims, AreOfTheBranchThatWasTaken) {
  kv::Result failed;
  *failed.mutable_transaction()->add_responses() = got_nothing();
  EXPECT_THAT(asked_after({when({exists("a")}, {put("b", "1")}, {get(one_key("c"))})}, {failed}),
              ElementsAre(Pair("c", 9)));
}

TEST(Claims, AReadOfWhatWasThenChangedIsOfTheRevisionBefore) {
  EXPECT_THAT(asked_after({get(keys_under("a/")), put("a/1", "1"), get(one_key("a/1"))},
                          {got_nothing(), was_put(), got_nothing()}),
              ElementsAre(Pair("a/", 8), Pair("a/1", 9), Pair("a/1", 9)));
}

TEST(Claims, NoneIsMadeOfWhatNoRevisionShows) {
  EXPECT_THAT(asked_after({put("a/1", "1"), get(one_key("a/1")), erase(keys_under("a/"))},
                          {was_put(), got_nothing(), erased_one()}),
              ElementsAre(Pair("a/", 9)));
}

TEST(Claims, ManyAreAskedInSeveralTransactions) {
  const std::size_t many = kMaxOperations + 1;
  EXPECT_EQ(
      asked_after(std::vector(many, get(one_key("a"))), std::vector(many, got_nothing())).size(),
      many);
}

TEST(Claims, AreBorneOutOnlyByTheSameValuesAtTheSameRevisions) {
  const kv::Transaction request = transaction_of(
      {put("a", "1"), get(one_key("b")), erase(one_key("c")), when({exists("d")}, {})});
  kv::Result held;
  held.mutable_transaction()->set_succeeded(true);
  const kv::TransactionResult answer = answer_of({was_put(), got("b", "2", 4), erased_one(), held});
  const Claims claims(request, answer);
  const std::vector truth{got("a", "1", 9), got("b", "2", 4), got_nothing(), held};
  EXPECT_TRUE(claims.are_borne_out_by(std::array{answer_of(truth)}));

  kv::Result failed;
  failed.mutable_transaction();
  const std::vector<std::pair<std::size_t, kv::Result>> lies{
      {0, got("a", "0", 9)}, {0, got("a", "1", 8)}, {0, got("A", "1", 9)},
      {0, got_nothing()},    {1, got("b", "0", 4)}, {1, got("b", "2", 5)},
      {1, got_nothing()},    {2, got("c", "3", 1)}, {3, failed}};
  for (const auto& [place, lie] : lies) {
    std::vector told = truth;
    told[place] = lie;
    EXPECT_FALSE(claims.are_borne_out_by(std::array{answer_of(told)})) << place;
  }
}

TEST(Claims, AreNeverMadeOfAnAnswerThatDoesNotFitItsRequest) {
  const kv::Transaction request = transaction_of({put("a", "1")});
  const auto parse = [&](const std::vector<kv::Result>& results) {
    parse_result(answer_of(results).SerializeAsString(), request);
  };
  EXPECT_NO_THROW(parse({was_put()}));
  EXPECT_THROW(parse({}), Unanswered);
  EXPECT_THROW(parse({got_nothing()}), Unanswered);
  EXPECT_THROW(parse({was_put(), was_put()}), Unanswered);
}

}  // namespace
}  // namespace kvod::store
