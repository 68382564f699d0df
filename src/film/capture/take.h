#pragma once

#include "film/capture/steward.h"
#include "film/capture/take_report.h"
#include "film/capture/trail.h"

namespace kvod::capture {

// One recorder's work on one order: it is given the feed, and sees each block through to the
// servers. Once the order has its format, it needs no store. It takes its time from outside, and
// does no I/O. See journal/a-recorder-without-threads.md.
class Take {
 public:
  struct Wants : Steward::Wants {
    // To be stored with the first voters. The answer goes to `amend`, or to `fail`.
    std::optional<Format> format;
    std::optional<Date> stored_until;  // so the spool may let go of what came before
  };
  enum class Failure : std::uint8_t { kPassing, kUnrecordable };

  Take(Moment now, std::uint32_t recorder, Order order, ServerAddresses servers,
       std::uint64_t seed);

  const TakeReport& report() const { return report_; }
  bool needs_the_feed(Date now) const;
  // A block that is before the voters must stay as it was laid out, so the next two wait for this.
  bool takes_feed() const { return phase_ == Phase::kPlanning; }

  void hear(FeedPacket packet);
  void set_listening(bool is_listening);
  void hear(Time now, const recording::Answer& answer);
  void amend(const Order& order, const ServerAddresses& servers);
  // It tries again after a rest. That goes also for what `advance` throws.
  void fail(Time now, std::string why, Failure failure);
  // A step that decodes or encodes may be long, so it wants no calls, whose time would run out.
  Wants advance(Moment now);

  // While its format is being stored: when the title must begin at the latest, by the store's copy
  // of the order. Empty if it is too soon to tell.
  std::optional<Date> start_if_due(const Order& stored, Date now);

 private:
  enum class Phase : std::uint8_t {
    kPlanning,  // or surveying, while there is no format
    kPlanned,
    kLooking,
    kCutting,
    kCut,
    kStoring
  };

  std::optional<Format> survey(Time now);
  void plan(Moment now);
  void cut();
  void ask(Moment now);
  void judge(Moment now, Wants& wants);
  void learn_the_outcome(Moment now, Wants& wants);
  void pass(Moment now, Wants& wants);
  void rest(Time now, Seconds length);
  void note_whether_it_holds_more(bool holds_more);

  TakeReport report_;
  ServerAddresses servers_;
  Cutter cutter_;
  std::optional<Trail> trail_;  // once there is a format
  CurrentPanel panel_;
  Steward steward_;
  bool is_listening_ = false;
  bool is_unrecordable_ = false;    // so it holds nothing against a call-off
  Date surveyed_since_;             // when the first picture of its own format came
  std::optional<Date> able_since_;  // to store that format
  Phase phase_ = Phase::kPlanning;
  Time rests_until_;
  bool has_just_worked_ = false;  // so the voters have the next turn
  recording::Sighting seen_;      // like the rest, of the present block
  Trail::Step step_ = Trail::Step::kWait;
  recording::Chunk chunk_;
  bool is_kept_ = false;
};

}  // namespace kvod::capture
