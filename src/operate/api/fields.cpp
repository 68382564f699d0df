#include "operate/api/fields.h"

#include <cmath>

#include "base/core/json.h"

namespace kvod::api {
namespace {

nlohmann::json parse_body(std::string_view body) try {
  return body.empty() ? nlohmann::json::object() : parse_json(body);
} catch (const Error& error) {
  throw Problem(Status::kBadRequest, "the body is not JSON: {}", error.what());
}

// A C string would end at a NUL, so a path or an option would mean less than it says.
bool is_text(const nlohmann::json& value) {
  return value.is_string() && value.get_ref<const std::string&>().find('\0') == std::string::npos;
}

}  // namespace

Fields::Fields(std::string_view body, const std::set<std::string>& known)
    : members_(parse_body(body)) {
  if (!members_.is_object()) throw Problem(Status::kBadRequest, "the body must be a JSON object");
  for (const auto& [name, value] : members_.items()) {
    if (!known.contains(name)) throw Problem(Status::kBadRequest, "{} is no field here", name);
  }
}

const nlohmann::json* Fields::find(const std::string& name) const {
  const auto found = members_.find(name);
  return found == members_.end() ? nullptr : &*found;
}

std::optional<bool> Fields::flag(const std::string& name) const {
  const nlohmann::json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_boolean()) throw Problem(Status::kBadRequest, "{} must be true or false", name);
  return value->get<bool>();
}

std::optional<double> Fields::number(const std::string& name, double least, double most) const {
  const nlohmann::json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number() || value->get<double>() < least || value->get<double>() > most) {
    throw Problem(Status::kBadRequest, "{} must be a number from {} to {}", name, least, most);
  }
  return value->get<double>();
}

std::optional<std::int64_t> Fields::whole(const std::string& name, std::int64_t least,
                                          std::int64_t most) const {
  const auto value = number(name, static_cast<double>(least), static_cast<double>(most));
  if (!value) return std::nullopt;
  if (std::trunc(*value) != *value) {
    throw Problem(Status::kBadRequest, "{} must be a whole number", name);
  }
  return static_cast<std::int64_t>(*value);
}

std::optional<std::string> Fields::text(const std::string& name) const {
  const nlohmann::json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!is_text(*value)) throw Problem(Status::kBadRequest, "{} must be a string with no NUL", name);
  return value->get<std::string>();
}

std::optional<std::vector<std::string>> Fields::texts(const std::string& name) const {
  const nlohmann::json* value = find(name);
  if (value == nullptr) return std::nullopt;
  if (!value->is_array() || !std::ranges::all_of(*value, is_text)) {
    throw Problem(Status::kBadRequest, "{} must be a list of strings with no NUL", name);
  }
  return value->get<std::vector<std::string>>();
}

}  // namespace kvod::api
