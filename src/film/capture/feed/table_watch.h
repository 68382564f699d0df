#pragma once

#include <functional>
#include <map>

#include "base/core/bytes.h"

namespace kvod::capture {

// Notices when a PMT changes what a stream is, or drops it.
class TableWatch {
 public:
  explicit TableWatch(std::function<bool(int pid)> matters) : matters_(std::move(matters)) {}

  // Takes each transport packet. If it completes such a change to a PID that matters, the result
  // has the packets of the PAT and of the new PMT. Otherwise it is empty.
  Bytes inspect(ByteView packet);

 private:
  struct Table {
    Bytes packets;
    Bytes section;
  };
  struct Entry {
    int programme = 0;
    Bytes kind;
  };

  bool changes_a_stream(ByteView section);

  std::function<bool(int)> matters_;
  Bytes pat_;
  std::map<int, Table> unfinished_;  // by PID, like the next
  std::map<int, Entry> entries_;
};

}  // namespace kvod::capture
