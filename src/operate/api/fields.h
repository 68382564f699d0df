#pragma once

#include <optional>
#include <set>
#include <vector>

#include "operate/api/exchange.h"

namespace kvod::api {

// The members of a request's body. Every call throws a Problem that names the member at fault. An
// empty body has none. Null is refused, since some languages send it for an empty list.
class Fields {
 public:
  // A member that is not `known` is refused, since a misspelt right must not open every title.
  Fields(std::string_view body, const std::set<std::string>& known);

  std::optional<bool> flag(const std::string& name) const;
  std::optional<double> number(const std::string& name, double least, double most) const;
  std::optional<std::int64_t> whole(const std::string& name, std::int64_t least,
                                    std::int64_t most) const;
  std::optional<std::string> text(const std::string& name) const;
  std::optional<std::vector<std::string>> texts(const std::string& name) const;

 private:
  const nlohmann::json* find(const std::string& name) const;

  nlohmann::json members_;
};

template <typename Value>
Value required(std::optional<Value> value, std::string_view name) {
  if (!value) throw Problem(Status::kBadRequest, "{} is required", name);
  return *std::move(value);
}

}  // namespace kvod::api
