#include "lab/viewer/recorder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "film/media/frames.h"

namespace kvod::lab {
namespace {

using Reason = history::Close::Reason;

constexpr Seconds kLongestRun = 10;
constexpr Seconds kOnTime = 0.0005;

history::Command::Kind kind_of(const box::Command& command) {
  using enum history::Command::Kind;
  switch (command.kind) {
    case box::CommandKind::kPause:
      return kPause;
    case box::CommandKind::kScan:
      return kScan;
    case box::CommandKind::kSeek:
      return kSeek;
    case box::CommandKind::kPlay:
      break;
  }
  return kPlay;
}

double loss_of(const line::Impairment& line) {
  return 1 - (1 - line.loss) * (1 - line.shared_loss);
}
Seconds round_trip_of(const line::Impairment& line) {
  return 2 * (line.delay_ms + line.jitter_ms) / 1000;
}

}  // namespace

Recorder::Recorder(Stage& stage, const Visit& visit, const AudienceSpec& audience, bool verifies)
    : stage_(stage),
      viewer_(visit.viewer),
      title_(stage.audience.catalog()[visit.title]),
      audience_(audience),
      generated_(stage.films.find(title_.id) != nullptr),
      verifies_(verifies) {}

void Recorder::open(Time now, std::optional<FrameIndex> frame) {
  const line::Impairment& core = stage_.audience.scenario().network.core;
  const line::Impairment& plant = audience_.plant;
  open_ = true;
  opening_ = {now, history::Open{title_.name, frame, title_.timeline,
                                 std::max(loss_of(plant), loss_of(core)),
                                 round_trip_of(plant) + round_trip_of(core), plant.multicast,
                                 raw(title_.id), audience_.lies(), verifies_}};
  if (plant.line_streams != line::kUsualLineStreams) {
    opening_->second.line_streams = plant.line_streams;
  }
  opening_->second.service_group = audience_.service_group;
  if (!title_.timeline.extent.live_since) write_open();
}

void Recorder::write_open(std::optional<FrameIndex> chosen) {
  if (!opening_) return;
  auto [at, open] = *std::exchange(opening_, std::nullopt);
  if (chosen && chosen < open.frame) {
    open.frame = chosen;
    open.live_frame = frame_on_air(at);
  }
  note(at, open);
}

FrameIndex Recorder::frame_on_air(Time now) const {
  return title_.timeline.frame_at(title_.timeline.on_air(to_date(since_start(now))));
}

void Recorder::note(Time now, const history::Event& event) {
  write_open();
  stage_.history.write(since_start(now), viewer_, event);
}

void Recorder::close(Time now, Reason reason) {
  if (!std::exchange(open_, false)) return;
  note_after_frames(now, history::Close{reason});
  set_watching(false);
}

Recorder::News Recorder::take_news() { return std::exchange(news_, News::kNone); }

// A real film's frames have no pattern, so its seal, which the box has opened, must vouch for them.
bool Recorder::inspect(const wire::BlockName& name, ByteView plaintext) {
  std::shift_right(arrivals_.begin(), arrivals_.end(), 1);
  arrivals_.front() = {name, receiving_at_};
  if (!verifies_) return name.title == title_.id;
  const Timeline& timeline = title_.timeline;
  const FrameIndex first = timeline.first_frame(name.index);
  const FrameIndex count =
      name.track == wire::Track::kScan
          ? 1
          : std::min<FrameIndex>(timeline.frames_per_block, timeline.extent.end - first);
  const std::optional<media::Frames> frames = media::Frames::parse(plaintext);
  if (name.title != title_.id || !frames || std::cmp_not_equal(frames->size(), count)) return false;
  for (FrameIndex index = 0; generated_ && index < count; ++index) {
    if (!stage_.films.verify_frame(title_.id, first + index, (*frames)[index])) return false;
  }
  return true;
}

void Recorder::admitted(Time now, const Title& /*title*/, FrameIndex frame,
                        std::span<const FrameIndex> bookmarks, AccessId node) {
  write_open(frame);
  note(now,
       history::Admitted{frame, {bookmarks.begin(), bookmarks.end()}, static_cast<int>(raw(node))});
  set_watching(true);
  news_ = News::kAdmitted;
}

void Recorder::refused(Time now, std::string_view reason) {
  note_after_frames(now, history::Refused{std::string(reason), retry_at_() > now});
  open_ = false;
  set_watching(false);
  ++stage_.progress.refusals;
  news_ = News::kRefused;
}

void Recorder::moved(Time now, AccessId node) {
  note(now, history::Moved{static_cast<int>(raw(node))});
}

void Recorder::closed(Time now, box::CloseReason reason) {
  const bool ended = reason == box::CloseReason::kEnd;
  close(now, ended ? Reason::kEnd : cut_short_.value_or(Reason::kQuit));
  if (ended) news_ = News::kEnded;
}

void Recorder::commanded(Time now, const box::Command& command) {
  note(now, history::Command{command.id, kind_of(command), command.frame, command.speed,
                             command.lands_live ? std::optional(frame_on_air(now)) : std::nullopt});
}

void Recorder::took_effect(Time now, const box::Command& command) {
  note_after_frames(now, history::Effect{command.id});
}

void Recorder::presented(const box::FrameRun& run) {
  const Time first_at = std::max(run.first_at, arrival_of(run));
  const history::Frames frames{run.first, run.last, run.last - run.first + 1,
                               since_start(std::max(run.last_at, first_at)), run.intact};
  stage_.progress.frames += frames.count;
  if (run.track == wire::Track::kScan) {
    note_after_frames(first_at, frames);
  } else if (continues_run(since_start(first_at), frames)) {
    run_->last = frames.last;
    run_->count += frames.count;
    run_->t_last = frames.t_last;
  } else {
    write_held(since_start(first_at));
    run_from_ = since_start(first_at);
    run_ = frames;
  }
}

void Recorder::gap(Time now, FrameIndex first, FrameIndex count, std::string_view reason) {
  gaps_.push_back({since_start(now), history::Gap{first, count, std::string(reason)}});
  stage_.progress.gap_frames += count;
}

void Recorder::stalled(Time now, FrameIndex frame, Duration held) {
  note_after_frames(now - held, history::Stall{frame, to_seconds(held) * 1000});
  ++stage_.progress.stalls;
}

void Recorder::interrupted(Time now) { note_after_frames(now, history::Interrupted{}); }

void Recorder::saving(Time now, std::uint64_t id, FrameIndex frame, box::SaveKind kind) {
  if (cut_short_) return;
  note(now, history::Save{static_cast<std::int64_t>(id), frame, kind == box::SaveKind::kBookmark});
}

void Recorder::saved(Time now, std::uint64_t id) {
  note(now, history::Saved{static_cast<std::int64_t>(id)});
}

Time Recorder::arrival_of(const box::FrameRun& run) const {
  const wire::BlockName block{title_.id, run.track, title_.timeline.block_of(run.first)};
  for (const auto& [name, arrived] : arrivals_) {
    if (name == block) return arrived;
  }
  return Time::min();
}

bool Recorder::continues_run(Seconds t, const history::Frames& frames) const {
  const auto on_time = [&](FrameIndex frame, Seconds at) {
    return std::abs(at - run_from_ - title_.timeline.time_of(frame - run_->first)) < kOnTime;
  };
  return run_ && gaps_.empty() && frames.first == run_->last + 1 && frames.intact == run_->intact &&
         frames.t_last - run_from_ < kLongestRun && on_time(run_->last, run_->t_last) &&
         on_time(frames.first, t) && on_time(frames.last, frames.t_last);
}

// A box that wakes late names a gap and then reports the frames that had fallen due behind it.
// The gap is dated no later than those, so that sorting by time keeps the order of the film.
void Recorder::write_held(Seconds next_t) {
  if (run_) stage_.history.write(run_from_, viewer_, *run_);
  run_.reset();
  for (const history::Line& gap : gaps_) {
    stage_.history.write(std::min(gap.t, next_t), viewer_, gap.event);
  }
  gaps_.clear();
}

void Recorder::note_after_frames(Time now, const history::Event& event) {
  write_held(since_start(now));
  note(now, event);
}

void Recorder::set_watching(bool watching) {
  stage_.progress.watching += int{watching} - int{std::exchange(watching_, watching)};
}

}  // namespace kvod::lab
