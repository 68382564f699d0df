#include "service/store/memory_store.h"

namespace kvod::store {

MemoryStore::MemoryStore(Schedule schedule, std::uint64_t seed)
    : schedule_(std::move(schedule)), random_(seed) {}

SaveOutcome MemoryStore::save(const Save& save) {
  const SaveOutcome outcome = records_[save.viewing].save(save);
  if (outcome == SaveOutcome::kFenced) ++fenced_saves_;
  return outcome;
}

// Each request draws its own delay, so that they overtake one another as real batches do.
template <typename Commit, typename Done>
void MemoryStore::Client::submit(Commit commit, Done done) {
  if (!reachable) return;
  const Duration half =
      to_duration(to_seconds(store_.commit_delay) * store_.random_.between(.5, 1));
  store_.schedule_(half, [&store = store_, self = std::weak_ptr(self_), half, commit,
                          done = std::move(done)](Time) {
    if (!store.available) return;
    const auto result = commit(store);
    if (store.random_.chance(store.answer_loss)) return;
    store.schedule_(half, [self, result, done](Time now) {
      if (const auto client = self.lock(); client && (*client)->reachable) done(now, result);
    });
  });
}

void MemoryStore::Client::recall(Viewing viewing, std::uint64_t session,
                                 std::function<void(Time, const Recalled&)> done) {
  submit([=](MemoryStore& store) { return store.records_[viewing].recall(session); },
         std::move(done));
}

void MemoryStore::Client::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  submit([=](MemoryStore& store) { return store.save(save); }, std::move(done));
}

}  // namespace kvod::store
