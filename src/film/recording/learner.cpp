#include "film/recording/learner.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "film/replication/keeper.h"

namespace kvod::recording {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenRounds = 100ms;
constexpr Duration kBetweenTidyings = 2s;
constexpr Duration kPatience = 1s;
constexpr Duration kShunFor = 3s;
// For a recording that has stopped coming, or of which some block is nowhere.
constexpr Duration kRestWhenStuck = 1s;
// A block that no peer had may come back with a disk.
constexpr Duration kBetweenSearches = 10s;
// Several times the programme's own speed, and then the other recordings have their turn.
constexpr int kMostAtOnce = 16;
// A server with no vote hears of a block only by asking, so it begins before the block is due.
constexpr std::chrono::milliseconds kAskEarly{500};

Time steady_now() { return std::chrono::steady_clock::now(); }

}  // namespace

Learner::Learner(ServerId self, const auth::Keys& keys, Recordings& recordings,
                 const media::GeneratedCatalog& generated)
    : self_(self),
      keys_(keys),
      recordings_(recordings),
      generated_(generated),
      thread_(std::bind_front(&Learner::run, this)) {}

void Learner::follow(const Directory& directory, std::span<const TitleId> changed) {
  for (const TitleId id : changed) {
    live_.erase(id);
    const Title* title = directory.find(id);
    if (title == nullptr || generated_.find(id) != nullptr) continue;
    if (title->timeline.extent.live_since) live_.insert(id);
  }
  Plan plan{.servers = directory.servers, .purged = directory.purged};
  for (const TitleId id : live_) {
    if (!recordings_.find(id) && !replication::belongs_on(self_, directory, id)) continue;
    Task task{directory.find(id)->timeline, directory.copies_of(id)};
    for (const ServerId server : directory.rank_servers(id, Title::kUsualCopies + 1)) {
      if (std::ranges::count(task.sources, server) == 0) task.sources.push_back(server);
    }
    plan.tasks[id] = std::move(task);
  }
  const std::scoped_lock lock(mutex_);
  plan_ = std::make_shared<const Plan>(std::move(plan));
}

void Learner::run(const std::stop_token& stop) {
  Time tidy_at;
  std::mutex resting;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const Plan> plan = plan_;
    lock.unlock();
    bool has_more = false;
    const auto attempt = [](const auto& work) {
      try {
        work();
      } catch (const std::runtime_error& error) {
        spdlog::debug("cannot look after a recording: {}", error.what());  // the disk says why
      }
    };
    if (steady_now() >= tidy_at) {
      tidy_at = steady_now() + kBetweenTidyings;
      attempt([&] { tidy(plan ? *plan : Plan{}); });
    }
    if (plan) {
      std::map<TitleId, Task> tasks = plan->tasks;
      // Recorders go on while the store is down, and so may be ahead of the catalog.
      for (const TitleId title : recordings_.list()) {
        const auto servers = std::views::keys(plan->servers);
        tasks.try_emplace(title, Task{.sources = {servers.begin(), servers.end()}});
      }
      std::erase_if(progress_, [&](const auto& each) { return !tasks.contains(each.first); });
      for (const auto& task : tasks) {
        attempt([&] { has_more |= catch_up(*plan, task.first, task.second); });
        attempt([&] { copy_mends(*plan, task.first, task.second); });
      }
    }
    std::unique_lock rest(resting);
    std::condition_variable_any().wait_for(rest, stop, kBetweenRounds, [&] { return has_more; });
  }
}

void Learner::tidy(const Plan& plan) {
  recordings_.scan();
  for (const TitleId title : recordings_.list()) {
    const auto untouched_for = std::filesystem::file_time_type::clock::now() -
                               std::filesystem::last_write_time(recordings_.path_of(title));
    const bool abandoned = !plan.servers.empty() && !plan.tasks.contains(title) &&
                           untouched_for > replication::Keeper::kUnknownGrace;
    if (plan.purged.contains(title) || abandoned) recordings_.remove(title);
  }
}

// Returns whether there is more to fetch at once.
bool Learner::catch_up(const Plan& plan, TitleId title, const Task& task) {
  Progress& progress = progress_[title];
  if (steady_now() < progress.rests_until) return false;
  const std::shared_ptr<ChunkLog> log = recordings_.open(title);
  const Date date = floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  const BlockIndex due = task.timeline ? task.timeline->blocks_stored(date + kAskEarly) : 0;
  progress.known_until =
      std::max({progress.known_until, log->voting_on(), log->chosen().hull().until});

  if (steady_now() >= progress.doubts_that_at) progress.nowhere = {};
  const auto settled = [&] {
    BlockSet blocks = log->chosen();
    blocks.insert(progress.nowhere);
    return blocks;
  };

  int fetched = 0;
  for (BlockIndex block = settled().first_absent(0);
       block < std::max(due, progress.known_until) && fetched < kMostAtOnce;
       block = settled().first_absent(block + 1)) {
    const Fetched outcome = fetch(plan, title, block, task, *log);
    if (outcome == Fetched::kIt) {
      ++fetched;
      continue;
    }
    if (outcome == Fetched::kNobodyHasIt && block + ChunkLog::kMostLacking < progress.known_until) {
      progress.nowhere.insert(block);
      progress.doubts_that_at = steady_now() + kBetweenSearches;
      continue;
    }
    const BlockIndex behind = std::max(due, progress.known_until) - block;
    if (behind > ChunkLog::kMostLacking) progress.rests_until = steady_now() + kRestWhenStuck;
    // One lost block must not keep a server from the rest, but a long run of them is an outage.
    const BlockIndex failures = block + 1 - (settled() & BlockRange{0, block}).size();
    if (block >= progress.known_until || failures > ChunkLog::kMostLacking) break;
  }
  const BlockIndex held = log->chosen().size();
  recordings_.set_served(
      title, held > 0 && progress.known_until - settled().size() <= ChunkLog::kMostLacking);
  if (fetched > 0) progress.rests_until = {};
  return fetched == kMostAtOnce;
}

Learner::Fetched Learner::fetch(const Plan& plan, TitleId title, BlockIndex block, const Task& task,
                                ChunkLog& log) {
  Request request;
  request.set_kind(Request::FETCH);
  request.set_block(block);
  Fetched failure = Fetched::kNobodyHasIt;
  for (const ServerId server : task.sources) {
    if (server == self_) continue;
    std::optional<Reply> reply = ask(plan, server, title, request);
    if (!reply) {
      failure = Fetched::kNoAnswer;
      continue;
    }
    BlockIndex& known_until = progress_[title].known_until;
    known_until = std::max(known_until, reply->chosen_until());
    if (reply->verdict() != Reply::CHOSEN) continue;
    request.set_kind(Request::TEACH);
    request.mutable_chunk()->Swap(reply->mutable_chunk());
    recordings_.answer(title, request.SerializeAsString());
    return log.has(block) ? Fetched::kIt : Fetched::kNoAnswer;
  }
  return failure;
}

// No viewer waits for a mend, so this is seldom, and after the chunks.
void Learner::copy_mends(const Plan& plan, TitleId title, const Task& task) {
  Progress& progress = progress_[title];
  if (!task.timeline || steady_now() < progress.copy_mends_at) return;
  const auto keep = [&](const Request& mend) {
    recordings_.answer(title, mend.SerializeAsString());
  };
  int left = kMostAtOnce;
  for (const ServerId server : task.sources) {
    MendCopier& copier = progress.mends[server];
    for (; server != self_ && left > 0; --left) {
      const std::optional<Reply> reply = ask(plan, server, title, copier.request());
      if (!reply || !copier.hear(*reply, keep)) break;
    }
  }
  if (left > 0) progress.copy_mends_at = steady_now() + kBetweenSearches;
}

std::optional<Reply> Learner::ask(const Plan& plan, ServerId server, TitleId title,
                                  const Request& request) {
  Source& source = sources_[server];
  if (const Address address = plan.servers.at(server); source.address != address) {
    source = {address, std::make_unique<RemoteLog>(server, address, keys_, kPatience)};
  }
  if (steady_now() < source.shunned_until) return std::nullopt;
  std::optional<Reply> reply = source.log->ask(title, request);
  if (!reply) source.shunned_until = steady_now() + kShunFor;
  return reply;
}

}  // namespace kvod::recording
