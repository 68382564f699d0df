#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "base/core/trouble.h"
#include "base/core/units.h"
#include "protocol/transport/measure/policer_probe.h"

namespace kvod::transport {

// One receiver's usual delay, against which a queue on the way to it shows.
class UsualDelay {
 public:
  static constexpr int kFewestSamples = 3;

  // A delay that no queue explains is a wrong stamp or a clock that has jumped, and starts it
  // afresh.
  void forget_if_far(Duration delay);
  void learn(Time now, Duration delay);
  // Nothing until the usual is known.
  std::optional<Duration> excess(Duration delay) const;

 private:
  Duration mean_{};
  int samples_ = 0;
  Time sampled_at_;
};

// Finds out how much a node's link really carries.
//
// A full link delays the echoes of all receivers at once, whereas a slow or lossy line affects one.
// The delay is timed by the kernels, so a busy machine at either end does not add to it.
// When it does, and repair has risen too, the capacity is cut until the delay is gone. It is raised
// by what padding has proved with no delay and no loss of film, and the finding lapses unless it is
// confirmed. Padding also runs ahead of a load that grows, so that a link that was always narrow is
// found before too many have been admitted: by delay or by loss that comes and goes with it.
class LinkMeter {
 public:
  // Since the node started.
  struct Use {
    ByteCount sent;  // without padding
    ByteCount asked;
    ByteCount padding;
    std::uint64_t crowded = 0;  // times that its own messages overfilled a link of full width
    // Of `asked`: no whole block, which may only be late, and a group's packet only once.
    ByteCount lost;
    ByteCount packet;              // the film in one
    bool viewers_wait = false;     // for a stream, just now
    bool some_are_spared = false;  // the delay, so it is the receivers' own

    ByteCount total() const { return sent + padding; }
  };
  // What the sender is to do.
  struct Orders {
    Rate capacity;
    Rate padding;            // the total to make up, if any
    Time silent_until;       // so that the link's queue empties
    bool congested = false;  // losses are the link's fault, and say nothing of the lines
    bool narrow = false;
    bool in_doubt =
        false;  // it is narrow or has lately been, and may be again before that is found
  };

  // It takes the echoes of a `quorum` to find the link narrow, for fewer may have narrow lines.
  // Padding runs ahead of the load only from a `crowd` on, as a switch may flood it to every line.
  LinkMeter(Rate budget, std::size_t quorum, std::size_t crowd)
      : budget_(budget), quorum_(quorum), crowd_(crowd), capacity_(budget) {}

  void set_budget(Rate streams);
  // An earlier process found the link this narrow. That is tried and lapses like any finding.
  void recall(Time now, Rate streams);
  std::optional<Rate> finding() const;
  // Receivers who came while the link was full know no delay but a long one. So a node that
  // can ask for echoes falls silent for a moment when it is in doubt. This is when that ends, and
  // echoes that are sent then show the usual delay.
  Time hushed_until() const { return hushed_until_; }
  void allow_hushing() { may_hush_ = true; }
  // True if the echo is prompt, though most are late.
  bool hear_echo(Time now, Time sent_at, Duration delay, UsualDelay& usual);
  // Every 50 ms or so. `witnesses`: how many receivers send echoes.
  Orders advance(Time now, const Use& use, std::size_t witnesses);

  // Echoes are wanted as fast as they can be had.
  bool is_alert() const;
  Troubles troubles() const;

 private:
  enum class Stage : std::uint8_t { kWatching, kPadding, kResting };

  // A trial that delayed nothing. The asks for any film that it cost take a moment longer to come.
  struct Proof {
    Rate streams;
    Use before;
    Time stands_at;
  };

  void smooth(Time now, const Use& use);
  void watch(Time now, std::size_t witnesses);
  void look_for_policer(Time now, std::size_t witnesses);
  void pad(Time now);
  bool note_proof(Time now);
  void weigh_proofs(Time now);
  void weigh_trials_ahead(Time now);
  void find_narrow(Time now, Rate streams);
  bool lost_film_since(const Use& before) const;
  double tolerated_loss() const;
  void rest(Time now);
  void cut(Time now);
  void back_off(Time now);
  bool hush(Time now);
  void enter(Time now, Stage stage);
  bool is_narrow() const { return capacity_ < budget_; }
  bool is_alarmed() const;
  bool is_tiny() const;
  bool is_losing() const;
  bool is_losing_much() const;
  bool is_full(Time now) const;
  bool is_still_overrun(Time now) const;
  Rate passed() const { return proofs_.empty() ? proved_ : proofs_.back().streams; }
  bool is_leap_due(Time now) const;
  Rate next_trial(Rate peaks) const;
  Rate enough() const;
  void let_lapse(Time now);

  Rate budget_;
  std::size_t quorum_;
  std::size_t crowd_;
  Rate capacity_;
  Rate proved_;      // that the link carries
  Rate trial_;       // the rate that padding makes up
  Rate found_with_;  // the rate at which it was found narrow
  double step_ = 0;
  Rate failed_at_;      // about the least rate that it has lately failed to carry
  bool leaps_ = false;  // the trial goes the whole way in one step
  std::deque<Proof> proofs_;
  std::optional<Proof> unweighed_;  // trials ahead of the load, and what was proved before them
  bool began_calm_ = false;         // the trial, with no more loss than usual
  int losing_trials_ = 0;           // in a row
  int strikes_ = 0;                 // trials in a row that brought a delay which went with them

  PolicerProbe policer_;

  Stage stage_ = Stage::kWatching;
  Time since_;  // older echoes say nothing of this stage
  Time try_at_;
  Time leapt_at_;
  Time congested_until_;
  Time found_at_;      // narrow
  Time confirmed_at_;  // when delay last came with loss, or with padding
  Time alarmed_since_ = kNever;
  Time losing_since_ = kNever;
  Time hushed_until_;
  Time doubted_until_ = Time::min();
  bool may_hush_ = false;
  int alarm_ = 1;
  int score_ = 0;
  int echoes_ = 0;
  Time first_late_;  // when the first and the latest echoes of the score were sent
  Time last_late_;
  Duration queue_{};  // the excess of the latest late echoes

  Use use_;
  Use before_;  // this stage
  Time read_at_ = kNever;
  Rate sending_;  // the first three just now, and the others for a while
  Rate asked_;
  Rate lost_;
  Rate load_;
  Rate calm_load_;  // when the link was last not congested
  double usual_loss_ = 0;
  double resting_loss_ = 0;  // of late, between trials
  double calm_loss_ = 0;     // the same with no bound, since some lines may be hopeless
};

}  // namespace kvod::transport
