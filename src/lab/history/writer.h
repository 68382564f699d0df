#pragma once

#include <filesystem>
#include <fstream>
#include <string>

#include "lab/history/events.h"

namespace kvod::lab::history {

// Writes one history file, for one thread. All of a viewer's lines must go to the same file; they
// need not be in order of time. Throws Error if the disk refuses them.
class Writer {
 public:
  // Creates DIR/history/NAME.jsonl.
  Writer(const std::filesystem::path& dir, const std::string& name);

  void write(Seconds t, ViewerNumber viewer, const Event& event);
  void write(const Fault& fault);
  void write(const Usage& usage);
  void write(const ServiceGroupLoad& load);
  void flush();  // call it before the file is read

 private:
  void end_line();

  std::filesystem::path path_;
  std::ofstream file_;
  std::string line_;
};

}  // namespace kvod::lab::history
