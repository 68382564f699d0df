#include "service/store/sessions/pending_saves.h"

#include <utility>

namespace kvod::store {

std::optional<PendingSaves::Done> PendingSaves::add(const Save& save, Done done) {
  if (latest_.size() > sweep_at_) {
    std::erase_if(latest_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * latest_.size();
  }
  std::weak_ptr<Pending>& latest = latest_[save.viewing];
  if (const auto first = latest.lock(); first && !first->waiting.empty() && first->save == save) {
    first->waiting.push_back(std::move(done));
    return std::nullopt;
  }
  const auto pending = std::make_shared<Pending>(Pending{save});
  pending->waiting.push_back(std::move(done));
  latest = pending;
  return [pending](Time now, SaveOutcome outcome) {
    for (const Done& each : std::exchange(pending->waiting, {})) each(now, outcome);
  };
}

}  // namespace kvod::store
