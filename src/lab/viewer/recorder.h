#pragma once

#include <array>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "client/box/observer.h"
#include "lab/viewer/viewer.h"

namespace kvod::lab {

// Writes down what one box tells its viewer, and verifies every frame of a generated film. It
// joins frames into one line only where that line says exactly when each of them was presented.
class Recorder final : public box::Observer {
 public:
  // What the script needs to hear of.
  enum class News : std::uint8_t { kNone, kAdmitted, kRefused, kEnded };

  // Unless it `verifies`, its box opens no blocks, and the history says so.
  Recorder(Stage& stage, const Visit& visit, const AudienceSpec& audience, bool verifies);

  // The box's `retry_at`. Only an access node's own door sets it, so it shows who has refused.
  void learn_retries_from(std::function<Time()> retry_at) { retry_at_ = std::move(retry_at); }

  void open(Time now, std::optional<FrameIndex> frame);
  void note(Time now, const history::Event& event);
  // The power is cut, or the run is over: the box may only own up to what it has already shown.
  void cut_short(history::Close::Reason reason) { cut_short_ = reason; }
  void close(Time now, history::Close::Reason reason);  // does nothing if no session is open
  News take_news();
  // Comes before each datagram, so that no frame can be dated before its block arrived.
  void receiving(Time now) { receiving_at_ = now; }

  bool inspect(const wire::BlockName& name, ByteView plaintext) override;
  void admitted(Time now, const Title& title, FrameIndex frame,
                std::span<const FrameIndex> bookmarks, AccessId node) override;
  void refused(Time now, std::string_view reason) override;
  void moved(Time now, AccessId node) override;
  void closed(Time now, box::CloseReason reason) override;
  void commanded(Time now, const box::Command& command) override;
  void took_effect(Time now, const box::Command& command) override;
  void presented(const box::FrameRun& run) override;
  void gap(Time now, FrameIndex first, FrameIndex count, std::string_view reason) override;
  void stalled(Time now, FrameIndex frame, Duration held) override;
  void interrupted(Time now) override;
  void saving(Time now, std::uint64_t id, FrameIndex frame, box::SaveKind kind) override;
  void saved(Time now, std::uint64_t id) override;

 private:
  FrameIndex frame_on_air(Time now) const;
  void write_open(std::optional<FrameIndex> chosen = {});
  Time arrival_of(const box::FrameRun& run) const;
  Seconds since_start(Time time) const { return to_seconds(time - stage_.origin); }
  bool continues_run(Seconds t, const history::Frames& frames) const;
  void write_held(Seconds next_t);
  void note_after_frames(Time now, const history::Event& event);
  void set_watching(bool watching);

  Stage& stage_;
  history::ViewerNumber viewer_;
  const Title& title_;
  const AudienceSpec& audience_;
  bool generated_;
  bool verifies_;
  // The box chooses the first frame of a live programme, so that line waits for the admission.
  std::optional<std::pair<Time, history::Open> > opening_;
  std::function<Time()> retry_at_ = [] { return Time{}; };
  bool open_ = false;
  bool watching_ = false;
  News news_ = News::kNone;
  std::optional<history::Close::Reason> cut_short_;
  Time receiving_at_;
  std::array<std::pair<wire::BlockName, Time>, 8> arrivals_;  // the latest, newest first
  Seconds run_from_ = 0;
  std::optional<history::Frames> run_;  // of normal play, not yet written
  std::vector<history::Line> gaps_;     // named since, and not yet written
};

}  // namespace kvod::lab
