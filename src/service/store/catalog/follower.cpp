#include "service/store/catalog/follower.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/core/program.h"
#include "base/core/random.h"
#include "base/os/entropy.h"
#include "service/store/backup/offers.h"
#include "service/store/catalog/directory_entries.h"
#include "service/store/catalog/directory_file.h"
#include "service/store/catalog/directory_memory.h"
#include "service/store/etcd/level_keys.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/to_first_level.h"

namespace kvod::store {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A member's failure ends the watches of a third of all nodes. The larger the catalog, the longer
// the time over which they read it again: five minutes for 60,000 titles.
constexpr Duration kSpreadForEachEntry = 5ms;

// Reads everything, and watches from there. A watch that is lost goes on at another member. But a
// watch is one member's word, so everything is then read again when this node's turn comes. Only
// differences reach the daemon.
class Follower::Reader {
 public:
  Reader(const StoreConfig& config, Directory& directory, Post post, Changed changed,
         const std::optional<Node>& node)
      : directory_(directory),
        post_(std::move(post)),
        changed_(std::make_shared<Changed>(std::move(changed))),
        name_(node ? node->name : ""),
        reports_its_folder_(node && node->makes_folder),
        file_name_(node ? (node->folder / "catalog").string() : ""),
        file_(node ? std::make_unique<DirectoryFile>(file_name_, node->makes_folder) : nullptr),
        thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

  std::size_t unlisted_titles() const { return unlisted_titles_; }
  std::string why_unkept() const { return reports_its_folder_ ? file_->failure() : ""; }

 private:
  void run(const StoreConfig& config, const std::stop_token& stop) {
    Client client(config, 2s, stop);
    Random random(os::fresh_seed());
    std::optional<WatchCursor> cursor;
    Time read_at{};
    bool warned = false;
    do {
      // Again at each try, as a disk may be mounted late.
      const bool remembers = !has_told_ && recall();
      try {
        if (Clock::now() >= read_at) {
          cursor.emplace(read_all(client));
          if (file_) make_offer(client, name_, memory_.unlisted());
          read_at = kNever;
          warned = false;
        }
        client.watch(keys::kDirectory, cursor.value(), std::bind_front(&Reader::hear, this),
                     read_at);
      } catch (const std::exception& error) {
        if (stop.stop_requested()) return;
        const bool may_resume = dynamic_cast<const Unanswered*>(&error) != nullptr;
        const auto turn = may_resume ? random.below(memory_.known().size() + 1) : 0;
        if (!may_resume || read_at == kNever) read_at = Clock::now() + turn * kSpreadForEachEntry;
        if (remembers && !has_told_) pass_on({});
        if (std::exchange(warned, true)) continue;
        spdlog::warn("store: keeping the last directory: {}", error.what());
      }
    } while (rest(stop, 100ms));
  }

  bool recall() {
    std::optional<Entries> entries = file_ ? file_->read() : std::nullopt;
    if (entries && !take_level_of(*entries)) entries.reset();
    const std::scoped_lock lock(mutex_);
    if (entries) memory_ = DirectoryMemory(std::move(*entries));
    return entries.has_value();
  }

  // Returns whether the file is of use. One that is too old is only passed over.
  bool take_level_of(const Entries& remembered) const {
    LevelMark mark;
    for (const auto& [key, value] : remembered) {
      if (key.starts_with(kLevelKeys)) mark = mark_in({key, value});
    }
    if (mark.level < supported_levels().oldest) return false;
    require_supported(mark, file_name_, "; to go back to a backup, remove that file");
    learn_level(mark);
    return true;
  }

  std::int64_t read_all(Client& client) {
    await_migrated_catalog(client);
    Entries stored;
    const std::int64_t revision = client.scan(keys::kDirectory, 0, [&](Entry entry) {
      stored.emplace(std::move(entry.key), std::move(entry.value));
    });
    std::vector<Entry> changes = memory_.compare(stored);
    if (!has_told_ || !changes.empty()) pass_on(std::move(changes));
    unlisted_titles_ = memory_.lead();
    return revision;
  }

  void hear(std::vector<Entry> changes) {
    // A watch is one member's word, and a flipped bit must not stop the node.
    std::erase_if(changes, [](const Entry& change) {
      return change.key.starts_with(kLevelKeys) && shows_damage(change.value);
    });
    for (const Entry& change : changes) {
      if (!change.key.starts_with(kLevelKeys) || change.value.empty()) continue;
      require_supported(mark_in(change), "the store");
      learn_level(mark_in(change));
    }
    pass_on(std::move(changes));
  }

  void pass_on(std::vector<Entry> changes) {
    {
      const std::scoped_lock lock(mutex_);
      memory_.learn(changes);
    }
    unlisted_titles_ = memory_.lead();
    if (file_) file_->fetch_and_write_soon(std::bind_front(&Reader::copy_known, this));
    if (!std::exchange(has_told_, true)) {
      changes.clear();
      for (const auto& [key, value] : memory_.known()) changes.push_back({key, value});
    }
    post_([&directory = directory_, weak = std::weak_ptr(changed_),
           changes = std::move(changes)](Time now) {
      const auto changed = weak.lock();
      if (!changed) return;
      std::vector<TitleId> titles;
      for (const Entry& change : changes) {
        std::ranges::copy(apply(change, directory), std::back_inserter(titles));
      }
      (*changed)(now, titles);
    });
  }

  Entries copy_known() const {
    const std::scoped_lock lock(mutex_);
    return memory_.known();
  }

  Directory& directory_;
  Post post_;
  std::shared_ptr<Changed> changed_;  // tasks hold it weakly
  std::string name_;
  bool reports_its_folder_;   // a server's folder is its disk, which has troubles of its own
  mutable std::mutex mutex_;  // held to change what `memory_` knows, or to read it for `file_`
  DirectoryMemory memory_;
  std::string file_name_;
  std::unique_ptr<DirectoryFile> file_;
  std::atomic<std::size_t> unlisted_titles_ = 0;
  bool has_told_ = false;  // the daemon has had a whole directory
  std::jthread thread_;    // last, so that it ends before the rest is destroyed
};

Follower::Follower(const StoreConfig& config, Directory& directory, Post post, Changed changed,
                   const std::optional<Node>& node)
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
