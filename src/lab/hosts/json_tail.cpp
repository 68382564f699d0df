#include "lab/hosts/json_tail.h"

#include <fstream>

#include "base/core/json.h"

namespace kvod::lab {

std::vector<nlohmann::json> JsonTail::take() {
  std::vector<nlohmann::json> objects;
  std::ifstream in(file_);
  in.seekg(read_);
  for (std::string line; std::getline(in, line) && !in.eof();) {
    read_ += static_cast<std::streamoff>(line.size()) + 1;
    try {
      nlohmann::json object = parse_json(line);
      if (object.is_object()) objects.push_back(std::move(object));
    } catch (const Error&) {
      continue;
    }
  }
  return objects;
}

}  // namespace kvod::lab
