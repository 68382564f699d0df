#include "service/access/synch_buffer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/core/prefetch.h"
#include "film/media/seal.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr Duration kKeepSpare = 2s;  // as long as a box goes on asking for repair

// Listing the spares of every title would hold a large node up, so a list covers some titles, in
// turn. It is used until it runs out, grows old, or offers a block that has only just been sent.
constexpr std::size_t kTitlesListed = 100;
constexpr Duration kListLifetime = 250ms;
constexpr Duration kListInterval = 10ms;
constexpr Duration kJustUsed = 150ms;

// In a storm of rewinds many viewers want each scan picture, seconds apart.
Time used_at(Time now, const wire::BlockName& name) {
  return name.track == wire::Track::kScan ? now + 8s : now;
}

// What has only just been sent is likely to be wanted for repair, so an older picture goes first.
constexpr Duration kRepairsCome = 300ms;

// Ranking a title's blocks takes a walk over them all, so one ranking names this part of them.
constexpr std::size_t kPartRanked = 32;
constexpr Duration kRankingLifetime = 20ms;
// A block that has just come or been sent may yet be asked for, and counts as due within this.
constexpr Duration kPerhapsAskedIn = 1s;

Duration room_for(ByteCount film) { return to_duration(to_stream_seconds(film)); }

}  // namespace

SynchBuffer::SynchBuffer(ByteCount budget, Readers& readers, transport::Counters& counters)
    : budget_(
          std::chrono::floor<Duration>(std::chrono::duration<Seconds>(to_stream_seconds(budget)))),
      readers_(readers),
      counters_(counters) {}

bool SynchBuffer::begin(Time now, const wire::BlockName& name, ByteCount film) {
  if (begun_.contains(name)) return true;
  if (!take_room(now, room_for(film))) return false;
  begun_[name] = room_for(film);
  return true;
}

void SynchBuffer::abandon(const wire::BlockName& name) {
  if (const auto begun = begun_.extract(name)) held_ -= begun.mapped();
}

bool SynchBuffer::put(Time now, wire::BlockRef block, ByteCount film) {
  const wire::BlockName name = block->name();
  abandon(name);
  if (holds(name)) return true;
  if (!take_room(now, room_for(film))) return false;
  blocks_.insert(name, {std::move(block), room_for(film), used_at(now, name)});
  return true;
}

bool SynchBuffer::take_room(Time now, Duration film) {
  while (held_ + film > budget_) {
    if (!evict_spare(now) && !evict_pinned(now)) {
      ++counters_["buffer_turned_away"];
      return false;
    }
  }
  held_ += film;
  peak_ = std::max(peak_, held_);
  return true;
}

wire::BlockRef SynchBuffer::use(Time now, const wire::BlockName& name) {
  Entry* entry = blocks_.find(name);
  if (entry == nullptr) return nullptr;
  entry->used = used_at(now, name);
  return entry->block;
}

// The count of a block's holders lies just before the block.
void SynchBuffer::prefetch(const wire::BlockName& name) const {
  constexpr std::size_t kCountBytes = 16;
  const Entry* entry = blocks_.find(name);
  if (entry == nullptr) return;
  kvod::prefetch(reinterpret_cast<const char*>(entry->block.get()) - kCountBytes,
                 kCountBytes + sizeof(wire::Block));
}

bool SynchBuffer::doubt(const wire::BlockName& name, const Title& title) {
  Entry* entry = blocks_.find(name);
  if (entry == nullptr || ++entry->doubts != 2) return false;
  if (Bytes plaintext; media::unseal(title, *entry->block, plaintext)) return false;
  ++counters_["blocks_damaged"];
  erase(name);
  return true;
}

void SynchBuffer::list_spares(Time now, TitleId title, Track track,
                              std::vector<Spare>& spares) const {
  if (!blocks_.holds_any(title, track)) return;
  std::vector<BlockRange> pins = readers_.pins(now, title, track);
  std::ranges::sort(pins, {}, &BlockRange::from);
  BlockSet pinned;
  for (const BlockRange pin : pins) pinned.insert(pin);
  for (const BlockIndex block : blocks_.list(title, track, pinned)) {
    const wire::BlockName name{title, track, block};
    spares.push_back({blocks_.find(name)->used, name});
  }
}

// The spares of the next titles in `round`, which starts afresh when it is over.
std::vector<SynchBuffer::Spare> SynchBuffer::list_next(Time now, std::vector<TitleId>& round,
                                                       std::size_t titles) const {
  if (round.empty()) round = blocks_.titles();
  std::vector<Spare> spares;
  for (; titles > 0 && !round.empty(); --titles, round.pop_back()) {
    for (const Track track : {Track::kPlay, Track::kScan}) {
      list_spares(now, round.back(), track, spares);
    }
  }
  return spares;
}

void SynchBuffer::refresh_spares(Time now) {
  const auto outworn = [&] {
    return spares_.empty() || spares_.back().used > now - kJustUsed ||
           listed_at_ < now - kListLifetime;
  };
  while (may_list_after_ <= now && outworn()) {
    listed_at_ = now;
    // The lists of one round may follow each other at once.
    const Duration round = kListInterval * static_cast<int>(blocks_.count_titles() / kTitlesListed);
    may_list_after_ = std::max(may_list_after_, now - round) + kListInterval;
    spares_ = list_next(now, to_list_, kTitlesListed);
    std::ranges::sort(spares_, std::greater{});
    std::ranges::stable_partition(spares_, [now](const Spare& spare) {
      return spare.used > used_at(now - kRepairsCome, spare.name);
    });
  }
}

bool SynchBuffer::evict_spare(Time now) {
  for (refresh_spares(now); !spares_.empty(); refresh_spares(now)) {
    if (evict_next(spares_)) return true;
  }
  return false;
}

// Of the fullest title. What is only kept in case somebody comes for it goes before all else.
std::vector<SynchBuffer::Spare> SynchBuffer::list_least_pressing(Time now) const {
  const TitleId title = blocks_.fullest_title();
  const std::vector<sharing::Reading> readings = readers_.readings(now, title);
  std::vector<std::pair<Time, Spare>> ranked;
  for (const Track track : {Track::kPlay, Track::kScan}) {
    for (const BlockIndex block : blocks_.list(title, track)) {
      const Entry& entry = *blocks_.find({title, track, block});
      Time read_at = track == Track::kPlay ? sharing::read_at(readings, block) : kNever;
      if (entry.used > now - kRepairsCome) read_at = std::min(read_at, now + kPerhapsAskedIn);
      ranked.emplace_back(read_at, Spare{entry.used, {title, track, block}});
    }
  }
  const auto last = ranked.begin() + static_cast<std::ptrdiff_t>(ranked.size() / kPartRanked) + 1;
  std::ranges::partial_sort(ranked, last, [](const auto& a, const auto& b) {
    return std::tie(b.first, a.second) < std::tie(a.first, b.second);
  });
  const auto first_last = std::ranges::subrange(ranked.begin(), last) | std::views::reverse;
  std::vector<Spare> list;
  std::ranges::copy(first_last | std::views::values, std::back_inserter(list));
  return list;
}

bool SynchBuffer::evict_pinned(Time now) {
  while (blocks_.count_titles() > 0) {
    if (least_pressing_.empty() || ranked_at_ < now - kRankingLifetime) {
      least_pressing_ = list_least_pressing(now);
      ranked_at_ = now;
    }
    const wire::BlockName name = least_pressing_.back().name;
    if (!evict_next(least_pressing_)) continue;
    readers_.evicted(now, name);
    ++counters_["buffer_evicted_pinned"];
    return true;
  }
  return false;
}

// False if that block has gone, or has been used, since it was listed.
bool SynchBuffer::evict_next(std::vector<Spare>& list) {
  constexpr std::size_t kFetchedTogether = 8;
  if (list.size() % kFetchedTogether == 0) {
    for (const Spare& next : std::span(list).last(kFetchedTogether)) prefetch(next.name);
  }
  const Spare spare = list.back();
  list.pop_back();
  const Entry* entry = blocks_.find(spare.name);
  if (entry == nullptr || entry->used != spare.used) return false;
  erase(spare.name);
  return true;
}

void SynchBuffer::tidy(Time now) {
  for (const Spare& spare : list_next(now, to_tidy_, blocks_.count_titles() / kTidyRounds + 1)) {
    if (spare.used < now - kKeepSpare) erase(spare.name);
  }
}

void SynchBuffer::erase(const wire::BlockName& name) { held_ -= blocks_.extract(name).film; }

}  // namespace kvod::access
