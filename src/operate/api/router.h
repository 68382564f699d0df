#pragma once

#include <set>
#include <vector>

#include "operate/api/exchange.h"

namespace kvod::api {

// The API's OpenAPI document. It is the only list of routes, their scopes and their fields.
std::string_view openapi_text();

struct Operation {
  std::string id;
  std::string method;             // in capitals
  std::vector<std::string> path;  // a segment in braces stands for any
  std::string scope;              // empty if it takes no key
  std::set<std::string> query;    // the parameters that it knows, like the next
  std::set<std::string> fields;
  bool takes_a_file = false;
};

struct Match {
  const Operation* operation = nullptr;
  std::map<std::string, std::string> parameters;  // of the path and the query, unescaped
};

class Router {
 public:
  Router();

  // Takes any bytes. Throws a Problem unless they name an operation.
  Match match(std::string_view method, std::string_view target) const;
  const std::vector<Operation>& operations() const { return operations_; }

 private:
  std::vector<Operation> operations_;
};

}  // namespace kvod::api
