#include "film/recording/live_shelf.h"

#include <spdlog/spdlog.h>

#include "base/core/error.h"
#include "film/recording/chunk.h"

namespace kvod::recording {

bool LiveShelf::awaits(const wire::BlockName& name) const {
  const std::shared_ptr<ChunkLog> log = recordings_.find(name.title);
  return log ? !log->has(name.index) : films_.awaits(name);
}

void LiveShelf::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  const std::shared_ptr<ChunkLog> log = recordings_.find(name.title);
  if (!log) return films_.read(name, std::move(done));
  const auto read_chunk = [log, name]() -> wire::BlockRef {
    try {
      const std::optional<Chunk> chunk = log->read(name.index);
      return chunk ? block_in(*chunk, name) : nullptr;
    } catch (const Error& error) {
      spdlog::warn("cannot read a recording: {}", error.what());
      return nullptr;
    }
  };
  films_.read_aside(name.title, read_chunk, std::move(done));
}

}  // namespace kvod::recording
