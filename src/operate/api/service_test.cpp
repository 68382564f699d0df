#include "operate/api/service.h"

#include <gmock/gmock.h>

#include <random>

#include "operate/api/page.h"
#include "service/store/etcd/connection.h"

namespace kvod::api {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string target_of(const Operation& operation) {
  std::string target;
  for (const std::string& part : operation.path) target += '/' + (part[0] == '{' ? "7" : part);
  return target;
}

// Each scope has a key whose secret is its name.
class Api : public testing::Test {
 protected:
  Api() {
    for (const std::string_view scope : kScopes) {
      keys.push_back({std::string(scope), {std::string(scope)}, ApiKey::hash_of(scope)});
    }
    gate.learn(now, keys);
  }

  Handlers stand_ins() {
    Handlers handlers;
    for (const Operation& operation : router.operations()) {
      if (operation.id == "describeApi") continue;
      if (!operation.scope.empty()) guarded.push_back(&operation);
      handlers[operation.id] = [this](const Call& call) { return handle(call); };
    }
    return handlers;
  }

  Answer ask(const Request& request) {
    auto received = service.receive(now, request);
    const auto* call = std::get_if<Call>(&received);
    return call != nullptr ? service.carry_out(*call) : std::get<Answer>(received);
  }
  Status status_of(const Operation& operation, const std::string& secret, bool is_private = true) {
    return ask({operation.method, target_of(operation), "Bearer " + secret, "", is_private}).status;
  }
  Answer get(const std::string& target) { return ask({"GET", target, "Bearer catalog", "", true}); }
  Answer order_token(const std::string& body) {
    return ask({"POST", "/v1/subscribers/7/tokens", "Bearer tokens", body, true});
  }

  Time now = Time() + 1h;
  std::function<Answer(const Call&)> handle = [](const Call& call) {
    return Answer{.body = call.match.parameters};
  };
  const Router router;
  std::vector<const Operation*> guarded;
  std::vector<ApiKey> keys;
  Gate gate;
  const Service service{gate, stand_ins()};
};

TEST_F(Api, OnlyItsHealthItsTroublesAndItsDescriptionAreOpenToAll) {
  EXPECT_EQ(guarded.size(), router.operations().size() - 3);
  EXPECT_EQ(ask({"GET", "/troubles"}).status, Status::kOk);
  EXPECT_EQ(ask({"GET", "/health"}).status, Status::kOk);
  EXPECT_EQ(ask({"GET", "/v1/openapi.json"}).body["openapi"], "3.0.3");
}

TEST_F(Api, EachRouteTakesOnlyAKeyOfItsScope) {
  for (const Operation* operation : guarded) {
    SCOPED_TRACE(operation->id);
    EXPECT_THAT(kScopes, testing::Contains(operation->scope));
    for (const ApiKey& key : keys) {
      EXPECT_EQ(status_of(*operation, key.name),
                key.name == operation->scope ? Status::kOk : Status::kForbidden);
    }
    EXPECT_EQ(status_of(*operation, ""), Status::kUnauthorized);
    EXPECT_EQ(status_of(*operation, ApiKey::hash_of(operation->scope)), Status::kUnauthorized);
    EXPECT_EQ(ask({operation->method, target_of(*operation), "", "", true}).status,
              Status::kUnauthorized);
    EXPECT_EQ(status_of(*operation, operation->scope, false), Status::kForbidden);
  }
}

TEST_F(Api, EachRouteRefusesARevokedKey) {
  gate.learn(now, {});
  for (const Operation* operation : guarded) {
    EXPECT_EQ(status_of(*operation, operation->scope), Status::kUnauthorized) << operation->id;
  }
}

TEST_F(Api, ANodeThatCannotHaveHeardOfARevocationTakesNoKey) {
  now += 1900ms;
  EXPECT_EQ(get("/v1/titles").status, Status::kOk);
  now += 100ms;
  EXPECT_EQ(get("/v1/titles").status, Status::kUnavailable);
  EXPECT_EQ(get("/health").status, Status::kUnavailable);
  gate.learn(now - 3s, keys);  // a reading that was held up
  EXPECT_EQ(get("/v1/titles").status, Status::kUnavailable);
}

TEST_F(Api, AFloodOfOneKeySlowsNoOther) {
  int served = 0;
  for (const Time end = now + 3s; now < end; now += 200us) {
    gate.learn(now, keys);
    const Status status = get("/v1/titles").status;
    ASSERT_THAT(status, testing::AnyOf(Status::kOk, Status::kTooMany));
    served += status == Status::kOk ? 1 : 0;
  }
  EXPECT_NEAR(served, 4 * Gate::kRequestsPerSecond, 2);
  EXPECT_EQ(order_token("").status, Status::kOk);
}

TEST_F(Api, AFilmsIdMayHoldASlash) {
  EXPECT_EQ(get("/v1/titles/studio.example%2FAm%C3%A9lie").body["film"], "studio.example/Amélie");
  EXPECT_EQ(get("/v1/titles/studio.example/ABCD").status, Status::kNotFound);
  EXPECT_EQ(get("/v1/titles/").status, Status::kNotFound);
  EXPECT_EQ(ask({"PUT", "/v1/titles"}).status, Status::kMethodNotAllowed);
}

TEST_F(Api, BadInputIsNamed) {
  handle = [](const Call& call) {
    call.fields.whole("screen", 0, 255);
    call.fields.flag("box");
    call.fields.texts("allow");
    return Page(call).with({});
  };
  const std::map<std::string, std::string> bodies{{R"({"alow": ["kids"]})", "alow"},
                                                  {R"({"allow": "kids"})", "allow"},
                                                  {R"({"allow": [7]})", "allow"},
                                                  {R"({"allow": ["a\u0000b"]})", "allow"},
                                                  {R"({"screen": 256})", "screen"},
                                                  {R"({"screen": 1.5})", "screen"},
                                                  {R"({"screen": "1"})", "screen"},
                                                  {R"({"box": 1})", "box"},
                                                  {R"({"allow": null})", "allow"},
                                                  {R"({"screen": 1e999})", "JSON"},
                                                  {"[]", "object"},
                                                  {std::string(60'000, '['), "nested"}};
  for (const auto& [body, word] : bodies) {
    const Answer answer = order_token(body);
    EXPECT_EQ(answer.status, Status::kBadRequest) << word;
    EXPECT_THAT(answer.body.value("detail", ""), HasSubstr(word));
  }
  for (const std::string query : {"limit=0", "limit=1001", "limit=", "after=zz", "limt=5"}) {
    EXPECT_THAT(get("/v1/titles?" + query).body.value("detail", ""), HasSubstr(query.substr(0, 4)));
  }
}

TEST_F(Api, AStoreThatIsSilentIsNotTheClientsFault) {
  handle = [](const Call&) -> Answer { throw store::Unanswered("no answer"); };
  EXPECT_EQ(get("/v1/titles").status, Status::kUnavailable);
  handle = [](const Call&) -> Answer { throw Error("the name is taken"); };
  EXPECT_EQ(get("/v1/titles").status, Status::kConflict);
  handle = [](const Call&) -> Answer { throw std::logic_error("a secret"); };
  EXPECT_THAT(get("/v1/titles").body.dump(), testing::Not(HasSubstr("secret")));
}

TEST_F(Api, PagesGiveEachLastingItemOnceWhileTheListChanges) {
  std::mt19937_64 random(1);
  std::set<std::uint64_t> lasting{0, UINT64_MAX};
  while (lasting.size() < 250) lasting.insert(random());
  handle = [&](const Call& call) {
    Page page(call);
    std::vector<std::uint64_t> items(lasting.rbegin(), lasting.rend());
    for (int passing = 0; passing < 50; ++passing) items.push_back(random());
    page.cut(items, std::identity());
    return page.with(items);
  };
  std::vector<std::uint64_t> seen;
  for (Json next = ""; !next.is_null();) {
    const Json page = get("/v1/titles?limit=7&after=" + next.get<std::string>()).body;
    ASSERT_LE(page["items"].size(), 7);
    for (const std::uint64_t item : page["items"]) {
      if (lasting.contains(item)) seen.push_back(item);
    }
    next = page["next"];
  }
  EXPECT_THAT(seen, testing::ElementsAreArray(lasting));
}

TEST_F(Api, MangledRequestsAreRefusedOrReadButNeverLetInWithoutTheirKey) {
  std::mt19937 random(1);
  const auto mangle = [&](std::string text) {
    constexpr std::string_view kMarks = "%/?&={}[]\",:\\-.e0\xff";
    for (auto edits = random() % 4; edits-- > 0;) {
      const char any = static_cast<char>(random());
      const char byte = random() % 2 == 0 ? any : kMarks[random() % kMarks.size()];
      const std::size_t at = random() % (text.size() + 1);
      text.replace(at, random() % 3, 1, byte);
    }
    return text;
  };
  std::string shown;
  int handled = 0;
  handle = [&](const Call& call) {
    ++handled;
    EXPECT_EQ(shown, call.match.operation->scope);
    call.fields.whole("screen", 0, 255);
    call.fields.texts("allow");
    return Page(call).with({});
  };
  for (int round = 0; round < 20'000; ++round) {
    gate.learn(now += 2ms, keys);
    const Operation& operation = *guarded[random() % guarded.size()];
    const std::string query = operation.query.empty() ? "" : "?limit=5&after=ff";
    const std::string body =
        operation.fields.contains("allow") ? R"({"screen":1,"allow":["a"]})" : "";
    shown = mangle(operation.scope);
    const Answer answer = ask({operation.method, mangle(target_of(operation) + query),
                               "Bearer " + shown, mangle(body), true});
    ASSERT_LT(answer.status, Status::kInternalError);
  }
  EXPECT_GT(handled, 100);
}

}  // namespace
}  // namespace kvod::api
