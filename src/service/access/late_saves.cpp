#include "service/access/late_saves.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using Kind = store::Save::Kind;

constexpr Duration kBoxRepeatsFor = 5s;
constexpr Duration kRepeatAfter = 10s;
// A store that has just come back has the saves of all who are watching to write too.
constexpr Duration kBetweenRounds = 40ms;
constexpr int kSavesInARound = 10;
constexpr std::size_t kMostKept = 200'000;  // days of a neighborhood's sessions

bool has_no_successor(const store::Save& save) {
  if (save.kind == Kind::kPosition) return save.parting != store::Parting::kNone;
  return save.kind != Kind::kNoPlace;
}

}  // namespace

void LateSaves::sent(Time now, const store::Save& save) {
  if (!has_no_successor(save) || kept_.size() >= kMostKept) return;
  const Time due = now + kBoxRepeatsFor;
  const auto [place, is_new] = kept_.try_emplace(key_of(save), save, due, due);
  if (!is_new) return;
  place->second.save.is_relayed = false;
  turns_.emplace(due, place->first);
}

void LateSaves::answered(const store::Save& save) {
  if (const auto kept = kept_.extract(key_of(save))) turns_.erase({kept.mapped().due, kept.key()});
}

// A store that can be read may still take no writes, so each save holds up only one answer.
bool LateSaves::outdates_recall(Time now, store::Viewing viewing) {
  bool outdates = false;
  for (auto next = kept_.lower_bound({viewing, 0, 0});
       next != kept_.end() && next->second.save.viewing == viewing; ++next) {
    Kept& kept = next->second;
    if (now < kept.overdue_at || std::exchange(kept.has_outdated_recall, true)) continue;
    write(now, kept);
    outdates = true;
  }
  return outdates;
}

void LateSaves::advance(Time now) {
  if (turns_.empty() || now < next_round_ || store_.stop_list().stale) return;
  next_round_ = now + kBetweenRounds;
  for (int sent = 0; sent < kSavesInARound && turns_.begin()->first <= now; ++sent) {
    write(now, kept_.at(turns_.begin()->second));
  }
}

void LateSaves::write(Time now, Kept& kept) {
  turns_.erase({kept.due, key_of(kept.save)});
  kept.due = now + kRepeatAfter;
  turns_.emplace(kept.due, key_of(kept.save));
  store_.save(kept.save, [this, save = kept.save](Time, store::SaveOutcome) { answered(save); });
}

}  // namespace kvod::access
