#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/core/directory.h"
#include "base/core/random.h"
#include "base/core/trouble.h"
#include "protocol/transport/link/links.h"
#include "protocol/wire/packet.h"

namespace kvod::access {

// Judges each server by the film that arrives from it, since a link's small frames get through
// where film does not. One that does much worse than the others is distrusted, until blocks that
// are asked of it as samples have come whole for a while.
class ServerHealth {
 public:
  // Called again now and then for one that is distrusted and still loses film.
  using Judged = std::function<void(Time, ServerId, bool trusted)>;

  // What has come from one server in the last second or two.
  class Record {
   public:
    void arrived(std::size_t packets) { arrived_ += static_cast<double>(packets); }
    // Packets of one block, which is not merely slow to come.
    void lost(TitleId title, std::size_t packets);
    // A whole block, of so many packets, although it was asked for.
    void withheld(TitleId title, double packets);
    // A block that has failed its seal.
    void damaged(Time now, const wire::BlockName& name, std::size_t packets);
    // Whether its next block should be opened. That costs too much to do for every server.
    bool take_check();
    // True if they belong to a sample, and are of no other use.
    bool take_sample(const wire::BlockName& name, wire::Shape shape, std::size_t packets);
    bool is_sampled() const { return sample_.has_value(); }

   private:
    friend class ServerHealth;

    bool is_trusted() const { return distrusted_since_ == kNever; }
    bool damages(Time now) const { return now < damaged_at_ + kTroubleLingers; }
    void fade(double part);
    // As a multiple of what is tolerated.
    double harm() const;

    double arrived_ = 0;
    double lost_ = 0;
    double withheld_ = 0;
    double blocks_harmed_ = 0;
    TitleId title_{};  // of the latest
    int checks_left_ = 0;
    Time damaged_at_ = Time::min();

    Time distrusted_since_ = kNever;
    Time act_at_;
    std::optional<wire::BlockName> sample_;
    Time sample_at_;
    double sample_share_ = 0;  // that has come
    int credit_ = 0;
  };

  ServerHealth(const Directory& directory, transport::Links& links, transport::Counters& counters,
               Judged judged)
      : directory_(directory), links_(links), counters_(counters), judged_(std::move(judged)) {}

  // The reference stays valid.
  Record& of(ServerId server) { return records_[server]; }
  // A block of the title was found damaged in the synch buffer, and any holder may have sent it.
  void suspect_holders_of(TitleId title);

  // Every 50 ms or so. A node that runs late loses film by its own fault.
  // No server is blamed while the node's own link `is_choked`.
  void review(Time now, bool late, bool is_choked);
  // Of those in use, so that the fault is likely on the node's own link.
  bool most_lose_film() const;
  bool finds_damage(Time now) const;  // lately, in any server's film
  Troubles troubles(Time now) const;

 private:
  bool is_own_fault() const;
  void distrust(Time now, ServerId server, Record& record);
  void trust(Time now, ServerId server, Record& record);
  void sample(Time now, ServerId server, Record& record);

  const Directory& directory_;
  transport::Links& links_;
  transport::Counters& counters_;
  Judged judged_;
  std::map<ServerId, Record> records_;
  Random random_{1};
  Time reviewed_at_;
};

}  // namespace kvod::access
