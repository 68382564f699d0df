#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace kvod::config {

// Both throw UsageError, with the file, line and column of a syntax error. A key may have 16 parts.
toml::table parse(std::string_view text, std::string_view source);
toml::table parse_file(const std::filesystem::path& file);

// Reads one TOML table strictly. Every failure is a UsageError that names the key by its whole
// path and the rule that it broke. A key with no fallback is required. The document must outlive
// its readers.
class Table {
 public:
  explicit Table(const toml::table& table, std::string path = {});

  // Bounds are inclusive.
  double number(std::string_view key, double low, double high, std::optional<double> fallback = {});
  std::int64_t integer(std::string_view key, std::int64_t low, std::int64_t high,
                       std::optional<std::int64_t> fallback = {});
  bool boolean(std::string_view key, std::optional<bool> fallback = {});
  std::string text(std::string_view key, std::optional<std::string> fallback = {});
  // `[low, high]`, or one number that stands for both.
  std::pair<double, double> range(std::string_view key, double low, double high,
                                  std::optional<std::pair<double, double>> fallback = {});

  // These four read a missing key as empty.
  std::vector<int> integers(std::string_view key, int low, int high);
  std::vector<double> numbers(std::string_view key, double low, double high);
  std::vector<std::string> texts(std::string_view key);
  Table table(std::string_view key);
  std::vector<Table> tables(std::string_view key);

  bool has(std::string_view key) const { return table_->contains(key); }
  // For values of several forms. Null if the key is missing.
  const toml::node* node(std::string_view key);

  // Throws "<path>.<key>: <rule>".
  [[noreturn]] void reject(std::string_view key, std::string_view rule) const;
  // Rejects any key that was never asked for.
  void finish() const;

 private:
  std::string path_of(std::string_view key) const;
  template <typename Value>
  Value missing(std::string_view key, std::optional<Value> fallback) const;

  const toml::table* table_;
  std::string path_;
  std::set<std::string, std::less<>> known_;
};

}  // namespace kvod::config
