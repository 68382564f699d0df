#include "service/server/read_ahead.h"

namespace kvod::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kKeepExpected = 2500ms;
constexpr Duration kHungAfter = 2s;
constexpr std::size_t kMaxReading = 4096;  // a disk that has hung must not take the memory too

}  // namespace

wire::BlockRef ReadAhead::find(Time now, const wire::BlockName& name) {
  Entry* entry = touch(now, name);
  if (entry == nullptr || !entry->block) return nullptr;
  entry->expected = std::max(entry->expected - 1, 0);
  return entry->block;
}

void ReadAhead::expect(Time now, const wire::BlockName& name) {
  if (Entry* entry = touch(now, name)) ++entry->expected;
}

ReadAhead::Entry* ReadAhead::touch(Time now, const wire::BlockName& name) {
  auto found = entries_.find(name);
  if (found == entries_.end()) {
    if (reading_ >= kMaxReading) {
      ++counters_["shelf_overloaded"];
      return nullptr;
    }
    found = entries_.try_emplace(name).first;
  }
  Entry& entry = found->second;
  if (entry.block || entry.state == Entry::State::kAwaited) entry.touched = now;
  read_if_stored(now, name, entry);
  // A bad sector hangs every read of it, and each holds one of the film's few threads.
  if (may_repeat(entry, answered_up_to_) && repeated_.try_emplace(name.title, name).second) {
    read(now, name, entry);
  }
  return &entry;
}

// A read that began while the disk was ill can hang for long after the disk is well.
bool ReadAhead::may_repeat(const Entry& entry, Time as_of) const {
  const bool hangs = entry.state == Entry::State::kReading && entry.read_at + kHungAfter <= as_of;
  return hangs && reading_ < kMaxReading;
}

// The wait for a recorder is no fault of the disk's, so the read begins only after it.
void ReadAhead::read_if_stored(Time now, const wire::BlockName& name, Entry& entry) {
  if (entry.state != Entry::State::kAwaited || shelf_.awaits(name)) return;
  entry.state = Entry::State::kReading;
  read(now, name, entry);
}

void ReadAhead::read(Time now, const wire::BlockName& name, Entry& entry) {
  entry.read_at = now;
  ++reading_;
  if (reads_ == 0) probe_ = name;
  disk_.began(now);
  shelf_.read(name, [this, name, now](Time at, wire::BlockRef block) {
    disk_.finished(now, block ? block->shape().bytes : 0);
    answered_up_to_ = std::max(answered_up_to_, now);
    ++reads_;
    time_reading_ += at - now;
    finish(at, name, std::move(block));
  });
}

// A failed read stays for a moment too, so that it is not repeated at full speed.
void ReadAhead::finish(Time now, const wire::BlockName& name, wire::BlockRef block) {
  --reading_;
  probe_ = name;
  if (const auto repeat = repeated_.find(name.title);
      repeat != repeated_.end() && repeat->second == name) {
    repeated_.erase(repeat);
  }
  const auto found = entries_.find(name);
  // Of two reads of one block, only the first to end counts.
  if (found == entries_.end() || found->second.state != Entry::State::kReading) return;
  Entry& entry = found->second;
  entry.state = Entry::State::kDone;
  entry.touched = now;
  entry.block = std::move(block);
  if (entry.block) {
    arrived_(now, name);
  } else {
    ++counters_["read_failed"];
  }
}

void ReadAhead::exercise(Time now) {
  if (const auto found = entries_.find(probe_); found == entries_.end()) {
    touch(now, probe_);
  } else if (may_repeat(found->second, now)) {
    read(now, probe_, found->second);
  }
}

void ReadAhead::drop_stale(Time now, Duration lateness) {
  absl::erase_if(entries_, [&](auto& named) {
    Entry& entry = named.second;
    read_if_stored(now, named.first, entry);
    const bool expected =
        entry.state == Entry::State::kAwaited || (entry.block && entry.expected > 0);
    // A late sender holds a block for long, and the time for its repair begins only after that.
    const bool is_lent = lateness > Duration{} && entry.block.use_count() > 1;
    if (is_lent && now <= entry.touched + kKeepExpected) entry.lent = now;
    const Time for_repair = std::max(entry.touched, entry.lent) + keep_for_repair_ + lateness;
    return entry.state != Entry::State::kReading &&
           now > (expected ? entry.touched + kKeepExpected : for_repair);
  });
}

}  // namespace kvod::server
