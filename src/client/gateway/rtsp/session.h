#pragma once

#include <boost/asio/steady_timer.hpp>

#include "client/gateway/player_session.h"
#include "client/gateway/rtsp/carrier.h"
#include "client/gateway/rtsp/receipts.h"
#include "client/gateway/rtsp/rtp.h"
#include "client/gateway/services.h"
#include "client/gateway/tuner.h"
#include "client/gateway/url.h"
#include "client/playout/playout.h"

namespace kvod::gateway::rtsp {

// One player's film: turns PLAY and PAUSE into presses of a remote, and frames into RTP.
class Session final : public settop::Screen, public std::enable_shared_from_this<Session> {
 public:
  // What the connection provides.
  class Player {
   public:
    virtual ~Player() = default;
    virtual void answer(Response response) = 0;
    virtual void set_watching(bool watching) = 0;
    virtual void close_if_vanished() = 0;
    virtual void abandon(std::string_view reason) = 0;
  };
  struct Order {
    auth::Token token;
    Title title;
    std::size_t audio_track = 0;
    std::string url;
    Cue cue;
    std::string user_agent;
    std::string key;  // in the book of passes
    PlayerSession::Order film;
    std::optional<Title> replacement;  // what the URL means now, if `title` is an earlier viewing's

    bool pauses_unheard() const { return user_agent.starts_with("libmpv"); }
  };

  static constexpr const char* kNoSuchTrack = "no such audio track";

  Session(Order order, Carrier carrier, Player& player, const Services& services,
          const boost::asio::any_io_executor& strand);
  void attach();

  // Answered once the picture has started, so that the answer can say exactly where.
  void play(Range range, int scale);
  void pause();
  void call_off_play();  // that has yet to be answered
  void tear_down();
  // Answers a GET_PARAMETER that has these names, one a line.
  std::string parameters(const std::string& names) const;

  // Anything that the player sends on the control connection tells how far it has got.
  void heard_request();
  void heard_rtcp(std::string_view packet);

  void tune(const Title& title) override;
  void show(const box::FrameRun& run) override;
  void tell(const settop::Notice& notice) override;

 private:
  struct Wanted {
    std::optional<FrameIndex> frame;
    int scale = 1;
    bool afresh = true;  // the player expects a break, and not the rest of what it paused
    std::optional<Seconds> opens_at;  // the time that a first PLAY names
    // A saved place lies inside a block, so the pictures up to the next key frame are encoded anew.
    enum class LeadIn : std::uint8_t { kNone, kAwaitsBlock, kEncoding } stage = LeadIn::kNone;
    std::vector<Bytes> lead_in;
  };

  struct Goodbye {
    std::string reason;
    Time due;
  };

  struct Outage {
    Duration length{};  // of the last
    Time lasted_until;
    Time looked_at;
  };

  Seconds follow_seek(Seconds to);
  FrameIndex key_frame_before(FrameIndex frame) const;
  void request();
  void started(FrameIndex frame, int scale);
  void encode_lead_in(const box::FrameRun& run);
  void take_lead_in(std::vector<Bytes> pictures);
  void restart_film(FrameIndex frame);
  void reach_end();
  void name_place(FrameIndex frame, bool finished, Time at);
  void closed(const settop::Notice& notice);
  void say_goodbye();
  void send_or_keep(std::function<void()> send);
  Seconds rtp_clock() const;
  void confirm(FrameIndex frame);
  template <typename Make>
  void emit(Make make);

  std::string report() const;
  void keep_time();
  void keep_checking();
  void read_receipts();
  void follow_outage(Time now);
  void follow_receipts();

  Order order_;
  Carrier carrier_;
  Player& player_;
  boost::asio::steady_timer next_check_;
  const Services& services_;
  Tuner tuner_;
  PlayerSession session_;
  RtpStream rtp_;
  Receipts receipts_;
  Outage outage_;
  std::optional<playout::Playout> playout_;
  Time next_report_;
  std::optional<Wanted> wanted_;
  std::optional<Goodbye> goodbye_;
  std::vector<std::function<void()>> kept_;  // film that the box presented before it had paused
  Seconds rtp_ahead_ = 0;  // of the film's clock: RTP's runs on through a seek (RFC 2326, B)
  bool flowing_ = false;   // not between the steps of a start
  bool paused_ = false;
  std::optional<Time> held_since_;  // for a player that has fallen behind
  int scale_ = 1;
  std::optional<FrameIndex> started_at_;  // none after a PLAY that overshot
  FrameIndex shown_ = 0;
};

}  // namespace kvod::gateway::rtsp
