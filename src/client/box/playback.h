#pragma once

#include <optional>
#include <vector>

#include "client/box/blank_watch.h"
#include "client/box/box.h"
#include "client/box/check_in.h"
#include "client/box/circuit_breaker.h"
#include "client/box/harm_reports.h"
#include "client/box/inquiry.h"
#include "client/box/intake.h"
#include "client/box/live_edge.h"
#include "client/box/place_keeper.h"
#include "client/box/playout.h"
#include "client/box/roaming.h"
#include "client/box/saver.h"
#include "client/box/waiting_commands.h"

namespace kvod::box {

// One viewing of one described title, from its opening to its last save. It turns the viewer's
// controls into commands, and hands the picture to each when it is granted and its film is here.
class Playback {
 public:
  struct Setup {
    std::uint64_t id = 0;
    Title title;  // with no key yet
    std::optional<FrameIndex> frame;
    Time give_up_at = kNever;  // unless it is admitted
    std::int64_t date_ms = 0;  // the store's, now
    std::string ticket;        // the grant of a viewing that goes on
    bool only_if_open = false;
    Opening opening{};
    std::uint64_t last_save_id = 0;
    Time opened_at{};
    // The session is dated this much earlier, so that it is older than a screen that began since.
    Duration held_up{};
  };

  // It begins at the first node of `hub`.
  Playback(Time now, Setup setup, const Options& options, Hub& hub, Uplink& uplink,
           HarmReports& harm_reports, Observer& observer);

  void play(Time now);
  void pause(Time now);
  void scan(Time now, int speed);
  void skip(Time now, Seconds by);
  void jump(Time now, FrameIndex to);
  void bookmark(Time now);
  void remove_bookmark(Time now, FrameIndex frame);
  void showing(Time now, FrameIndex frame);
  void reached(Place place, std::optional<Time> at);
  void key_pressed(Time now);
  void set_keys(Keys keys) { keeper_.set_keys(keys); }
  void left_alone() { keeper_.left_alone(); }
  void interrupted(Time since) { keeper_.interrupted(since); }
  void viewer_leaves() { viewer_leaves_ = true; }
  void recall(Time now) { saver_.recall(now, keeper_.is_reconnecting()); }
  void time_recall(Time at) { saver_.time_recall(at); }
  void delivered(FrameIndex frames);
  void player_plays(Time now);
  void player_fetches(Time now);
  void player_reported(PlayerFigures figures) { player_figures_ = figures; }
  void discard_film() { buffer_.clear(); }
  void switch_to(Time now, TitleId asset);
  void close(Time now, CloseReason reason);
  // Ends the session, or its opening, if that is a refusal that does. Returns whether it is.
  bool stop(Time now, wire::RefusalCode code, const std::string& text);

  // For a box that is about to destroy this, and goes on with the saves.
  Saver take_saver() { return std::move(saver_); }
  void report_harm(Time now);  // at the session's end

  void outline(Footprint& footprint) const;

  void receive(Time now, Address from, const wire::Packets& packets);
  void receive(Time now, Address from, const wire::ToBox& message);
  void receive(Time now, Address from, const wire::Beacon& beacon);
  // Presents what is due. It must come before a control, and `advance` after.
  void catch_up(Time now);
  void advance(Time now);
  Time deadline() const;
  Time deadline_amid_beacons() const;

  State state() const;
  bool command_waits() const { return !waiting_.empty(); }
  bool admitted() const { return stage_ == Stage::kAdmitted; }
  bool keeps_grant() const { return saver_.keeps_grant(); }
  bool finished() const { return stage_ == Stage::kOver && saver_.idle(); }
  // The title went off view between its description and the admission. Nobody has been told.
  bool missed_title() const { return missed_title_; }
  const std::optional<Inquiry::Failure>& refusal() const { return refusal_; }  // by a node
  const Title& title() const { return title_; }
  FrameIndex position(Time now) const { return playout_.on_screen(now); }
  std::optional<FrameIndex> live_edge(Time now) const { return live_.furthest(now); }
  auth::WallTime date(Time now) const;  // by the cluster's clock
  Counters counters() const;

 private:
  // How the session came by its first frame and its grant.
  enum class Entry : std::uint8_t { kAtAFrame, kResumed, kReopened };
  enum class Stage : std::uint8_t { kRecalling, kAsking, kAdmitted, kOver };

  void ask_admission(Time now, FrameIndex frame);
  void receive(Time now, const wire::Recalled& recalled);
  void receive(Time now, Address from, const wire::Status& status);
  bool stop(Time now, const wire::Status& status);
  void hear_of_end(Time now, const wire::Status& status);
  void tell_of_live_edge(Time now);
  Seconds memory() const;  // how long a stretch of the title the box can hold
  void take_grant(Time now, const std::string& grant);
  void go_on_record(Time now);
  void follow_roaming(Time now);
  bool ask_next_node(Time now);
  void refuse(Time now, const Inquiry::Failure& failure);
  void admit(Time now, const wire::Status& status);
  void end(Goodbye why = Goodbye::kLeft);
  bool borrow(Time now, const wire::BlockName& name);
  void borrow_ahead();
  void keep(Time now, const wire::BlockRef& block);

  Command seek_to(Time now, FrameIndex frame) const;
  void obey(Time now, CommandKind kind);  // at once
  void issue(Time now, const Command& command);
  Command announce(Time now, Command command);
  void start_over(Time now, Command command);
  void take_effect(Time now, WaitingCommands::Entry entry);
  std::uint32_t demand(Time now);
  bool grant(Time now, std::uint32_t number);  // true if that is news
  Duration longest_start() const;
  Time withholds_until() const;
  bool has_lost_start(Time now) const;
  bool is_on_narrow_link() const { return roaming_ && roaming_->current().link_narrow(); }
  bool withholds(Time now) const;
  void end_rest(Time now);
  FrameIndex origin() const;
  void follow_playout(Time now);
  bool viewer_may_have_left(Time now) const;
  void note_control(Time now);
  void notice_sleep(Time now);
  void save_stand_in(Time now);
  void save_place(Time now, Place picture, std::optional<Time> at);
  void reach_end(Time now);
  void await_film(Time now);
  void keep_within_film(Time now);
  bool can_start(Time now) const;
  void mind_line(Time now);
  void mind_blank(Time now);
  bool node_is_astray(Time now) const;
  bool starving(Time now) const;
  bool nearly_dry(Time now) const;
  Piece sample() const;
  void fetch(Time now);
  Time fetch_due() const { return std::max(intake_.deadline(), may_fetch_at_); }
  FrameIndex clamp(FrameIndex frame) const;

  wire::Tally tally() const;
  wire::Harm harm() const;
  void hear_of_count(const wire::Harm& counted);
  wire::Ending ending(CloseReason reason) const;
  wire::Want make_want() const;
  void describe(wire::Command& command, std::uint32_t number, wire::Mode mode, FrameIndex frame,
                FrameIndex wanted_from) const;

  const Options& options_;
  Hub& hub_;
  Uplink& uplink_;
  HarmReports& harm_reports_;
  Observer& observer_;
  std::uint64_t id_;
  Title title_;
  Node node_;  // that serves it

  ClientBuffer buffer_;
  Intake intake_;
  Playout playout_;
  PlaceKeeper keeper_;
  Saver saver_;
  LiveEdge live_{title_.timeline, saver_.clock(), id_};
  std::optional<Roaming> roaming_;
  CheckIn check_in_{hub_, id_, uplink_};
  CircuitBreaker breaker_;
  BlankWatch blank_;

  Stage stage_ = Stage::kRecalling;
  bool missed_title_ = false;
  std::string ticket_;
  Entry entry_;
  bool reconnects_;
  bool only_if_open_;
  bool viewer_leaves_ = false;
  Time give_up_at_;
  std::vector<Node> unasked_;  // a resume counts as refused once every node has had its turn
  std::optional<Inquiry::Failure> refusal_;  // the first
  std::vector<FrameIndex> bookmarks_;
  std::vector<Key> variant_keys_;
  std::vector<wire::BlockRef> sealed_;  // came before the key

  std::uint32_t commands_ = 0;  // as the viewer counts them
  std::uint32_t numbers_ = 1;   // as the node does: the opening is 1, and a command may be renewed
  std::uint32_t current_number_ = 0;
  WaitingCommands waiting_;
  Time control_granted_at_ = Time::min();
  Time pressed_at_{};  // or admitted

  std::int64_t began_ms_;
  Duration held_up_;
  Time now_;
  std::uint32_t moves_ = 0;
  std::optional<FrameIndex> frames_delivered_;
  std::optional<Time> player_played_at_;  // or only fetched
  std::optional<Time> player_proved_at_;
  PlayerFigures player_figures_;
  wire::LineRecord line_;
  Time opened_at_;
  std::uint32_t start_ms_ = 0;  // as in Want
  wire::Harm harm_counted_;     // as nodes have said

  Time may_fetch_at_{};
  Time next_save_{};  // the first is due as soon as there is a place
  Time deadline_ = kNever;
  Counters counters_;
};

}  // namespace kvod::box
