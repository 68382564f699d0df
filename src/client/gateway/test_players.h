#pragma once

#include "client/box/test_field.h"
#include "client/gateway/hls/test_viewing.h"
#include "client/settop/narrator.h"

// For tests: a box and each kind of player, on real boxes in virtual time. HLS goes through the
// gateway's own code. For RTSP and the page, whose connections need sockets, a few lines here make
// the same calls of PlayerSession.
namespace kvod::gateway::test {

using namespace std::chrono_literals;
using access::test::kTimeline;
using Button = settop::Press::Button;

// Ways to break a rule on purpose.
enum class Sabotage : std::uint8_t {
  kNone,
  kEstimatesAreFacts,
  kEverySessionPlays,
  kNoSessionPlays,
  kGrantsAreForgotten,
  kQuittingKeepsTheGrant,
  kComingBackIsAKey,
};

// One address, with a box that comes and goes. Its output waits until `deliver` is called.
class TestDeck final : public Deck, access::test::Host, wire::Endpoint, settop::Screen {
 public:
  TestDeck(access::test::Cluster& cluster, Sabotage sabotage)
      : Host(cluster, {0x0A040000 + static_cast<std::uint32_t>(cluster.hosts.size()), 1}),
        sabotage_(sabotage) {
    endpoint = this;
  }

  void install(box::Options options, Screen& screen, std::shared_ptr<settop::BlockStore> store) {
    cut_power();
    screen_ = &screen;
    options.seed = std::uint64_t{address.ip} << 16 | ++boots_;
    narrator_.emplace(static_cast<Screen&>(*this), std::move(store));
    box_.emplace(std::move(options), static_cast<wire::Network&>(*this), *narrator_);
  }
  void cut_power() {
    box_.reset();
    output_.clear();
  }
  void later(std::function<void()> task) { output_.push_back(std::move(task)); }
  void deliver() {
    for (const auto& task : std::exchange(output_, {})) task();
    if (sabotage_ == Sabotage::kEverySessionPlays) call(Signal::kPlayerPlays);
  }

  void open(Tuning tuning) override {
    const auto* reopening = std::get_if<box::Reopening>(&tuning.film);
    if (reopening == nullptr || sabotage_ == Sabotage::kGrantsAreForgotten) {
      return box_->open(clock(), "film", tuning.frame, tuning.opening);
    }
    box_->reopen(clock(), *reopening, tuning.frame, tuning.opening);
  }
  void press(settop::Press press) override {
    if (press.button == Button::kPlay) box_->play(clock());
    if (press.button == Button::kPause) box_->pause(clock());
    if (press.button == Button::kJump) box_->jump(clock(), static_cast<FrameIndex>(press.amount));
  }
  void call(Call call) override {
    auto* reached = std::get_if<Reached>(&call);
    const auto* signal = std::get_if<Signal>(&call);
    if (reached != nullptr && sabotage_ == Sabotage::kEstimatesAreFacts) {
      reached->place.evidence = Evidence::kReported;
    }
    if (signal != nullptr && *signal == Signal::kPlayerPlays &&
        sabotage_ == Sabotage::kNoSessionPlays) {
      return;
    }
    if (std::holds_alternative<box::CloseReason>(call) &&
        sabotage_ == Sabotage::kQuittingKeepsTheGrant) {
      call = box::CloseReason::kSuspended;
    }
    if (box_) apply(clock(), call, *box_);
  }

 private:
  void receive(Time now, Address from, ByteView datagram) override {
    if (box_) box_->receive(now, from, datagram);
  }
  void advance(Time now) override { box_->advance(now); }
  Time deadline() const override { return box_ ? box_->deadline() : kNever; }

  void grant(const std::string& grant) override {
    later([=, this] { screen_->grant(grant); });
  }
  void recall(const box::Recalled& recalled) override {
    later([=, this] { screen_->recall(recalled); });
  }
  void tune(const Title& title) override {
    later([=, this] { screen_->tune(title); });
  }
  void show(const box::FrameRun& run) override {
    later([=, this] { screen_->show(run); });
  }
  void tell(const settop::Notice& notice) override {
    later([=, this] {
      const bool admits = notice.kind == settop::Notice::Kind::kAdmitted;
      if (admits && sabotage_ == Sabotage::kComingBackIsAKey) call(Signal::kKeyPressed);
      screen_->tell(notice);
    });
  }

  Sabotage sabotage_;
  std::uint64_t boots_ = 0;
  Screen* screen_ = nullptr;
  std::optional<settop::Narrator> narrator_;
  std::optional<box::Box> box_;
  std::vector<std::function<void()>> output_;
};

// A screen as its viewer has it. This one is a set-top box, and the players derive from it.
class Device : public settop::Screen {
 public:
  enum class Mode : std::uint8_t { kOff, kPlaying, kPaused };

  Device(access::test::Cluster& cluster, box::Options options, Sabotage sabotage)
      : now_(cluster.now), options_(std::move(options)), deck_(cluster, sabotage) {}

  virtual void switch_on() {
    deck_.install(options_, *this, nullptr);
    deck_.open({"film"});
  }
  virtual void press(settop::Press key) { deck_.press(key); }
  virtual void quit() { deck_.call(box::CloseReason::kQuit); }
  virtual void lose_power() { deck_.cut_power(); }
  virtual void lose_gateway() {}
  virtual void advance(Duration /*by*/, bool /*gateway_is_up*/) { deck_.deliver(); }

  virtual bool is_box() const { return true; }
  virtual bool says_where_it_is() const { return true; }
  virtual bool seek_would_be_seen() const { return true; }
  virtual bool says_when_it_leaves() const { return true; }
  // Whether the cluster may fairly take it for a screen that plays.
  virtual bool seems_to_play() const { return mode == Mode::kPlaying; }

  void tune(const Title& /*title*/) override {}
  void show(const box::FrameRun& run) override {
    if (mode != Mode::kOff) picture = kTimeline.time_of(run.last);
  }
  void tell(const settop::Notice& notice) override {
    if (notice.kind == settop::Notice::Kind::kAdmitted && !picture && mode != Mode::kOff) {
      picture = kTimeline.time_of(notice.frame);
    }
    const bool stops = notice.refusal ||
                       (notice.close_reason && notice.close_reason != box::CloseReason::kSuspended);
    if (stops && std::exchange(mode, Mode::kOff) != Mode::kOff) stopped_by = notice;
  }

  Mode mode = Mode::kOff;
  std::optional<Seconds> picture;
  std::optional<settop::Notice> stopped_by;

 protected:
  const Time& now_;
  box::Options options_;
  TestDeck deck_;
};

class Player : public Device {
 public:
  using Device::Device;

  void switch_on() override {
    grant_.clear();
    connect(box::Opening::kChosen);
  }
  void lose_power() override {}
  void lose_gateway() override {
    deck_.cut_power();
    session_.reset();
  }
  bool is_box() const override { return false; }
  void tune(const Title& /*title*/) override {
    if (grant_.empty()) grant_ = session_->grant();
  }

  virtual void connect(box::Opening opening) = 0;

 protected:
  void begin_session(std::shared_ptr<settop::BlockStore> store = nullptr) {
    options_.owner_proves_play = true;
    session_.emplace(PlayerSession::Order{grant_.empty() ? "film" : "", grant_}, deck_, *this);
    deck_.install(options_, *session_, std::move(store));
  }

  std::optional<PlayerSession> session_;

 private:
  std::string grant_;
};

// An RTSP player or the page. Film is pushed to both, and only the page reconnects by itself.
class PushedPlayer final : public Player {
 public:
  PushedPlayer(access::test::Cluster& cluster, box::Options options, Sabotage sabotage,
               bool is_page)
      : Player(cluster, std::move(options), sabotage), is_page_(is_page) {
    if (is_page) options_.decoder = box::Decoder{.delay = 0.5, .capacity = 2};
    options_.owner_names_place = !is_page;
  }

  void connect(box::Opening opening) override {
    begin_session();
    session_->open(now_, picture ? std::optional(kTimeline.frame_at(*picture)) : std::nullopt,
                   opening);
  }
  void press(settop::Press key) override {
    if (!session_) {
      if (key.button == Button::kJump) {
        picture = kTimeline.time_of(static_cast<FrameIndex>(key.amount));
      }
      return connect(box::Opening::kChosen);
    }
    if (is_page_) return session_->press(key, key_delay);
    session_->key_pressed();
    deck_.press(key);
  }
  void quit() override {
    if (session_) session_->quit();
  }
  void lose_gateway() override {
    Player::lose_gateway();
    if (!is_page_ && mode == Mode::kPlaying) mode = Mode::kPaused;
  }
  void advance(Duration /*by*/, bool gateway_is_up) override {
    if (gateway_is_up && !session_ && mode == Mode::kPlaying) connect(box::Opening::kReconnect);
    deck_.deliver();
  }
  void show(const box::FrameRun& run) override {
    Player::show(run);
    if (mode == Mode::kOff) return;
    if (is_page_) return session_->shows(run.last);
    session_->takes_film();
    session_->reached({run.last, false, Evidence::kReported}, now_);
  }

  Duration key_delay{};  // of the page's

 private:
  bool is_page_;
};

class HlsPlayer final : public Player, settop::BlockStore {
 public:
  enum class Says : std::uint8_t { kNothing, kCmcd, kPlace };

  HlsPlayer(access::test::Cluster& cluster, box::Options options, Sabotage sabotage, Says says)
      : Player(cluster, std::move(options), sabotage), says_(says) {
    options_.owner_names_place = options_.waits_at_end = true;
    options_.keep_bytes = options_.every_frame = false;
  }
  ~HlsPlayer() override { deck_.cut_power(); }

  void connect(box::Opening opening) override {
    viewing_.reset();
    begin_session({std::shared_ptr<void>(), static_cast<BlockStore*>(this)});
    viewing_.emplace(access::test::kBitrateKbps, *session_, deck_, cache_);
    viewing_->expect(kTimeline);
    opening_ = opening;
    if (opening == box::Opening::kReconnect) return fetch();
    ask({}, [this] { next_ = segments_.at(picture.value_or(0)); });
  }
  void press(settop::Press key) override {
    if (key.button != Button::kJump) return report({.key = hls::PageReport::Key::kOther});
    picture = kTimeline.time_of(static_cast<FrameIndex>(key.amount));
    next_ = segments_.at(*picture);
    reply_.reset();
    report({.key = hls::PageReport::Key::kSeek});
  }
  void quit() override { report({.leaves = true}); }
  void lose_gateway() override {
    viewing_.reset();
    reply_.reset();
    Player::lose_gateway();
  }
  void advance(Duration by, bool gateway_is_up) override {
    deck_.deliver();
    if (mode == Mode::kOff) reply_.reset();
    if (picture && mode == Mode::kPlaying) {
      starved_ |= held() <= 0 && !gateway_is_up;
      if (held() > 0) *picture += to_seconds(by);
    }
    if (gateway_is_up && picture && mode != Mode::kOff && !reply_ && held() < kHolds) {
      viewing_ ? fetch() : connect(box::Opening::kReconnect);
    }
    if (!viewing_ || now_ < next_tick_) return;
    next_tick_ = now_ + 1s;
    if (mode != Mode::kOff) report({});
    viewing_->tick(now_);
  }

  bool says_where_it_is() const override { return says_ != Says::kNothing; }
  // The first request of a new session follows no other.
  bool seek_would_be_seen() const override { return says_ == Says::kPlace || viewing_; }
  bool says_when_it_leaves() const override { return says_ == Says::kPlace; }
  bool seems_to_play() const override {
    const bool fills_unexplained =
        says_ == Says::kNothing && mode == Mode::kPaused && reply_ && !only_refills();
    return mode == Mode::kPlaying || fills_unexplained;
  }

  void tune(const Title& title) override {
    Player::tune(title);
    viewing_->tune(title, "folder");
    came_back_at_ = picture;
  }
  void show(const box::FrameRun& run) override { viewing_->presented(now_, run.last); }
  void tell(const settop::Notice& notice) override {
    Player::tell(notice);
    viewing_->tell(now_, notice);
  }

  Seconds taken() const { return segments_.start_of(next_); }  // if it has never jumped

  std::vector<hls::SegmentIndex> slates;

 private:
  static constexpr Seconds kHolds = 30;

  Seconds held() const { return segments_.start_of(next_) - *picture; }
  bool only_refills() const {
    return opening_ == box::Opening::kReconnect && came_back_at_ == picture;
  }

  void ask(hls::Request request, const std::function<void()>& then) {
    reply_ = std::make_shared<hls::Request::Reply>([this, then](const hls::Answer& answer) {
      if (answer.outcome == hls::Answer::Outcome::kGap) slates.push_back(next_);
      then();
      reply_.reset();
    });
    request.reply = reply_;
    viewing_->ask(now_, request);
  }
  void fetch() {
    hls::Request request{.resource = {hls::Resource::Kind::kSegment, 0, next_},
                         .capacity = {kHolds + 2},
                         .in_folder = true};
    if (says_ == Says::kCmcd) {
      request.cmcd = {std::max(0.0, held()), std::exchange(starved_, false)};
    }
    ask(request, [this] { ++next_; });
  }
  void report(hls::PageReport news) {
    news.place = picture;
    if (says_ != Says::kPlace) return;
    if (news.key != hls::PageReport::Key::kNone) unheard_key_ = {news.key, now_ + 10s};
    if (now_ < unheard_key_.until) news.key = unheard_key_.key;
    if (viewing_) viewing_->hear(now_, news);
    if (viewing_ && session_->is_open()) unheard_key_ = {};
  }

  bool has(const wire::BlockName& /*name*/) override { return false; }
  std::optional<BlockIndex> next_held(TitleId /*title*/, BlockIndex /*from*/) override {
    return {};
  }
  void take(const Title& title, BlockIndex block, ByteView /*plaintext*/) override {
    static const Bytes video = hls::viewing_test::any_block();
    deck_.later([this, id = title.id, block, package = cache_.put(title, block, video)] {
      viewing_->arrived(now_, id, block, package);
    });
  }

  Says says_;
  hls::Segments segments_{kTimeline};
  hls::Cache cache_{0};
  std::optional<hls::Viewing> viewing_;
  std::shared_ptr<hls::Request::Reply> reply_;  // to the request that waits
  hls::SegmentIndex next_ = 0;
  box::Opening opening_{};
  std::optional<Seconds> came_back_at_;
  bool starved_ = false;
  struct {
    hls::PageReport::Key key{};
    Time until;
  } unheard_key_;  // which report.js repeats
  Time next_tick_;
};

}  // namespace kvod::gateway::test
