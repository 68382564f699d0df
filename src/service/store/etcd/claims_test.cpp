#include "service/store/etcd/claims.h"

#include <gmock/gmock.h>

namespace kvod::store {
namespace {

using testing::ElementsAre;
using testing::Pair;

Json got_nothing() { return {{"response_range", Json::object()}}; }
Json was_put() { return {{"response_put", Json::object()}}; }
Json erased_one() { return {{"response_delete_range", {{"deleted", "1"}}}}; }

// The first key and the revision of each read, after a transaction that made revision 9.
auto asked_after(std::vector<Json> operations, std::vector<Json> results) {
  const Claims claims(
      {{"success", std::move(operations)}},
      {{"header", {{"revision", "9"}}}, {"succeeded", true}, {"responses", std::move(results)}});
  std::vector<std::pair<std::string, std::uint64_t>> asked;
  for (const Json& question : claims.questions()) {
    EXPECT_LE(question.at("success").size(), kMaxOperations);
    for (const Json& read : question.at("success")) {
      asked.emplace_back(bytes_in(read.front(), "key"), number_in(read.front(), "revision"));
    }
  }
  EXPECT_EQ(claims.expected().size(), asked.size());
  return asked;
}

TEST(Claims, AreOfTheBranchThatWasTaken) {
  const Json failed{{"response_txn", {{"responses", Json::array({got_nothing()})}}}};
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

}  // namespace
}  // namespace kvod::store
