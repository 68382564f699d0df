#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace kvod::lab {

// A table in a CSV file, as spreadsheets save one: with any of the usual separators, and perhaps
// with a heading above it. Every failure is a UsageError that names the row and the column.
class Sheet {
 public:
  static constexpr std::uintmax_t kMostBytes = 1 << 30;

  // Its header is the first row that has all the `required` columns, in any case.
  Sheet(const std::filesystem::path& file, const std::vector<std::string>& required);

  std::size_t rows() const { return row_numbers_.size(); }
  bool has(const std::string& column) const;

  std::vector<std::string> texts(const std::string& column) const;
  // Seconds, or h:mm:ss.
  std::vector<Seconds> durations(const std::string& column) const;
  // Dates with times, or seconds, on one scale for all the columns. Only their differences count.
  std::vector<std::vector<Seconds>> instants(const std::vector<std::string>& columns) const;

  [[noreturn]] void reject(std::size_t row, const std::string& column, std::string_view rule) const;

 private:
  bool parse(std::string_view text, const std::vector<std::string>& required);
  const std::vector<std::string>& cells(const std::string& column) const;
  std::optional<double> number(std::size_t row, const std::string& column) const;

  std::string name_;
  char separator_ = ',';
  std::vector<std::string> header_;
  std::vector<std::vector<std::string>> columns_;
  std::vector<std::size_t> row_numbers_;  // as a spreadsheet shows them
};

}  // namespace kvod::lab
