#pragma once

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>

#include "base/core/error.h"
#include "base/core/json.h"
#include "base/os/write_error.h"

// An absent value is null.
template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  template <typename Json>
  static void to_json(Json& json, const std::optional<Value>& value) {
    json = value ? Json(*value) : Json(nullptr);
  }
  template <typename Json>
  static void from_json(const Json& json, std::optional<Value>& value) {
    value = json.is_null() ? std::nullopt : std::optional(json.template get<Value>());
  }
};

namespace kvod::lab {

inline void write_text(const std::filesystem::path& file, std::string_view text) {
  std::ofstream out(file);
  if (!(out << text << '\n' << std::flush)) os::cannot_write(file.string());
}

// Throws UsageError if the file does not hold a Value.
template <typename Value>
Value read_json(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in || !is_regular_file(file)) throw UsageError("cannot read {}", file.string());
  try {
    return parse_json(std::string(std::istreambuf_iterator<char>(in), {})).get<Value>();
  } catch (const std::exception& error) {
    throw UsageError("{}: {}", file.string(), error.what());
  }
}

}  // namespace kvod::lab
