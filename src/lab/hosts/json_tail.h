#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

namespace kvod::lab {

// Follows a file that another process appends JSON objects to, one a line.
class JsonTail {
 public:
  explicit JsonTail(std::filesystem::path file) : file_(std::move(file)) {}

  // The whole lines that are new since the last call, less any that are not JSON objects: a writer
  // may have been killed in the middle of one.
  std::vector<nlohmann::json> take();

 private:
  std::filesystem::path file_;
  std::streamoff read_ = 0;
};

}  // namespace kvod::lab
