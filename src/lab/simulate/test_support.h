#pragma once

#include <fstream>
#include <sstream>
#include <string>

#include "base/os/test_support.h"

namespace kvod::lab::simulate {

// A folder to simulate in.
class Scratch {
 public:
  std::filesystem::path path() const { return folder_ / "out"; }

  std::string history_text() const {
    std::ostringstream text;
    text << std::ifstream(path() / "history" / "all.jsonl").rdbuf();
    return text.str();
  }

 private:
  os::testing::TemporaryFolder folder_;
};

}  // namespace kvod::lab::simulate
