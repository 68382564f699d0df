#include "lab/scenario/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <optional>
#include <string>
#include <vector>

#include "base/config/table.h"
#include "base/core/error.h"

namespace kvod::lab {
namespace {

constexpr std::size_t kMostDepth = 16;

std::optional<std::size_t> as_index(const std::string& step) {
  std::size_t index = 0;
  return absl::SimpleAtoi(step, &index) ? std::optional(index) : std::nullopt;
}

// A document whose only key is "value".
toml::table parse_value(std::string_view text) {
  try {
    toml::table parsed = config::parse(fmt::format("value = {}", text), "--set");
    if (parsed.size() == 1) return parsed;
  } catch (const UsageError&) {  // NOLINT(bugprone-empty-catch): a shell ate the quotes
  }
  return toml::table{{"value", text}};
}

// Returns the child of `parent`, having put `value` there if it was missing or `replace` is set.
toml::node& put(toml::node& parent, const std::string& step, const toml::node& value, bool replace,
                std::string_view key) {
  if (toml::table* table = parent.as_table()) {
    if (replace || !table->contains(step)) table->insert_or_assign(step, value);
    return *table->get(step);
  }
  toml::array* list = parent.as_array();
  if (list == nullptr) throw UsageError("{}: what comes before '{}' has no keys", key, step);
  const std::optional<std::size_t> index = as_index(step);
  if (!index || *index > list->size()) {
    throw UsageError("{}: '{}' is not a place in a list of {}", key, step, list->size());
  }
  if (*index == list->size()) {
    list->push_back(value);
  } else if (replace) {
    list->replace(list->cbegin() + static_cast<std::ptrdiff_t>(*index), value);
  }
  return (*list)[*index];
}

}  // namespace

void apply_setting(toml::table& document, std::string_view setting) {
  const std::size_t equals = setting.find('=');
  std::string key(setting.substr(0, equals));
  absl::StripAsciiWhitespace(&key);
  const std::vector<std::string> steps = absl::StrSplit(key, '.');
  if (equals == std::string_view::npos || key.empty() || steps.size() > kMostDepth) {
    throw UsageError("--set {}: expected KEY=VALUE, such as cluster.servers=4", setting);
  }
  toml::node* parent = &document;
  for (std::size_t depth = 0; depth + 1 < steps.size(); ++depth) {
    parent = as_index(steps[depth + 1]) ? &put(*parent, steps[depth], toml::array(), false, key)
                                        : &put(*parent, steps[depth], toml::table(), false, key);
  }
  put(*parent, steps.back(), *parse_value(setting.substr(equals + 1)).get("value"), true, key);
}

}  // namespace kvod::lab
