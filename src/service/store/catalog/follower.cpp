#include "service/store/catalog/follower.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "service/store/backup/offers.h"
#include "service/store/backup/stored_catalog.h"
#include "service/store/catalog/directory_entries.h"
#include "service/store/catalog/directory_file.h"
#include "service/store/format/keys.h"
#include "service/store/format/versions.h"

namespace kvod::store {

using namespace std::chrono_literals;

namespace {

// If the store's entry is a title that lacks a change which a node `remembers`, returns the value
// that has both's.
std::optional<std::string> bring_up_to_date(const Entry& entry, std::string_view remembers) {
  if (!entry.key.starts_with(keys::kTitles) || entry.value == remembers) return std::nullopt;
  try {
    const Title stored = decode_title(entry.value);
    const Title ours = decode_title(remembers);
    if (!lacks_a_change_of(stored, ours)) return std::nullopt;
    return encode(newest_of(ours, stored));
  } catch (const Error&) {
    return std::nullopt;  // whoever applies it reports that
  }
}

bool lacks_a_version(const Entries::value_type& entry) {
  try {
    return entry.first.starts_with(keys::kTitles) && decode_title(entry.second).version == 0;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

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
        if (file_) make_offer(client, name_, unlisted_);
        if (file_) version_old_titles(client);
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

  // A failure must not keep the node from following.
  void version_old_titles(Client& client) {
    try {
      if (!has_versioned_ && std::ranges::any_of(known_, lacks_a_version)) {
        give_first_versions(client);
      }
      has_versioned_ = true;
    } catch (const Error& error) {
      spdlog::warn("store: older titles have no versions yet: {}", error.what());
    }
  }

  bool recall() {
    std::optional<Entries> entries = file_ ? file_->read() : std::nullopt;
    if (entries) known_ = std::move(*entries);
    return entries.has_value();
  }

  std::int64_t read_all(Client& client) {
    Entries stored;
    const std::int64_t revision = client.scan(keys::kDirectory, 0, [&](Entry entry) {
      stored.emplace(std::move(entry.key), std::move(entry.value));
    });
    std::vector<Entry> changes;
    unlisted_.clear();
    unpurged_.clear();
    for (const auto& [key, value] : known_) {
      if (stored.contains(key)) continue;
      if (key.starts_with(keys::kPurged) ||
          (key.starts_with(keys::kTitles) &&
           !stored.contains(keys::purged(TitleId{keys::id_in(key)})))) {
        unlisted_.emplace(key, value);
      } else {
        changes.push_back({.key = key});
      }
    }
    for (const auto& [key, value] : stored) {
      const auto before = known_.find(key);
      if (key.starts_with(keys::kTitles) &&
          known_.contains(keys::purged(TitleId{keys::id_in(key)}))) {
        unpurged_.insert(key);
      } else if (before == known_.end() || before->second != value) {
        if (before != known_.end()) unlisted_.insert(*before);  // until learn() has compared them
        changes.push_back({key, value});
      }
    }
    if (!has_told_ || !changes.empty()) pass_on(std::move(changes));
    count_unlisted();
    return revision;
  }

  // A restore that has not heard this node writes what the backup has.
  void hear(std::vector<Entry> changes) {
    std::erase_if(changes, [this](const Entry& change) {
      const bool was_purged = change.key.starts_with(keys::kTitles) && !change.value.empty() &&
                              unlisted_.contains(keys::purged(TitleId{keys::id_in(change.key)}));
      if (was_purged) unpurged_.insert(change.key);
      return was_purged;
    });
    pass_on(std::move(changes));
  }

  // Puts into `change` whatever of the title only this node remembers.
  void learn(Entry& change) {
    if (const auto ours = unlisted_.extract(change.key)) {
      if (std::optional<std::string> both = bring_up_to_date(change, ours.mapped())) {
        unlisted_[change.key] = change.value = std::move(*both);
      }
    }
    if (change.value.empty()) {
      known_.erase(change.key);
    } else if (is_intact(change.value)) {
      known_[change.key] = change.value;
    }
    if (!change.key.starts_with(keys::kPurged)) return;
    const std::string title = keys::of(TitleId{keys::id_in(change.key)});
    known_.erase(title);
    unlisted_.erase(title);
    unpurged_.erase(title);
  }

  void count_unlisted() {
    unlisted_titles_ = unpurged_.size() + std::ranges::count_if(unlisted_, [](const auto& entry) {
                         return entry.first.starts_with(keys::kTitles);
                       });
  }

  void pass_on(std::vector<Entry> changes) {
    for (Entry& change : changes) learn(change);
    count_unlisted();
    if (file_) file_->write_soon(known_);
    if (!std::exchange(has_told_, true)) {
      changes.clear();
      for (const auto& [key, value] : known_) changes.push_back({key, value});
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
  Entries known_;
  Entries unlisted_;                // those of them that the store has lost, or has out of date
  std::set<std::string> unpurged_;  // the keys of titles that the store has, and that were purged
  std::atomic<std::size_t> unlisted_titles_ = 0;
  bool has_versioned_ = false;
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
