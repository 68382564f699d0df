#include "film/capture/feed/transport.h"

#include <utility>

#include "film/media/ts/nal.h"
#include "film/media/ts/packet.h"

namespace kvod::capture {

namespace ts = media::ts;

std::size_t Transport::read(std::span<std::uint8_t> out) {
  if (read_ == ready_.size()) {
    ready_.clear();
    read_ = 0;
  }
  while (ready_.empty() && next_tables_.empty() && !is_silent_) {
    ByteView rest = heard_;
    for (ByteView packet; next_tables_.empty() && !(packet = next_packet(rest)).empty();) {
      pass(packet);
    }
    heard_.erase(heard_.begin(), heard_.end() - std::ssize(rest));
    if (!ready_.empty() || !next_tables_.empty()) break;
    const ByteView got = out.first(source_(out));
    if (got.empty()) {
      is_silent_ = true;
      break;
    }
    heard_.insert(heard_.end(), got.begin(), got.end());
  }
  if (is_silent_ || !next_tables_.empty()) {
    for (auto& [pid, stream] : streams_) stream.release(position_, ready_);
  }
  const std::size_t count = std::min(out.size(), ready_.size() - read_);
  std::ranges::copy(ByteView(ready_).subspan(read_, count), out.begin());
  read_ += count;
  position_ += static_cast<std::int64_t>(count);
  return count;
}

bool Transport::resume() {
  is_silent_ = false;
  for (auto& [pid, stream] : streams_) stream.note_flush();
  if (next_tables_.empty() || !ready_.empty()) return false;
  ready_ = std::exchange(next_tables_, {});
  return true;
}

// Takes it from the front of `bytes`. Empty until more have come. Where no packet is at the
// expected place, it takes three in a row to show where they are.
ByteView Transport::next_packet(ByteView& bytes) {
  constexpr std::array<std::size_t, 3> kSpacings{0, 4, 16};
  const auto take = [&](std::size_t at) {
    const ByteView packet = bytes.subspan(at, ts::kPacketBytes);
    bytes = bytes.subspan(at + ts::kPacketBytes);
    return packet;
  };
  if (spacing_) {
    if (bytes.size() < *spacing_ + ts::kPacketBytes) return {};
    if (bytes[*spacing_] == ts::kSyncByte) return take(*spacing_);
    spacing_.reset();
  }
  for (; bytes.size() > 2 * (ts::kPacketBytes + kSpacings.back()); bytes = bytes.subspan(1)) {
    for (const std::size_t spacing : kSpacings) {
      const auto begins = [&](std::size_t packet) {
        return bytes[packet * (ts::kPacketBytes + spacing)] == ts::kSyncByte;
      };
      if (!begins(0) || !begins(1) || !begins(2)) continue;
      spacing_ = spacing;
      return take(0);
    }
  }
  return {};
}

void Transport::pass(ByteView packet) {
  // FFmpeg would order the programmes by this table or by the PAT, whichever a recorder heard
  // first.
  constexpr int kServicesPid = 0x11;
  const int pid = ts::pid_of(packet);
  const ByteView payload = ts::payload_of(packet);
  if (!payload.empty()) carried_.set(pid);
  if (ts::begins_unit(packet) && payload.size() >= ts::kStartCode.size() &&
      std::ranges::equal(payload.first(ts::kStartCode.size()), ts::kStartCode)) {
    streams_.try_emplace(pid);
  }
  // A demultiplexer that saw the new table would disown the pictures that it still holds.
  next_tables_ = tables_.inspect(packet);
  if (!next_tables_.empty()) return;
  if (const auto stream = streams_.find(pid); stream != streams_.end()) {
    stream->second.pass(packet, position_, ready_);
  } else if (pid != kServicesPid) {
    ready_.insert(ready_.end(), packet.begin(), packet.end());
  }
}

}  // namespace kvod::capture
