#include "store/memory_store.h"

namespace kvod::store {

MemoryStore::MemoryStore(Schedule schedule, std::uint64_t seed)
    : schedule_(std::move(schedule)), random_(seed) {}

Recalled MemoryStore::recall(Viewing viewing, std::uint64_t session) {
  Record& record = records_[viewing];
  if (record.epoch == 0 || record.session != session) {
    ++record.epoch;
    record.session = session;
  }
  return {.epoch = record.epoch,
          .frame = record.frame,
          .bookmarks = {record.bookmarks.begin(), record.bookmarks.end()},
          .left_open = record.frame && !record.closed};
}

SaveOutcome MemoryStore::save(const Save& save) {
  Record& record = records_[save.viewing];
  if (save.epoch != record.epoch || save.epoch == 0) {
    ++fenced_saves_;
    return SaveOutcome::kFenced;
  }
  if (save.bookmark) {
    if (record.bookmarks.size() >= kMaxBookmarks && !record.bookmarks.contains(save.frame)) {
      return SaveOutcome::kTooManyBookmarks;
    }
    record.bookmarks.insert(save.frame);
  } else if (const std::pair number{save.epoch, save.sequence}; number > record.position_number) {
    record.position_number = number;
    record.frame = save.frame;
    record.closed = save.closing;
  }
  return SaveOutcome::kCommitted;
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
  submit([=](MemoryStore& store) { return store.recall(viewing, session); }, std::move(done));
}

void MemoryStore::Client::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  submit([=](MemoryStore& store) { return store.save(save); }, std::move(done));
}

}  // namespace kvod::store
