#include "base/config/table.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/core/error.h"

namespace kvod::config {
namespace {

constexpr std::uintmax_t kMaxFileBytes = std::uintmax_t{4} << 20;
constexpr std::size_t kMaxKeyParts = 16;

// Empty for anything but a number from `low` to `high`, so for NaN too.
std::optional<double> number_within(const toml::node& node, double low, double high) {
  const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
  return value && *value >= low && *value <= high ? value : std::nullopt;
}

// One past the end of the comment or string that begins at `at`.
std::size_t skip_quoted(std::string_view text, std::size_t at) {
  const char quote = text[at];
  if (quote == '#') return std::min(text.find('\n', at), text.size());
  const std::string triple(3, quote);
  const std::string end = text.substr(at).starts_with(triple) ? triple : std::string(1, quote);
  for (at += end.size(); at < text.size() && !text.substr(at).starts_with(end); ++at) {
    if (quote == '"' && text[at] == '\\') ++at;
  }
  // Up to two quotes before the closing three still belong to the string.
  return std::min(end == triple ? text.find_first_not_of(quote, at) : at + 1, text.size());
}

// toml++ bounds the nesting of values but not of keys, and recurses once for each part.
void refuse_long_keys(std::string_view text, std::string_view source) {
  std::size_t parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char next = text[at];
    at = next == '#' || next == '"' || next == '\'' ? skip_quoted(text, at) : at + 1;
    if (next == '=' || next == ',' || next == '\n') parts = 1;
    if (next == '.' && ++parts > kMaxKeyParts) {
      throw UsageError("{}:{}: a key has more than {} dotted parts", source,
                       1 + std::ranges::count(text.substr(0, at), '\n'), kMaxKeyParts);
    }
  }
}

}  // namespace

toml::table parse(std::string_view text, std::string_view source) {
  refuse_long_keys(text, source);
  try {
    return toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    throw UsageError("{}:{}:{}: {}", source, error.source().begin.line, error.source().begin.column,
                     error.description());
  }
}

toml::table parse_file(const std::filesystem::path& file) {
  std::error_code failure;
  const std::uintmax_t bytes = std::filesystem::file_size(file, failure);
  if (!failure && ::access(file.c_str(), R_OK) != 0) failure = {errno, std::system_category()};
  if (failure) throw UsageError("cannot read {}: {}", file.string(), failure.message());
  if (bytes > kMaxFileBytes) throw UsageError("{} is larger than 4 MiB", file.string());
  std::ifstream in(file, std::ios::binary);
  return parse(std::string(std::istreambuf_iterator<char>(in), {}), file.string());
}

Table::Table(const toml::table& table, std::string path) : table_(&table), path_(std::move(path)) {}

template <typename Value>
Value Table::missing(std::string_view key, std::optional<Value> fallback) const {
  if (fallback) return *std::move(fallback);
  // The usual cause is a misspelling, which the list shows.
  std::vector<std::string_view> given;
  for (const auto& [name, value] : *table_) given.push_back(name.str());
  if (given.empty()) reject(key, "is required");
  reject(key, fmt::format("is required; the keys given are {}", fmt::join(given, ", ")));
}

double Table::number(std::string_view key, double low, double high,
                     std::optional<double> fallback) {
  const toml::node* found = node(key);
  if (found == nullptr) return missing(key, fallback);
  const std::optional<double> value = number_within(*found, low, high);
  if (!value) reject(key, fmt::format("must be a number from {} to {}", low, high));
  return *value;
}

std::int64_t Table::integer(std::string_view key, std::int64_t low, std::int64_t high,
                            std::optional<std::int64_t> fallback) {
  const toml::node* found = node(key);
  if (found == nullptr) return missing(key, fallback);
  const std::optional<std::int64_t> value = found->value_exact<std::int64_t>();
  if (!value || *value < low || *value > high) {
    reject(key, fmt::format("must be a whole number from {} to {}", low, high));
  }
  return *value;
}

bool Table::boolean(std::string_view key, std::optional<bool> fallback) {
  const toml::node* found = node(key);
  if (found == nullptr) return missing(key, fallback);
  if (!found->is_boolean()) reject(key, "must be true or false");
  return found->as_boolean()->get();
}

std::string Table::text(std::string_view key, std::optional<std::string> fallback) {
  const toml::node* found = node(key);
  if (found == nullptr) return missing(key, std::move(fallback));
  if (!found->is_string()) reject(key, "must be text in quotes");
  return found->as_string()->get();
}

std::pair<double, double> Table::range(std::string_view key, double low, double high,
                                       std::optional<std::pair<double, double>> fallback) {
  const toml::node* found = node(key);
  if (found == nullptr) return missing(key, fallback);
  const toml::array* ends = found->as_array();
  const bool pair = ends != nullptr && ends->size() == 2;
  const std::optional<double> first = number_within(pair ? ends->front() : *found, low, high);
  const std::optional<double> last = number_within(pair ? ends->back() : *found, low, high);
  if (!first || !last || *first > *last) {
    reject(key, fmt::format("must be a number or [least, most], from {} to {}", low, high));
  }
  return {*first, *last};
}

std::vector<int> Table::integers(std::string_view key, int low, int high) {
  std::vector<int> result;
  const toml::node* found = node(key);
  if (found == nullptr) return result;
  const std::string rule = fmt::format("must be a list of whole numbers from {} to {}", low, high);
  if (!found->is_array()) reject(key, rule);
  for (const toml::node& item : *found->as_array()) {
    const std::optional<std::int64_t> value = item.value_exact<std::int64_t>();
    if (!value || *value < low || *value > high) reject(key, rule);
    result.push_back(static_cast<int>(*value));
  }
  return result;
}

std::vector<double> Table::numbers(std::string_view key, double low, double high) {
  std::vector<double> result;
  const toml::node* found = node(key);
  if (found == nullptr) return result;
  const std::string rule = fmt::format("must be a list of numbers from {} to {}", low, high);
  if (!found->is_array()) reject(key, rule);
  for (const toml::node& item : *found->as_array()) {
    const std::optional<double> value = item.value<double>();
    if (!value || std::isnan(*value) || *value < low || *value > high) reject(key, rule);
    result.push_back(*value);
  }
  return result;
}

std::vector<std::string> Table::texts(std::string_view key) {
  std::vector<std::string> result;
  const toml::node* found = node(key);
  if (found == nullptr) return result;
  constexpr std::string_view kRule = "must be a list of texts in quotes";
  if (!found->is_array()) reject(key, kRule);
  for (const toml::node& item : *found->as_array()) {
    if (!item.is_string()) reject(key, kRule);
    result.push_back(item.as_string()->get());
  }
  return result;
}

Table Table::table(std::string_view key) {
  static const toml::table empty;
  const toml::node* found = node(key);
  if (found != nullptr && !found->is_table()) reject(key, "must be a table");
  return Table(found == nullptr ? empty : *found->as_table(), path_of(key));
}

std::vector<Table> Table::tables(std::string_view key) {
  std::vector<Table> result;
  const toml::node* found = node(key);
  if (found == nullptr) return result;
  constexpr std::string_view kRule = "must be a list of tables";
  if (found->is_table() && path_.empty()) {
    reject(key, fmt::format("{}: head each with [[{}]], in double brackets", kRule, key));
  }
  if (!found->is_array()) reject(key, kRule);
  for (const toml::node& item : *found->as_array()) {
    if (!item.is_table()) reject(key, kRule);
    result.emplace_back(*item.as_table(), fmt::format("{}.{}", path_of(key), result.size()));
  }
  return result;
}

const toml::node* Table::node(std::string_view key) {
  known_.emplace(key);
  return table_->get(key);
}

void Table::reject(std::string_view key, std::string_view rule) const {
  throw UsageError("{}: {}", path_of(key), rule);
}

void Table::finish() const {
  for (const auto& [key, value] : *table_) {
    if (!known_.contains(key.str())) {
      reject(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(known_, ", ")));
    }
  }
}

std::string Table::path_of(std::string_view key) const {
  return path_.empty() ? std::string(key) : fmt::format("{}.{}", path_, key);
}

}  // namespace kvod::config
