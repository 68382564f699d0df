#include "service/sharing/access/memory.h"

namespace kvod::sharing {
namespace {

constexpr std::int64_t kMs = 1000;

std::int64_t ms_of(Seconds seconds) { return std::llround(seconds * kMs); }

// Whole numbers, so that a title takes back exactly what it booked.
constexpr int kPartsPerStream = 1000;

double stream_ms_of(std::int64_t level) { return static_cast<double>(level) / kPartsPerStream; }

}  // namespace

void MemoryCalendar::book(Entry& entry, const Cadence& cadence, Rate rate,
                          std::span<const Hold> holds, ByteCount fixed, Time now) {
  advance(now);
  enter(entry, -1);
  entry.bends.clear();
  entry.level = ms_of(to_stream_seconds(fixed)) * kPartsPerStream;
  const auto parts = static_cast<int>(std::lround(to_streams(rate) * kPartsPerStream));
  const std::int64_t first = second_ * kMs;
  const std::int64_t last = (second_ + kSeconds - 1) * kMs;
  // The phase passes the blocks at normal speed, and adds them to the buffer or takes them away.
  const auto sweep = [&](BlockRange blocks, Phase phase, int slope) {
    const std::int64_t length = ms_of(blocks.size() * cadence.block_length());
    if (phase == Phase::never()) return;
    const std::int64_t from = phase == Phase::already()
                                  ? first - length
                                  : ms_of(cadence.start_of(blocks.from) - phase.offset());
    entry.level += slope * std::clamp<std::int64_t>(first - from, 0, length);
    if (from + length <= first || from >= last) return;
    entry.bends.push_back({std::max(from, first), slope});
    if (from + length < last) entry.bends.push_back({from + length, -slope});
  };
  for (const Hold& hold : holds) {
    sweep(hold.blocks, hold.arrives, parts);
    sweep(hold.blocks, hold.leaves - kLinger, -parts);
  }
  enter(entry, 1);
}

void MemoryCalendar::enter(const Entry& entry, int sign) {
  past_.level += sign * entry.level;
  for (const auto [at, slope] : entry.bends) {
    Line& line = at < second_ * kMs ? past_ : coming_[at / kMs % kSeconds];
    line.level -= sign * slope * at;
    line.slope += sign * slope;
  }
}

MemoryCalendar::Line MemoryCalendar::through(std::int64_t second, Line line) const {
  const Line& bends = coming_[second % kSeconds];
  return {line.level + bends.level, line.slope + bends.slope};
}

void MemoryCalendar::advance(Time now) {
  const std::int64_t second = ms_of(to_seconds(now)) / kMs;
  for (const std::int64_t last = std::min(second, second_ + kSeconds); second_ < last; ++second_) {
    past_ = through(second_, past_);
    coming_[second_ % kSeconds] = {};
  }
  second_ = std::max(second_, second);
}

ByteCount MemoryCalendar::held(Time now) const {
  const Line next = through(second_, past_);
  const double before = stream_ms_of(past_.level + past_.slope * second_ * kMs);
  const double after = stream_ms_of(next.level + next.slope * (second_ + 1) * kMs);
  const double part = std::clamp(to_seconds(now) - static_cast<Seconds>(second_), 0.0, 1.0);
  return from_stream_seconds(std::max(0.0, std::lerp(before, after, part) / kMs));
}

// Titles are booked at least once a minute, so all have been booked nearly as far as this looks.
ByteCount MemoryCalendar::forecast() const { return most_within(kSeconds - 128); }

ByteCount MemoryCalendar::imminent() const { return most_within(4); }

ByteCount MemoryCalendar::most_within(std::int64_t seconds) const {
  Line line = past_;
  std::int64_t most = 0;
  for (std::int64_t second = second_; second < second_ + seconds; ++second) {
    line = through(second, line);
    most = std::max(most, line.level + line.slope * (second + 1) * kMs);
  }
  return from_stream_seconds(stream_ms_of(most) / kMs);
}

}  // namespace kvod::sharing
