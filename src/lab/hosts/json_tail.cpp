#include "lab/hosts/json_tail.h"

#include <fstream>

namespace kvod::lab {

std::vector<nlohmann::json> JsonTail::take() {
  std::vector<nlohmann::json> objects;
  std::ifstream in(file_);
  in.seekg(read_);
  for (std::string line; std::getline(in, line) && !in.eof();) {
    read_ += static_cast<std::streamoff>(line.size()) + 1;
    nlohmann::json object = nlohmann::json::parse(line, nullptr, false);
    if (object.is_object()) objects.push_back(std::move(object));
  }
  return objects;
}

}  // namespace kvod::lab
