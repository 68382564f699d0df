#include "operate/api/service.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/connection.h"

namespace kvod::api {
namespace {

Answer call_handler(const Handlers::mapped_type& handler, const Call& call) try {
  return handler(call);
} catch (const Problem& problem) {
  return Answer::of(problem);
} catch (const store::Unanswered& error) {
  return Answer::of({Status::kUnavailable, "{}", error.what()});
} catch (const UsageError& error) {
  return Answer::of({Status::kBadRequest, "{}", error.what()});
} catch (const Error& error) {
  return Answer::of({Status::kConflict, "{}", error.what()});
} catch (const std::exception& error) {
  spdlog::error("{} failed: {}", call.match.operation->id, error.what());
  return Answer::of({Status::kInternalError, "the node has failed, and its log says how"});
}

}  // namespace

Service::Service(Gate& gate, Handlers handlers) : gate_(gate), handlers_(std::move(handlers)) {
  std::size_t used = 0;
  for (const Operation& operation : router_.operations()) {
    ensure(handlers_.contains(operation.id) != (operation.id == "describeApi"),
           "a route has a handler");
    used += handlers_.count(operation.id);
  }
  ensure(used == handlers_.size(), "a handler has a route");
}

bool Service::awaits_a_file(Time now, const Request& head) const {
  const Operation& operation = *router_.match(head.method, head.target).operation;
  if (operation.takes_a_file) gate_.admit(now, head, operation.scope);
  return operation.takes_a_file;
}

std::variant<Call, Answer> Service::receive(Time now, const Request& request) const try {
  Match match = router_.match(request.method, request.target);
  const Operation& operation = *match.operation;
  if (operation.scope.empty()) return answer_anybody(now, std::move(match));
  std::string key_name = gate_.admit(now, request, operation.scope);
  if (operation.takes_a_file) {
    return Call{std::move(match), Fields("", {}), std::move(key_name), request.body};
  }
  return Call{std::move(match), Fields(request.body, operation.fields), std::move(key_name)};
} catch (const Problem& problem) {
  return Answer::of(problem);
}

Answer Service::answer_anybody(Time now, Match match) const {
  const Operation& operation = *match.operation;
  static const Json kDocument = Json::parse(openapi_text());
  if (operation.id == "describeApi") return {.body = kDocument};
  if (operation.id == "checkHealth" && !gate_.knows_keys(now)) {
    throw Problem(Status::kUnavailable, "the store does not answer");
  }
  return handlers_.at(operation.id)({std::move(match), Fields("", {})});
}

// A change that failed may have been stored all the same, so it is logged too.
Answer Service::carry_out(const Call& call) const {
  const Operation& operation = *call.match.operation;
  Answer answer = call_handler(handlers_.at(operation.id), call);
  if (operation.method != "GET") {
    const Json on = call.match.parameters;
    spdlog::info("key {}: {} {}: {}", call.key_name, operation.id,
                 on.dump(-1, ' ', false, Json::error_handler_t::replace),
                 static_cast<int>(answer.status));
  }
  return answer;
}

}  // namespace kvod::api
