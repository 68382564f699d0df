#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/core/directory.h"
#include "protocol/auth/token.h"
#include "service/store/stop_list.h"

namespace kvod::gateway {

// The titles on offer, and who is barred from them, for any thread to read.
class Library {
 public:
  static constexpr const char* kNotLoaded = "the gateway has yet to read the catalog";

  struct Matches {
    std::size_t total = 0;
    std::vector<Title> page;  // by name, but a series together and in its order
  };

  void replace(const Directory& directory);
  void replace(const store::StopList& stop_list);
  void note_losses(const Directory& directory);  // which the servers tell, with no title changing
  store::Orders orders_of(SubscriberId subscriber) const;
  bool blocks(SubscriberId subscriber) const {
    return orders_of(subscriber).blocked_since.has_value();
  }
  // Why an access node would refuse a newcomer that title, if the gateway is in touch with the
  // store. An old copy must not refuse one whom a node would admit. With no date, the licence
  // window is left out.
  std::optional<std::string> why_not(const auth::Claim& claim, const Title& title,
                                     std::optional<auth::WallTime> now) const;

  // For office::find_next_up(). They live as long as the list.
  std::shared_ptr<const std::vector<const Title*>> episodes() const;

  // By their channels, and then by their starts. They live as long as the list.
  std::shared_ptr<const std::vector<const Title*>> programmes() const;

  bool is_loaded() const { return snapshot() != nullptr; }
  std::optional<Title> find(std::string_view name) const;
  std::optional<Title> find(TitleId id) const;                     // even a retired one
  std::optional<Title> find_retired(std::string_view name) const;  // the last that was
  bool has_lost(TitleId edition, std::size_t variant) const;
  // The servers that had it are running, and none has it whole any more, nor any variant. So this
  // is no outage.
  bool is_ruined(TitleId asset) const;
  // Adds what a box is not told of its title.
  Title complete(Title title) const;
  // What the title had before its present protection, for as long as a grant from then can last.
  std::vector<std::optional<Protection>> earlier_protections(TitleId id) const;
  // The titles whose name and series hold every word, whatever its case and accents.
  Matches search(std::string_view words, std::size_t skip, std::size_t limit,
                 const std::function<bool(const Title&)>& is_shown = nullptr) const;

 private:
  struct Entry {
    std::string name;  // canonical
    std::string searchable;
    Title title;
  };
  struct Entries {
    std::vector<Entry> by_name;
    std::vector<const Entry*> as_listed;
    std::deque<Title> retired_episodes;
    std::vector<const Title*> episodes;
    std::vector<const Title*> programmes;
  };

  struct EarlierProtection {
    std::optional<Protection> protection;
    Time kept_until;
  };

  std::shared_ptr<const Entries> snapshot() const;

  store::Slices stale_ = ~store::Slices();
  mutable std::mutex mutex_;
  std::shared_ptr<const Entries> entries_;
  std::map<SubscriberId, store::Orders> orders_;  // of those who have a block or a refund
  std::unordered_map<TitleId, Title> titles_;
  std::set<TitleId> lost_;                            // variants
  std::map<TitleId, std::vector<ServerId>> holders_;  // when each asset last had any
  std::set<TitleId> ruined_;
  std::multimap<TitleId, EarlierProtection> earlier_;
};

}  // namespace kvod::gateway
