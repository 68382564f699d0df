#pragma once

#include <list>
#include <set>

#include "client/gateway/hls/cursors.h"
#include "client/gateway/hls/listing.h"
#include "client/gateway/hls/steering.h"
#include "client/gateway/hls/tracker.h"

namespace kvod::gateway::hls {

// Answers one HLS or DASH player's requests for one film. The player gets nothing until its box is
// admitted, and no film far ahead of that box's clock, even from the cache. It has no thread,
// socket or clock, and knows of the player only what its requests and reports say.
class Viewing {
 public:
  enum class State : std::uint8_t {
    kShut,     // it has no session, and another gateway may have one
    kOpening,  // its box is not yet admitted
    kServing,
    kResting,  // its player is quiet, so it has given up its session, but remembers the player
    // In the rest, every request is refused with the last word.
    kDisplaced,  // perhaps by its own session at another gateway; it is soon shut
    kFailed,     // by a fault of the gateway's; it is soon gone
    kRuined,     // until a server has a whole copy of the film
    kStopped,    // by the cluster, for good
    kGone,       // it is to be forgotten, and a later request begins afresh
  };

  Viewing(double kbps, PlayerSession& session, Deck& deck, Cache& cache);

  // From the player. Each request is answered once: in half a minute, unless it was ever admitted.
  void ask(Time now, Request request);
  void hear(Time now, const PageReport& report);  // with nothing in it, a heartbeat

  State state() const { return state_; }
  // Whether its requests belong here, whichever gateway they come to.
  bool is_held() const { return state_ != State::kShut && state_ != State::kGone; }
  bool has_requests() const { return !waiting_.empty() || !parked_.empty(); }
  TitleId edition() const { return title_.edition_id(); }

  // From the catalog, so that an opening at a given time needs no store.
  void expect(const Timeline& timeline) { title_.timeline = timeline; }

  // From the catalog too, every second. The copies may yet mend one another.
  void hear_of_copies(Time now, bool are_ruined);

  // From the box. The package is null if the film is not real video.
  void tune(const Title& title, std::string folder);  // of its resources, from the master playlist
  void tell(Time now, const settop::Notice& notice);
  void presented(Time now, FrameIndex frame);
  void arrived(Time now, TitleId title, BlockIndex block, Cache::Ref package);

  // Every second. `is_connected` is whether the player keeps a connection that no proxy shares.
  void tick(Time now, bool is_connected = false);
  void forget_if_resting(Time now);  // its screen has begun another viewing
  void give_up(Time now);            // to another gateway

 private:
  struct Waiting {
    Request request;
    Time since;
    bool noted = false;
    bool is_seek = false;
    std::size_t places_searched = 0;  // for the format of a track
  };

  // The only change of state. Whoever waits is given the refusal, if there is one.
  void enter(Time now, State state, std::optional<Answer> refusal = {});
  State state_after_silence(Time now, bool is_connected) const;
  void follow_close(Time now, const settop::Notice& notice);
  bool may_open() const;
  void take_up(Time now, const PageReport& report);
  void heed(Time now, const PageReport& report);
  void advance(Time now);
  void open(Time now, const Request& request);
  std::optional<FrameIndex> frame_named_by(const Request& request) const;
  void admit(Time now, FrameIndex frame);
  bool is_admitted() const { return state_ == State::kServing; }

  std::optional<Answer> try_to_answer(Time now, Waiting& waiting);
  std::optional<Answer> header(Time now, Waiting& waiting);
  void note(Time now, Waiting& waiting);
  SegmentIndex first_unanswered(SegmentIndex segment) const;
  std::optional<Answer> segment(Time now, const Request& request);
  void count_delivery(const Resource& resource);
  Cache::Ref slate(const Title& asset, BlockIndex block) const;
  const Title& variant(VariantIndex index) const;
  const Title& source_of(const Resource& resource, BlockIndex block) const;
  ByteView film_of(const Resource& resource, const Title& asset, BlockIndex block,
                   Cache::Ref& package);
  std::pair<BlockIndex, BlockIndex> blocks_of(const Resource& resource) const;
  std::optional<BlockIndex> first_missing(const Resource& resource) const;
  void steer(Time now);
  void follow_variant(Time now);

  double kbps_;
  PlayerSession& session_;
  Deck& deck_;
  Cache& cache_;

  State state_ = State::kShut;
  Time entered_at_;
  std::optional<Answer> last_word_;  // from kDisplaced on

  Title title_;
  std::vector<Title> variants_;  // empty unless it has renditions
  std::string folder_;
  std::optional<Segments> segments_;
  std::optional<Listing> listing_;
  std::optional<Steering> steering_;           // of the present session
  std::optional<Tracker> tracker_;             // which outlasts it
  std::map<BlockIndex, Cache::Ref> borrowed_;  // by the box, before its admission
  std::list<Waiting> waiting_;
  std::list<Waiting> parked_;  // until a planned end is moved or recorded; they steer nothing
  Cursors cursors_;
  VariantIndex wanted_ = 0;          // by the last request for pictures
  std::set<SegmentIndex> gaps_;      // since the last seek, so that all renditions agree
  std::set<SegmentIndex> silenced_;  // the player holds their silence, so only a slate goes with it
  // The furthest that the box has been in this scan. In a rewind the player's sound lags behind.
  std::optional<Seconds> scanned_from_;
  Time progress_at_;                           // the last switch, or arrival of film
  std::map<Rendition, FrameIndex> delivered_;  // in this session
  std::uint8_t picture_counter_ = 0;           // of the last package that the player was given
  bool awaits_clock_ = false;                  // nothing else holds back some request

  Time busy_at_;  // the last request, key or report of a picture that moves
  Time unruined_at_;
  std::optional<Time> heartbeat_at_;
  std::optional<Seconds> reported_;     // the last place that the page named
  std::optional<PageReport> unheeded_;  // until the admission
  Time next_take_up_;                   // by a report
};

}  // namespace kvod::gateway::hls
