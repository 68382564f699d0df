#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "service/sharing/access/film.h"

namespace kvod::sharing {

// What an access node knows of the servers, and what it tells them of itself and its viewers.
class Servers {
 public:
  explicit Servers(AccessEffects& effects) : effects_(effects) {}

  void up(ServerId server, Time now);
  void down(ServerId server);
  bool is_up(ServerId server) const { return loads_.contains(server); }
  void set_trust(ServerId server, bool trusted);
  bool are_in_sites() const { return are_in_sites_; }
  bool trusts(ServerId server) const { return !distrusted_.contains(server); }
  void note(ServerId server, const Load& load, Time now);
  void note_lack_of_time(ServerId server);  // ahead of its next report
  // None of the film's holders had room for a viewer whose picture has no film.
  void note_denied_rescue(const Film& film, Time now);
  // Whether boxes lack film because the servers cannot start all their streams at once.
  bool are_swamped(Time now) const { return now < swamped_until_; }

  // The film's holders that are up, the best to ask last. The subscribers of a `lost` stream all
  // put them in the same order, and so meet again. None is named while more are expected.
  std::vector<ServerId> rank(const Film& film, Time now, StreamId lost = {}) const;
  // Until when more of the film's holders are expected to come up, if they are.
  std::optional<Time> expects_holders(const Film& film, Time now) const;
  // Until its next report, so that a storm is spread.
  void count_one_more(ServerId server, Rate rate);
  static void shun(Film& film, ServerId server, Time until);

  // What newcomers could take, from all servers or from the film's.
  Rate spare() const;
  Rate spare(const Film& film) const;
  Rate largest() const;
  bool are_full(Rate wanted, Time now) const;
  // Whether one of the film's holders turns newcomers away for want of processor time.
  bool lack_time(const Film& film) const;
  // Whether, with `wanted` more, the other servers could take over from those of any one domain.
  bool could_bear_a_failure(const AccessLimits& limits, Rate wanted) const;
  // Whether they could take one more of the viewers who play from flash, if all needed them.
  bool could_back_flash(Rate wanted) const;
  // The streams that they would lack for those viewers, though they gave all that they have.
  Rate short_of_backing_flash() const;
  // Whether an admitted viewer, at any node, waits for one of the film's holders.
  bool is_awaited(const Film& film, Time now) const;

  // Sees that the film's holders know where its viewers are, and whether it fills in passing.
  void inform(Film& film, Seconds reach, Time now);
  // The holders forget its viewers, and are told again at the next `inform`.
  void inform_afresh(Film& film);
  void report(Viewer& viewer, Seconds reach, Time now);
  void withdraw(Viewer& viewer);
  // It is divided among the film's holders, which keep room for it.
  void claim(Film& film, Claim streams);
  // Tells the servers of it, in place of the last.
  void claim(const AbsentClaim& claim, int access_nodes, Time now);
  Rate kept_for_idle_viewers() const;  // this node's paused and absent ones
  bool keep_room_for_the_absent() const { return own_absent_ > Rate{}; }
  void tell(Seconds stream_worth, const AccessLimits& limits);
  // Through each server in turn, so that none is needed for it.
  void pass_on(std::span<const AccessId> peers, const Occupancy& occupancy);
  void pass_on(std::span<const AccessId> peers, const ServiceGroupReport& report);

 private:
  void pass_on(std::span<const AccessId> peers,
               const std::function<ToServer(std::vector<AccessId>)>& message_for);
  std::vector<ServerId> live_holders(TitleId title) const;
  std::optional<ServerId> find_lost_site(const FailureDomains& domains) const;
  bool is_believed(ServerId server, Time now) const;
  void listen(Film& film, bool listens, Time now);
  void withdraw(Film& film, ViewerId viewer);
  void send(const Film& film, ServerId server, Position position);

  AccessEffects& effects_;
  absl::btree_map<ServerId, Load> loads_;
  absl::btree_map<ServerId, Rate> sizes_;  // as each last said, though it may be down
  absl::flat_hash_map<ServerId, Time> believed_until_;
  absl::btree_map<ServerId, Claim> claims_;
  Rate own_absent_;  // as last claimed
  absl::flat_hash_map<ServerId, Outlook> told_;
  absl::flat_hash_set<ServerId> distrusted_;
  Rate exposure_on_flash_;
  Time all_up_by_{};
  Time swamped_until_ = Time::min();
  ServerId messenger_{};
  bool are_in_sites_ = false;  // for which room is kept
};

}  // namespace kvod::sharing
