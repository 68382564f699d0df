#include "service/store/catalog/follower.h"

#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "service/store/catalog/directory_entries.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::store {

using namespace std::chrono_literals;

// Reads everything, watches from there, and starts over when the watch is lost. Only differences
// reach the daemon, so starting over costs it nothing.
class Follower::Reader {
 public:
  Reader(const StoreConfig& config, Directory& directory, Post post,
         std::function<void(Time)> changed)
      : directory_(directory),
        post_(std::move(post)),
        changed_(std::make_shared<std::function<void(Time)>>(std::move(changed))),
        thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

 private:
  void run(const StoreConfig& config, const std::stop_token& stop) {
    Client client(config, 3s, stop);
    bool warned = false;
    do {
      try {
        const std::int64_t revision = read_all(client);
        warned = false;
        client.watch(keys::kDirectory, revision,
                     [this](std::vector<Entry> changes) { pass_on(std::move(changes)); });
      } catch (const std::exception& error) {
        if (stop.stop_requested() || std::exchange(warned, true)) continue;
        spdlog::warn("store: keeping the last directory: {}", error.what());
      }
    } while (rest(stop, 100ms));
  }

  std::int64_t read_all(Client& client) {
    std::vector<Entry> changes;
    std::map<std::string, std::string> unseen = known_;
    const std::int64_t revision = client.scan(keys::kDirectory, 0, [&](Entry entry) {
      const auto before = unseen.extract(entry.key);
      if (!before || before.mapped() != entry.value) changes.push_back(std::move(entry));
    });
    for (const auto& [key, value] : unseen) changes.push_back({.key = key});
    if (!std::exchange(has_read_, true) || !changes.empty()) pass_on(std::move(changes));
    return revision;
  }

  void pass_on(std::vector<Entry> changes) {
    for (const Entry& change : changes) {
      if (change.value.empty()) {
        known_.erase(change.key);
      } else {
        known_[change.key] = change.value;
      }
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
  std::map<std::string, std::string> known_;
  bool has_read_ = false;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

Follower::Follower(const StoreConfig& config, Directory& directory, Post post,
                   std::function<void(Time)> changed)
    : reader_(std::make_unique<Reader>(config, directory, std::move(post), std::move(changed))) {}

Follower::~Follower() = default;

}  // namespace kvod::store
