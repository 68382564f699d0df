#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/os/descriptor.h"
#include "film/ingest/scratch_file.h"

namespace kvod::ingest {

// A running `ffmpeg` that writes to a pipe, with which tests make and read films. It ends when this
// object or this process does.
class Ffmpeg {
 public:
  explicit Ffmpeg(std::vector<std::string> arguments);
  Ffmpeg(const Ffmpeg&) = delete;
  ~Ffmpeg();

  // Blocks for some output. 0 at the end.
  std::size_t read(std::span<std::uint8_t> out);
  bool output_ended() const { return output_ended_; }

  // Waits for it to exit. Call once, after the end of its output.
  bool succeeded();
  std::string last_complaint() const;  // empty if it made none

 private:
  ScratchFile log_;
  os::Descriptor output_;
  bool output_ended_ = false;
  pid_t pid_ = 0;
};

}  // namespace kvod::ingest
