#pragma once

#include "film/ingest/read/survey.h"

namespace kvod::ingest {

// Compares what a file proves to hold with what it declares.
class Wholeness {
 public:
  void add(const AVPacket& packet, const Input& input);

  // Once the file is read through. Throws Error if it is cut short, or most of it is missing.
  // Returns how many of its bytes are known to be damage, and marks the pictures that follow
  // blanks.
  std::uint64_t judge(const Source& source, const Input& input, Survey& found) const;

 private:
  void require_length(const Source& source, const Input& input, const Survey& found,
                      bool ends_blank) const;

  std::map<int, Seconds> ends_;  // of each stream's packets
  Seconds longest_step_ = 0;     // from one picture to the next
  std::uint64_t bytes_ = 0;
  std::int64_t end_of_silence_ = 0;  // in the file, of the last packet of raw sound that is zeros
  bool has_other_zeros_ = false;
};

}  // namespace kvod::ingest
