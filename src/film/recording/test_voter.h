#pragma once

#include <algorithm>
#include <utility>

#include "base/core/error.h"
#include "film/recording/chunk_log.h"
#include "film/recording/seating.h"

// For tests: a voter whose disk is in memory.
namespace kvod::recording {

struct Disk {
  Bytes bytes;
  std::optional<std::uint64_t> tears;  // the next write keeps only some bytes, and the power fails
};

class InMemory final : public Medium {
 public:
  explicit InMemory(Disk& disk) : disk_(disk) {}
  std::uint64_t size() const override { return disk_.bytes.size(); }
  Bytes read(std::uint64_t offset, std::size_t bytes) const override {
    const ByteView part = ByteView(disk_.bytes).subspan(offset, bytes);
    return {part.begin(), part.end()};
  }
  void append(std::uint64_t offset, ByteView bytes) override {
    const std::optional<std::uint64_t> torn = std::exchange(disk_.tears, std::nullopt);
    disk_.bytes.resize(offset);
    disk_.bytes.resize(offset + bytes.size());
    std::ranges::copy(bytes.first(torn ? *torn % (bytes.size() + 1) : bytes.size()),
                      &disk_.bytes[offset]);
    if (torn) throw Error("the power has failed");
  }

 private:
  Disk& disk_;
};

struct Server {
  void boot() { log.emplace(std::make_unique<InMemory>(disk)); }
  void boot_as_a_first_voter() {
    boot();
    Request call;
    call.set_kind(Request::ROLL_CALL);
    log->answer(seat_from(0, log->answer(call)));
  }

  Disk disk;
  std::optional<ChunkLog> log;
};

inline Request request_for(Request::Kind kind, BlockIndex block, std::uint64_t ballot = 0) {
  Request request;
  request.set_kind(kind);
  request.set_block(block);
  request.set_ballot(ballot);
  return request;
}

}  // namespace kvod::recording
