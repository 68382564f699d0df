#include "service/store/catalog/follower.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "service/store/backup/offers.h"
#include "service/store/backup/stored_catalog.h"
#include "service/store/catalog/directory_entries.h"
#include "service/store/catalog/directory_file.h"
#include "service/store/catalog/directory_memory.h"
#include "service/store/format/keys.h"

namespace kvod::store {

using namespace std::chrono_literals;

// Reads everything, watches from there, and starts over when the watch is lost. Only differences
// reach the daemon, so starting over costs it nothing.
class Follower::Reader {
 public:
  Reader(const StoreConfig& config, Directory& directory, Post post,
         std::function<void(Time)> changed, const std::optional<Node>& node)
      : directory_(directory),
        post_(std::move(post)),
        changed_(std::make_shared<std::function<void(Time)>>(std::move(changed))),
        name_(node ? node->name : ""),
        reports_its_folder_(node && node->makes_folder),
        file_(node ? std::make_unique<DirectoryFile>(node->folder / "catalog", node->makes_folder)
                   : nullptr),
        thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

  std::size_t unlisted_titles() const { return unlisted_titles_; }
  std::string why_unkept() const { return reports_its_folder_ ? file_->failure() : ""; }

 private:
  void run(const StoreConfig& config, const std::stop_token& stop) {
    Client client(config, 2s, stop);
    bool warned = false;
    do {
      // Again at each try, as a disk may be mounted late.
      const bool remembers = !has_told_ && recall();
      try {
        const std::int64_t revision = read_all(client);
        if (file_) make_offer(client, name_, memory_.unlisted());
        warned = false;
        client.watch(keys::kDirectory, revision,
                     [this](std::vector<Entry> changes) { hear(std::move(changes)); });
      } catch (const std::exception& error) {
        if (stop.stop_requested()) return;
        if (remembers && !has_told_) pass_on({});
        if (std::exchange(warned, true)) continue;
        spdlog::warn("store: keeping the last directory: {}", error.what());
      }
    } while (rest(stop, 100ms));
  }

  bool recall() {
    std::optional<Entries> entries = file_ ? file_->read() : std::nullopt;
    if (entries) memory_ = DirectoryMemory(std::move(*entries));
    return entries.has_value();
  }

  std::int64_t read_all(Client& client) {
    Entries stored;
    const std::int64_t revision = client.scan(keys::kDirectory, 0, [&](Entry entry) {
      stored.emplace(std::move(entry.key), std::move(entry.value));
    });
    upgrade_stored_titles(client, stored);
    std::vector<Entry> changes = memory_.compare(stored);
    if (!has_told_ || !changes.empty()) pass_on(std::move(changes));
    unlisted_titles_ = memory_.lead();
    return revision;
  }

  // An old title says nothing without the other editions of its film.
  void hear(std::vector<Entry> changes) {
    for (const Entry& change : changes) {
      if (change.key.starts_with(keys::kOldTitles) && !change.value.empty()) {
        throw Error("an earlier release has changed a title, so the catalog is read again");
      }
    }
    pass_on(std::move(changes));
  }

  void pass_on(std::vector<Entry> changes) {
    memory_.learn(changes);
    unlisted_titles_ = memory_.lead();
    if (file_) file_->write_soon(memory_.known());
    if (!std::exchange(has_told_, true)) {
      changes.clear();
      for (const auto& [key, value] : memory_.known()) changes.push_back({key, value});
    }
    post_([&directory = directory_, weak = std::weak_ptr(changed_),
           changes = std::move(changes)](Time now) {
      const auto changed = weak.lock();
      if (!changed) return;
      for (const Entry& change : changes) apply(change, directory);
      (*changed)(now);
    });
  }

  Directory& directory_;
  Post post_;
  std::shared_ptr<std::function<void(Time)>> changed_;  // tasks hold it weakly
  std::string name_;
  bool reports_its_folder_;  // a server's folder is its disk, which has troubles of its own
  std::unique_ptr<DirectoryFile> file_;
  DirectoryMemory memory_;
  std::atomic<std::size_t> unlisted_titles_ = 0;
  bool has_told_ = false;  // the daemon has had a whole directory
  std::jthread thread_;    // last, so that it ends before the rest is destroyed
};

Follower::Follower(const StoreConfig& config, Directory& directory, Post post,
                   std::function<void(Time)> changed, const std::optional<Node>& node)
    : reader_(
          std::make_unique<Reader>(config, directory, std::move(post), std::move(changed), node)) {}

Follower::~Follower() = default;

Troubles Follower::troubles() const {
  Troubles troubles;
  if (const std::size_t unlisted = reader_->unlisted_titles(); unlisted > 0) {
    troubles.push_back(
        {"catalog_lost",
         fmt::format(
             "remembers {} titles that the store has lost or has out of date; they play on, but "
             "saves, resumes and changes wait for `kvod restore FILE`, or `kvod restore "
             "--from-nodes`",
             unlisted)});
  }
  if (const std::string cause = reader_->why_unkept(); !cause.empty()) {
    troubles.push_back(
        {"catalog_not_kept",
         fmt::format("cannot keep the catalog in its folder, so it could not start without the "
                     "store: {}",
                     cause)});
  }
  return troubles;
}

}  // namespace kvod::store
