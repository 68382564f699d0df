#include "film/recording/log_keeper.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "film/replication/keeper.h"

namespace kvod::recording {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestRest = 100ms;  // in which a new recording may have come
constexpr Duration kBetweenTidyings = 2s;
constexpr Duration kPatience = 1s;

Time steady_now() { return std::chrono::steady_clock::now(); }

void attempt(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot look after a recording: {}", error.what());  // the disk says why
  }
}

}  // namespace

LogKeeper::LogKeeper(ServerId self, const auth::Keys& keys, Recordings& recordings,
                     const media::GeneratedCatalog& generated)
    : self_(self),
      keys_(keys),
      recordings_(recordings),
      generated_(generated),
      thread_(std::bind_front(&LogKeeper::run, this)) {}

void LogKeeper::follow(const Directory& directory, std::span<const TitleId> changed) {
  for (const TitleId id : changed) {
    live_.erase(id);
    const Title* title = directory.find(id);
    if (title == nullptr || generated_.find(id) != nullptr) continue;
    if (title->timeline.extent.live_since) live_.insert(id);
  }
  Plan plan{.servers = directory.servers, .purged = directory.purged};
  for (const TitleId id : live_) {
    if (!recordings_.find(id) && !replication::belongs_on(self_, directory, id)) continue;
    Learner::Task task{directory.find(id)->timeline, directory.copies_of(id)};
    for (const ServerId server : directory.rank_servers(id, Title::kUsualCopies + 1)) {
      if (std::ranges::count(task.sources, server) == 0) task.sources.push_back(server);
    }
    plan.tasks[id] = std::move(task);
  }
  const std::scoped_lock lock(mutex_);
  plan_ = std::make_shared<const Plan>(std::move(plan));
}

void LogKeeper::run(const std::stop_token& stop) {
  Time tidy_at;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<const Plan> plan = plan_;
    lock.unlock();
    if (steady_now() >= tidy_at) {
      tidy_at = steady_now() + kBetweenTidyings;
      attempt([&] { tidy(plan ? *plan : Plan{}); });
    }
    const Time deadline = plan ? learn(*plan) : kNever;
    lock.lock();
    std::condition_variable_any().wait_until(
        lock, stop, std::min(deadline, steady_now() + kLongestRest), [] { return false; });
  }
}

void LogKeeper::tidy(const Plan& plan) {
  recordings_.scan();
  for (const TitleId title : recordings_.list()) {
    const auto untouched_for = std::filesystem::file_time_type::clock::now() -
                               std::filesystem::last_write_time(recordings_.path_of(title));
    const bool abandoned = !plan.servers.empty() && !plan.tasks.contains(title) &&
                           untouched_for > replication::Keeper::kUnknownGrace;
    if (plan.purged.contains(title) || abandoned) recordings_.remove(title);
  }
}

// Gives each learner a turn, and returns when the next is due.
Time LogKeeper::learn(const Plan& plan) {
  std::map<TitleId, Learner::Task> tasks = plan.tasks;
  // Recorders go on while the store is down, and so may be ahead of the catalog.
  for (const TitleId title : recordings_.list()) {
    const auto servers = std::views::keys(plan.servers);
    tasks.try_emplace(title, Learner::Task{.sources = {servers.begin(), servers.end()}});
  }
  std::erase_if(learners_, [&](const auto& each) { return !tasks.contains(each.first); });
  Time deadline = kNever;
  for (const auto& task : tasks) {
    const TitleId title = task.first;
    Learner& learner = learners_.try_emplace(title, self_, shunned_).first->second;
    attempt([&] {
      const std::shared_ptr<ChunkLog> log = recordings_.open(title);
      const Date date = floor<Date::duration>(std::chrono::system_clock::now());
      while (const auto question = learner.advance(steady_now(), date, task.second, *log)) {
        const std::optional<Reply> reply = ask(plan, title, *question);
        learner.hear(steady_now(), reply);
      }
      recordings_.set_served(title, learner.may_serve(*log));
      deadline = std::min(deadline, learner.deadline());
    });
  }
  return deadline;
}

std::optional<Reply> LogKeeper::ask(const Plan& plan, TitleId title,
                                    const Learner::Question& question) {
  const auto& [server, request] = question;
  if (server == self_) {
    std::optional<Reply> reply;
    attempt([&] {
      const std::string answer = recordings_.answer(title, question.request.SerializeAsString());
      reply.emplace().ParseFromString(answer);
    });
    return reply;
  }
  Source& source = sources_[server];
  if (const Address address = plan.servers.at(server); source.address != address) {
    source = {address, std::make_unique<RemoteLog>(server, address, keys_, kPatience)};
  }
  return source.log->ask(title, request);
}

}  // namespace kvod::recording
