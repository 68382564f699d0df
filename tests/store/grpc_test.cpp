// Transactions go by gRPC, and must mean what they do at etcd's own JSON gateway.
#include "base/core/random.h"
#include "real_store.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/kv_codec.h"

namespace kvod::store {
namespace {

Json without_headers(Json answer) {
  if (answer.is_object()) answer.erase("header");
  if (!answer.is_structured()) return answer;
  for (Json& part : answer) part = without_headers(std::move(part));
  return answer;
}

// etcd refuses a transaction that changes one key twice, so this changes only the one given.
Json draw_operation(Random& random, const std::string& key, int depth) {
  const std::string value(random.below(3), '\xff');
  Json range = random.below(2) == 0 ? one_key(key) : keys_under("key/");
  switch (random.below(depth < 2 ? 6 : 4)) {
    case 0:
    case 1:
      return put(key, value);
    case 2:
      return erase(one_key(key));
    case 3:
      range.update({{"limit", random.below(3)},
                    {"keys_only", random.below(3) == 0},
                    {"count_only", random.below(3) == 0}});
      return get(range);
    default:
      const std::array conditions{exists(key), has_value(key, value), last_changed(range, 0)};
      return when({conditions.at(random.below(3))}, {draw_operation(random, key, depth + 1)},
                  {draw_operation(random, key, depth + 1)});
  }
}

// The guard writes too, so two stores' revisions differ. Whether a pair has one must not.
Json without_revisions(const Json& answer) {
  Json flat = without_headers(answer).flatten();
  for (auto field = flat.begin(); field != flat.end(); ++field) {
    if (field.key().ends_with("_revision")) *field = true;
  }
  return flat;
}

Json transact(MemberLink& member, const Json& request) {
  return to_gateway_spelling(member.transact(to_transaction(request), kPatience));
}

class Grpc : public testing::Test {
 protected:
  Json by_grpc(const Json& request) { return client.call("/v3/kv/txn", request); }
  static Json by_gateway(Connection& member, const Json& request) {
    return parse_answer(member.post("/v3/kv/txn", request.dump(), kPatience));
  }

  RealStore store{1};
  Client client{store.start_all().config(), kPatience};
};

TEST_F(Grpc, AnswersAsTheGatewayDoes) {
  RealStore twin(1);
  Connection twins_gateway(twin.start_all().config(), twin.config().members[0]);
  MemberLink member(store.config(), 0, {});  // which repeats nothing
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    Json request;
    for (int key = 0; key < 4; ++key) {
      request["success"].push_back(draw_operation(random, fmt::format("key/{}", key), 0));
    }
    ASSERT_EQ(without_revisions(transact(member, request)),
              without_revisions(by_gateway(twins_gateway, request)))
        << request;
  }

  client.commit({put("key/0", "first")});
  client.commit({put("key/0", "second")});
  Connection gateway(store.config(), store.config().members[0]);
  const Json read = {{"success", Json::array({get(keys_under("key/"))})}};
  const Json ours = by_grpc(read);
  const Json theirs = by_gateway(gateway, read);
  EXPECT_EQ(without_headers(ours), without_headers(theirs));
  for (const char* field : {"cluster_id", "member_id", "raft_term"}) {
    EXPECT_EQ(ours.at("header").at(field), theirs.at("header").at(field));
  }
}

TEST_F(Grpc, CarriesMoreThanItsWindowsOnOneConnection) {
  const std::string value(1'200'000, 'x');
  MemberLink member(store.config(), 0, {});
  const auto run = [&](const Json& operation) {
    return transact(member, {{"success", Json::array({operation})}});
  };
  run(put("big", value));
  for (int read = 0; read < 230; ++read) {
    ASSERT_TRUE(run(get(one_key("big"))).contains("responses"));
  }
  EXPECT_TRUE(client.read("big").value().value == value);
}

// etcd refuses the first, and its gRPC library the second.
TEST_F(Grpc, TakesARequestThatIsTooLargeForARefusal) {
  for (const std::size_t bytes : {kMaxRequestBytes + 1, 2 * kMaxRequestBytes}) {
    const auto write = [&] { client.commit({put("big", std::string(bytes, 'x'))}); };
    EXPECT_THAT(write, testing::ThrowsMessage<Error>(testing::StartsWith("the store refused")));
  }
  EXPECT_FALSE(client.read("big"));
}

TEST_F(Grpc, TellsARefusalFromSilenceAndGoesOnAfterEither) {
  const std::int64_t old = client.commit({put("key", "old")}).revision;
  client.call("/v3/kv/compaction", {{"revision", client.commit({put("key", "new")}).revision}});
  EXPECT_THROW(client.scan("key", old, [](const Entry&) {}), Compacted);
  EXPECT_EQ(client.read("key").value().value, "new");

  Client hasty = Client::of_member(store.config(), 0, 0s);
  store.kill(0);
  EXPECT_THROW(hasty.read("key"), Unanswered);
  store.start_all();
  EXPECT_EQ(client.read("key").value().value, "new");
}

}  // namespace
}  // namespace kvod::store
