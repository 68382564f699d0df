#pragma once

#include <list>
#include <set>

#include "client/gateway/hls/exchange.h"
#include "client/gateway/hls/place_estimate.h"
#include "client/gateway/hls/steering.h"

namespace kvod::gateway::hls {

// One HLS player's viewing of one film. The player gets nothing until its box is admitted, and no
// film far ahead of that box's clock, even from the cache. It has no thread, socket or clock.
class Viewing {
 public:
  Viewing(double kbps, Remote& remote, Cache& cache);

  // From the player. Each request is answered once: within half a minute, unless it is admitted.
  void ask(Time now, Request request);
  void hung_up(Time now);  // on one of its connections
  void is_at(Time now, Seconds place);
  void left(Time now, std::optional<Seconds> place);

  // From the box. The package is null if the film is not real video.
  void tune(const Title& title, std::string folder);  // of its resources, from the master playlist
  void tell(Time now, const settop::Notice& notice);
  void presented(Time now, FrameIndex frame);
  void arrived(Time now, TitleId title, BlockIndex block, Cache::Ref package);

  void advance(Time now);  // at least once a second

  Duration quiet_for(Time now) const { return waiting_.empty() ? now - busy_at_ : Duration(); }
  // It gave up a request and has made none since, which a paused player does not do.
  bool has_walked_away() const { return walked_away_; }
  bool is_admitted() const { return stage_ == Stage::kOpen; }
  bool needs_its_box() const { return stage_ == Stage::kOpening || stage_ == Stage::kOpen; }
  bool is_over() const { return stage_ == Stage::kOver; }
  bool has_finished() const { return is_admitted() && finished_; }  // the viewer has seen the end

 private:
  enum class Stage : std::uint8_t {
    kShut,
    kOpening,
    kOpen,
    kOver,  // for good, if it was displaced
  };
  struct Waiting {
    Request request;
    Time since;
    bool noted = false;
  };
  // How far the player has asked in one rendition.
  struct Cursor {
    SegmentIndex next = 0;
    Time asked_at;
  };

  struct Freeze {
    Time began_at;
    Time caught_up_at;
  };

  void open(Time now, const Request& request);
  std::optional<FrameIndex> frame_named_by(const Request& request) const;
  void admit(Time now, FrameIndex frame);
  void refuse_all(Stage next, const Answer& answer);

  std::optional<Answer> try_to_answer(Time now, Waiting& waiting);
  Answer playlist(Time now, const Request& request);
  void note(Time now, const Request& request);
  void follow_seek(Time now, const Request& request);
  bool had_chosen_place(const Request& request) const;
  bool is_seek(const Resource& resource) const;
  std::optional<Answer> segment(Time now, const Request& request);
  Cache::Ref slate(BlockIndex block) const;
  std::pair<BlockIndex, BlockIndex> blocks_of(const Resource& resource) const;
  std::optional<BlockIndex> first_missing(const Resource& resource) const;

  void steer(Time now);
  void report_place(Time now);

  double kbps_;
  Remote& remote_;
  Cache& cache_;

  Stage stage_ = Stage::kShut;
  Time may_reopen_at_ = kNever;  // a block may be lifted
  Answer last_word_;             // once it is over
  Time resumes_until_ = kNever;  // and then opens where the player asks, which needs no store
  Title title_;
  std::string folder_;
  std::optional<Segments> segments_;
  std::optional<Steering> steering_;
  std::optional<PlayerBuffer> buffer_;
  std::map<BlockIndex, Cache::Ref> borrowed_;  // by the box, before its admission
  std::list<Waiting> waiting_;
  std::map<Rendition, Cursor> cursors_;
  std::set<SegmentIndex> gaps_;  // since the last seek, so that all renditions agree
  FrameIndex delivered_ = 0;
  std::uint8_t picture_counter_ = 0;  // of the last package that the player was given

  PlaceEstimate estimate_{Time(), 0};
  std::optional<FrameIndex> saved_;  // as its admission found it, if that read the store
  std::optional<FrameIndex> reported_;
  Time reported_at_;
  std::optional<Time> stopped_at_;  // of a player that has said where it left
  bool awaits_clock_ = false;       // nothing else holds back some request
  bool saw_master_ = false;         // since its admission
  bool knows_place_ = false;        // it has been admitted where the viewer was, or asked to be
  bool reads_store_ = false;        // for its opening
  bool finished_ = false;
  bool in_last_moments_ = false;
  bool chose_place_ = false;
  bool came_back_ = false;        // and has not sought since
  bool had_chosen_ = false;       // before it came back
  bool place_untouched_ = false;  // by any screen, since the viewing first began
  Seconds doubted_until_ = 0;     // no earlier place is saved
  bool hung_up_ = false;
  bool walked_away_ = false;
  Time busy_at_;
  Time advanced_at_;
  Freeze freeze_;  // the last
};

}  // namespace kvod::gateway::hls
