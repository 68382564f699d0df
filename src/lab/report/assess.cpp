#include "lab/report/assess.h"

#include <mutex>

#include "base/core/error.h"
#include "lab/report/digest.h"
#include "lab/report/measure.h"

namespace kvod::lab {
namespace {

Digest digest_of(const std::filesystem::path& dir, const std::optional<history::Facts>& facts) {
  if (!is_directory(dir / "history") && !is_directory(dir / "digests")) {
    throw UsageError("{} has no history folder", dir.string());
  }
  const Tally blank = facts ? Tally{facts->measure_from, facts->duration} : Tally{};
  Digest whole{.tally = blank};
  std::mutex mutex;
  history::read_all(dir, [&](const history::Recording& recording) {
    Digest part{.tally = blank};
    part.evidence = examine(recording, facts, [&](std::span<const history::Session> sessions) {
      for (const history::Session& session : sessions) measure(session, part.tally);
    });
    for (const history::Usage& usage : recording.usage) part.tally.add(usage);
    for (const history::ServiceGroupLoad& load : recording.loads) part.tally.add(load);
    const std::scoped_lock lock(mutex);
    whole.merge(part);
  });
  for (const std::filesystem::path& file : history::files_in(dir / "digests", ".json")) {
    whole.merge(Digest::load(file));
  }
  return whole;
}

}  // namespace

Report assess(const std::filesystem::path& dir) {
  const std::optional<history::Facts> facts = history::read_facts(dir);
  Digest digest = digest_of(dir, facts);
  return {.facts = facts.value_or(history::Facts()),
          .tally = std::move(digest.tally),
          .verdict = judge(digest.evidence, facts),
          .faults = digest.evidence.faults};
}

void write_digest(const std::filesystem::path& dir, const std::filesystem::path& file) {
  digest_of(dir, history::read_facts(dir)).save(file);
}

}  // namespace kvod::lab
