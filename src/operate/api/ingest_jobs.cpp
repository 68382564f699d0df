#include "operate/api/ingest_jobs.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/os/entropy.h"
#include "operate/api/backend.h"
#include "operate/api/routes.h"
#include "operate/cluster/process.h"
#include "service/store/format/values.h"

namespace kvod::api {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using State = IngestJob::State;

constexpr std::string_view kFolder = "ingest-job/";
constexpr auto kKeptFor = std::chrono::days(7);
constexpr Duration kLookEvery = 100ms;
constexpr auto kStoreEvery = 2s;
// Far longer than an election takes. A job that is heard of again is running again.
constexpr auto kSilentAfter = 30s;

// Ids begin with the date, so that the old ones are one range.
std::string id_from(store::Date date) {
  return fmt::format("{:012x}", date.time_since_epoch().count());
}

std::string key_of(const std::string& id) { return std::string(kFolder) + id; }

// Leaves a line that is not whole yet for the next time.
void hear_new_lines(std::ifstream& log, IngestJob& job) {
  log.clear();
  std::streampos whole_until = log.tellg();
  for (std::string line; std::getline(log, line) && !log.eof(); whole_until = log.tellg()) {
    job.hear(line);
  }
  log.clear();
  log.seekg(whole_until);
}

}  // namespace

IngestJobs::IngestJobs(Backend& backend, fs::path program, const Inbox& inbox)
    : backend_(backend), program_(std::move(program)) {
  for (const fs::path& folder : inbox) inbox_.push_back(fs::weakly_canonical(folder));
}

Json IngestJobs::start(const Fields& fields) {
  const IngestOrder order = IngestOrder::read(fields, inbox_);
  const store::Date now = backend_.date();
  const IngestJob job{fmt::format("{}-{:016x}", id_from(now), os::fresh_seed()), order.path};
  const std::scoped_lock lock(mutex_);
  workers_.remove_if([](const Worker& worker) { return worker.is_done.load(); });
  if (workers_.size() >= kMostUnfinished) {
    throw Problem(Status::kTooMany, "this node has {} unfinished ingests", kMostUnfinished);
  }
  backend_.borrow_clients()->plain.commit(
      {store::erase(store::keys_between(kFolder, key_of(id_from(now - kKeptFor))))});
  store(job);
  Worker& worker = workers_.emplace_back();
  worker.thread = std::jthread([=, this, &worker](const std::stop_token& stop) {
    see_through(job, order, stop);
    worker.is_done = true;
  });
  return job.describe();
}

bool IngestJobs::has_unfinished() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(workers_, [](const Worker& worker) { return !worker.is_done; });
}

Json IngestJobs::find(const std::string& id) {
  const std::optional<store::Entry> stored = backend_.borrow_clients()->plain.read(key_of(id));
  if (!stored) throw Problem(Status::kNotFound, "no ingest of the last week has this id");
  Json value = Json::parse(store::decode_attachment(stored->value));
  const store::Date heard(store::Date::duration(value["heard"].get<std::int64_t>()));
  Json& job = value["job"];
  if (!value["is_over"] && backend_.date() > heard + kSilentAfter) job["state"] = "interrupted";
  return job;
}

// Each write depends on the last, so one that comes late cannot undo the job's end.
void IngestJobs::store(const IngestJob& job) {
  const Json value{{"job", job.describe()},
                   {"is_over", job.state > State::kRunning},
                   {"heard", backend_.date().time_since_epoch().count()}};
  const std::string key = key_of(job.id);
  const std::string encoded =
      store::encode_attachment(value.dump(-1, ' ', false, Json::error_handler_t::replace));
  const auto clients = backend_.borrow_clients();
  for (std::string last;
       (last = clients->plain.read(key).value_or(store::Entry{}).value) != encoded;) {
    clients->plain.commit({store::when({store::has_value(key, last)}, {store::put(key, encoded)})});
  }
}

void IngestJobs::see_through(IngestJob job, const IngestOrder& order, const std::stop_token& stop) {
  const auto try_to_store = [&] {
    try {
      store(job);
      return true;
    } catch (const Error& error) {
      spdlog::warn("ingest {} is {}: {}", job.id, job.describe()["state"].dump(), error.what());
      return false;
    }
  };
  // Returns whether to go on.
  const auto rest = [&, stored_at = std::chrono::steady_clock::now()]() mutable {
    if (const Time now = std::chrono::steady_clock::now(); now >= stored_at + kStoreEvery) {
      stored_at = now;
      try_to_store();
    }
    return store::rest(stop, kLookEvery);
  };
  try {
    run_command(job, order, rest);
  } catch (const std::runtime_error& error) {
    job.hear(error.what());
    job.state = State::kFailed;
  }
  if (job.state <= State::kRunning) job.state = State::kInterrupted;
  while (!try_to_store() && store::rest(stop, kStoreEvery)) {
  }
}

void IngestJobs::run_command(IngestJob& job, const IngestOrder& order,
                             const std::function<bool()>& rest) {
  while (!turns_.try_acquire()) {
    if (!rest()) return;
  }
  // The command may read its scratch folder, so that must hold nobody else's files.
  const fs::path scratch = fs::temp_directory_path() / ("kvod-ingest-" + job.id);
  const absl::Cleanup leave = [&] {
    std::error_code ignored;
    fs::remove_all(scratch, ignored);
    turns_.release();
  };
  fs::create_directory(scratch);
  fs::permissions(scratch, fs::perms::owner_all);
  std::vector<std::string> words{"/usr/bin/env", "TMPDIR=" + scratch.string(),
                                 program_,       "ingest",
                                 "--json",       "--cluster=" + backend_.cluster().file.string()};
  for (const fs::path& folder : inbox_) words.push_back("--job-from=" + folder.string());
  words.insert(words.end(), order.options.begin(), order.options.end());
  words.insert(words.end(), {"--", order.path});
  cluster::Process command(words, scratch / "log");
  std::ifstream log(scratch / "log");
  job.state = State::kRunning;
  do {
    const std::optional<int> exit_code = command.exit_code();
    hear_new_lines(log, job);
    if (exit_code) return job.end(*exit_code);
  } while (rest());
}

Handlers route_ingests(IngestJobs& jobs) {
  return {{"startIngest",
           [&](const Call& call) { return Answer{Status::kAccepted, jobs.start(call.fields)}; }},
          {"showIngest",
           [&](const Call& call) { return Answer{.body = jobs.find(call.parameter("id"))}; }}};
}

}  // namespace kvod::api
