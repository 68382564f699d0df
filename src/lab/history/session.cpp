#include "lab/history/session.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace kvod::lab::history {
namespace {

using Mode = Stretch::Mode;

Mode mode_of(Command::Kind kind) {
  if (kind == Command::Kind::kPause) return Mode::kPause;
  return kind == Command::Kind::kScan ? Mode::kScan : Mode::kPlay;
}

bool is_normal_play(const Frames& run) {
  return run.count > 1 && run.last - run.first + 1 == run.count;
}

// For a history that does not give the frame rate: the usual one that its first long run of normal
// play has, and otherwise that of generated films.
Timeline guess_timeline(std::span<const Line> lines) {
  constexpr std::array<std::pair<int, int>, 8> kUsualRates = {
      {{25, 1}, {24, 1}, {30, 1}, {50, 1}, {60, 1}, {24000, 1001}, {30000, 1001}, {60000, 1001}}};
  for (const Line& line : lines) {
    const auto* run = std::get_if<Frames>(&line.event);
    if (run == nullptr || !is_normal_play(*run) || run->t_last - line.t < 4) continue;
    for (const auto& [num, den] : kUsualRates) {
      const Timeline guess{{.rate_num = num, .rate_den = den}};
      if (std::abs(guess.time_of(run->count - 1) - (run->t_last - line.t)) < 0.002) return guess;
    }
    break;
  }
  return {};
}

// Takes one viewer's lines in order.
class Arranger {
 public:
  Arranger(ViewerNumber viewer, Timeline guessed) : viewer_(viewer), guessed_(guessed) {}

  void add(const Line& line) {
    if (sessions_.empty() && !std::holds_alternative<Open>(line.event)) {
      sessions_.push_back({.viewer = viewer_});
    }
    const bool fits = std::visit([&](const auto& event) { return on(line.t, event); }, line.event);
    if (!fits) session().strays.push_back(line);
  }

  std::vector<Session> finish(Seconds end_of_run) && {
    end(end_of_run, Request::Fate::kUnanswered);
    return std::move(sessions_);
  }

 private:
  Session& session() { return sessions_.back(); }
  bool watching() { return open_ && session().admitted; }
  bool on_picture(Line line) {
    if (watching()) session().stretches.back().picture.push_back(std::move(line));
    return watching();
  }

  void begin(Stretch stretch) {
    std::vector<Stretch>& stretches = session().stretches;
    if (!stretches.empty()) stretches.back().until = stretch.from;
    stretches.push_back(std::move(stretch));
  }

  void settle_last_request(Seconds t, Request::Fate fate) {
    std::vector<Request>& requests = session().requests;
    if (requests.empty() || requests.back().fate != Request::Fate::kUnanswered) return;
    requests.back().fate = fate;
    requests.back().settled_at = t;
  }

  bool end(Seconds t, Request::Fate waiting = Request::Fate::kOvertaken) {
    if (!std::exchange(open_, false)) return false;
    session().ended_at = t;
    if (session().admitted) session().stretches.back().until = t;
    settle_last_request(t, waiting);
    return true;
  }

  bool on(Seconds t, const Open& open) {
    end(t, Request::Fate::kUnanswered);
    sessions_.push_back({.viewer = viewer_,
                         .open = open,
                         .timeline = open.timeline.value_or(guessed_),
                         .opened_at = t});
    open_ = true;
    return true;
  }

  bool on(Seconds t, const Admitted& admitted) {
    if (!open_ || session().admitted) return false;
    session().admitted = admitted;
    session().residences.push_back({t, admitted.node});
    const std::optional<FrameIndex> asked = session().open.frame;
    begin({.from = t, .asked = asked ? asked : admitted.frame.value_or(0)});
    return true;
  }

  bool on(Seconds t, const Refused& refused) {
    if (open_) session().refused = refused;
    return end(t);
  }

  bool on(Seconds t, const Close& close) {
    if (open_) session().closed = close.reason;
    return end(t) || session().refused;
  }

  bool on(Seconds t, const Command& command) {
    if (!watching()) return false;
    settle_last_request(t, Request::Fate::kOvertaken);
    session().requests.push_back({t, command});
    return true;
  }

  bool on(Seconds t, const Effect& effect) {
    std::vector<Request>& requests = session().requests;
    const auto request = std::find_if(requests.rbegin(), requests.rend(), [&](const Request& one) {
      return one.command.id == effect.id;
    });
    if (!watching() || request == requests.rend() || request->dropped ||
        request->fate == Request::Fate::kTookEffect) {
      return false;
    }
    request->fate = Request::Fate::kTookEffect;
    request->settled_at = t;
    for (auto earlier = std::next(request);
         earlier != requests.rend() && earlier->fate != Request::Fate::kTookEffect; ++earlier) {
      earlier->dropped = true;
    }
    const Command& command = request->command;
    begin(
        {mode_of(command.kind), t, t, command.frame, requests.rend() - request - 1, command.speed});
    return true;
  }

  // A box may play on by itself, with no command, after an interruption or a scan to the start.
  bool on(Seconds t, const Frames& run) {
    if (!watching()) return false;
    const Stretch& stretch = session().stretches.back();
    if (stretch.mode == Mode::kInterrupted) {
      begin({.from = t});
    } else if (stretch.mode == Mode::kScan && stretch.speed < 0 && run.first == 0 &&
               is_normal_play(run)) {
      begin({.from = t, .asked = 0});
    }
    return on_picture({t, run});
  }

  bool on(Seconds t, const Gap& gap) { return on_picture({t, gap}); }
  bool on(Seconds t, const Stall& stall) { return on_picture({t, stall}); }

  bool on(Seconds t, const Interrupted&) {
    if (watching()) begin({Mode::kInterrupted, t});
    return watching();
  }

  bool on(Seconds t, const Moved& moved) {
    if (session().admitted) session().residences.push_back({t, moved.node});
    return true;
  }

  bool on(Seconds t, const Save& save) {
    session().saves.push_back({t, save});
    return true;
  }

  bool on(Seconds t, const Saved& saved) {
    for (auto one = sessions_.rbegin(); one != sessions_.rend(); ++one) {
      for (auto record = one->saves.rbegin(); record != one->saves.rend(); ++record) {
        if (record->save.id != saved.id) continue;
        record->acknowledged_at = record->acknowledged_at.value_or(t);
        return true;
      }
    }
    return false;
  }

  bool on(Seconds /*t*/, const BoxUsage& box) {
    session().box = box;
    return true;
  }

  ViewerNumber viewer_;
  Timeline guessed_;
  std::vector<Session> sessions_;
  bool open_ = false;
};

}  // namespace

std::optional<Seconds> Stretch::first_frame_at() const {
  for (const Line& line : picture) {
    if (std::holds_alternative<Frames>(line.event)) return line.t;
  }
  return std::nullopt;
}

std::vector<int> Session::nodes_during(Seconds from, Seconds until) const {
  std::vector<int> nodes;
  for (const Residence& residence : residences) {
    if (residence.from <= from) nodes.clear();
    if (residence.from <= until || nodes.empty()) nodes.push_back(residence.node);
  }
  return nodes;
}

std::vector<Session> sessions_of(ViewerNumber viewer, std::span<const Line> lines,
                                 Seconds end_of_run) {
  Arranger arranger(viewer, guess_timeline(lines));
  for (const Line& line : lines) arranger.add(line);
  return std::move(arranger).finish(std::max(end_of_run, lines.empty() ? 0 : lines.back().t));
}

}  // namespace kvod::lab::history
