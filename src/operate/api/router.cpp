#include "operate/api/router.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "client/gateway/url.h"

namespace kvod::api {
namespace {

using Document = nlohmann::json;

Document resolved(const Document& document, const Document& part) {
  if (!part.contains("$ref")) return part;
  return document.at(Document::json_pointer(part["$ref"].get<std::string>().substr(1)));
}

Operation read_operation(const Document& document, const std::string& path,
                         const std::string& method, const Document& described) {
  Operation operation{.id = described.at("operationId"),
                      .method = absl::AsciiStrToUpper(method),
                      .path = absl::StrSplit(path.substr(1), '/')};
  const bool is_open = described.contains("security") && described["security"].empty();
  if (!is_open) operation.scope = described.at("x-scope");
  for (const Document& each : described.value("parameters", Document::array())) {
    const Document parameter = resolved(document, each);
    if (parameter.at("in") == "query") operation.query.insert(parameter.at("name"));
  }
  if (!described.contains("requestBody")) return operation;
  operation.takes_a_file = !described["requestBody"].at("content").contains("application/json");
  if (!operation.takes_a_file) {
    const Document& schema = described["requestBody"].at("content").at("application/json");
    for (const auto& [name, field] : schema.at("schema").at("properties").items()) {
      operation.fields.insert(name);
    }
  }
  return operation;
}

std::optional<Match> match_path(const Operation& operation, const std::vector<std::string>& path) {
  if (path.size() != operation.path.size()) return std::nullopt;
  Match match{&operation};
  for (std::size_t i = 0; i < path.size(); ++i) {
    const std::string& wanted = operation.path[i];
    if (wanted.starts_with('{') && !path[i].empty()) {
      match.parameters[wanted.substr(1, wanted.size() - 2)] = path[i];
    } else if (wanted != path[i]) {
      return std::nullopt;
    }
  }
  return match;
}

}  // namespace

std::string_view openapi_text() {
  return
#include "openapi.inc"
      ;
}

Router::Router() {
  const Document document = Document::parse(openapi_text());
  for (const auto& [path, methods] : document.at("paths").items()) {
    for (const auto& [method, described] : methods.items()) {
      if (method == "parameters") continue;  // those of the path
      operations_.push_back(read_operation(document, path, method, described));
    }
  }
}

Match Router::match(std::string_view method, std::string_view target) const {
  const std::optional<gateway::Url> url = gateway::Url::parse(target);
  if (!url) throw Problem(Status::kBadRequest, "the URL is malformed");
  bool is_a_path = false;
  for (const Operation& operation : operations_) {
    std::optional<Match> match = match_path(operation, url->segments);
    is_a_path |= match.has_value();
    if (!match || operation.method != method) continue;
    for (const auto& [name, value] : url->query) {
      if (!operation.query.contains(name)) {
        throw Problem(Status::kBadRequest, "{} is no parameter here", name);
      }
      match->parameters[name] = value;
    }
    return *std::move(match);
  }
  if (is_a_path) throw Problem(Status::kMethodNotAllowed, "this path takes no {}", method);
  throw Problem(Status::kNotFound, "there is no such route; /v1/openapi.json lists them");
}

}  // namespace kvod::api
