#pragma once

#include "client/gateway/rtsp/carrier.h"
#include "client/gateway/rtsp/rtp.h"
#include "client/gateway/tuner.h"
#include "client/playout/playout.h"

namespace kvod::gateway::rtsp {

// One player's film: turns PLAY and PAUSE into presses of a remote, and frames into RTP.
class Session final : public settop::Screen {
 public:
  // What the connection provides.
  class Player {
   public:
    virtual ~Player() = default;
    virtual void answer(Response response) = 0;
    virtual Carrier& carrier() = 0;
    virtual Tuner& tuner() = 0;
    virtual void abandon(std::string_view reason) = 0;
  };
  struct Film {
    Title title;
    std::size_t audio_track = 0;
    std::string url;
  };

  Session(Film film, Player& player);

  // Answered once the picture has started, so that the answer can say exactly where.
  void play(Range range, int scale);
  void pause();

  void tune(const Title& title) override { film_.title = title; }
  void show(const box::FrameRun& run) override;
  void tell(const settop::Notice& notice) override;

 private:
  struct Wanted {
    std::optional<FrameIndex> frame;
    int scale = 1;
  };

  void request();
  void started(FrameIndex frame, int scale);
  void confirm(FrameIndex frame);
  template <typename Make>
  void emit(Make make);

  Film film_;
  Player& player_;
  RtpStream rtp_;
  std::optional<playout::Playout> playout_;  // absent while a new start is awaited
  std::optional<Wanted> wanted_;
  bool open_ = false;
  bool paused_ = false;
  int scale_ = 1;
  FrameIndex shown_ = 0;
};

}  // namespace kvod::gateway::rtsp
