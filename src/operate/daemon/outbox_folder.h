#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "service/access/outbox.h"

namespace kvod::daemon {

// An access node's outbox on its disk: numbered archives, each with the reports that changed since
// the one before. So a write costs what has changed, however long the store has been away. They are
// written by a thread of its own, and erased once the store has confirmed all that is in them.
class OutboxFolder final : public access::Outbox {
 public:
  explicit OutboxFolder(std::filesystem::path folder);  // a damaged file is passed over

  std::vector<access::OwedReport> take_inherited() override;
  void put(const access::OwedReport& owed) override;
  void erase(const store::SessionName& name) override;

 private:
  using Changes = std::map<store::SessionName, std::optional<access::OwedReport>>;

  std::filesystem::path path_of(std::uint64_t number) const;
  void read_files();
  void run(const std::stop_token& stop);
  void write(const Changes& changes);

  std::filesystem::path folder_;
  std::vector<access::OwedReport> inherited_;
  // Once the thread runs, these two are its alone.
  std::map<store::SessionName, std::string> owed_;
  std::vector<std::uint64_t> files_;  // oldest first

  std::mutex mutex_;
  std::condition_variable_any arrived_;
  Changes changes_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::daemon
