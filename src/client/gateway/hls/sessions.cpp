#include "client/gateway/hls/sessions.h"

#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>

#include "client/gateway/channel.h"
#include "client/gateway/hls/viewing.h"
#include "client/gateway/services.h"
#include "client/gateway/tuner.h"

namespace kvod::gateway::hls {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

// A stock player never says that it has left. One that is paused keeps its connections open.
constexpr Duration kGoneAfter = 10s;
constexpr Duration kLongestPause = 10min;
constexpr Duration kLongestBetweenHeartbeats = 20s;
constexpr std::size_t kMostChannels = 8;

void set_watching(const std::shared_ptr<Channel>& channel, bool watching) {
  asio::post(channel->get_executor(), [channel, watching] { channel->set_watching(watching); });
}

}  // namespace

// Gives a Viewing its box, its clock and its connections. It lives for as long as its timer runs.
class Sessions::Session final : public settop::Screen,
                                Remote,
                                public std::enable_shared_from_this<Session> {
 public:
  Session(Sessions& all, Order order, const Services& services)
      : all_(all),
        order_(std::move(order)),
        keys_(services.keys),
        library_(services.library),
        rack_(services.rack),
        strand_(asio::make_strand(services.threads)),
        timer_(strand_),
        viewing_(services.cluster.budgets.bitrate_kbps, *this, all.cache_) {}

  void ask(Request request, const std::shared_ptr<Channel>& channel) {
    asio::post(strand_, [self = shared_from_this(), request = std::move(request), channel] {
      self->attach(channel);
      self->viewing_.ask(io::Loop::now(), request);
      if (!std::exchange(self->ticking_, true)) self->keep_ticking();
    });
  }

  void note_place(Seconds place) {
    asio::post(strand_, [self = shared_from_this(), place] {
      self->viewing_.is_at(io::Loop::now(), place);
    });
  }

  void note_heartbeat() {
    asio::post(strand_, [self = shared_from_this()] { self->heartbeat_at_ = io::Loop::now(); });
  }

  void say_goodbye(std::optional<Seconds> place) {
    asio::post(strand_, [self = shared_from_this(), place] {
      self->viewing_.left(io::Loop::now(), place);
      self->has_left_ = true;
    });
  }

  void tune(const Title& title) override {
    if (!order_.pass) {
      order_.pass = Pass::issue(keys_.get(), screen(), title.id, order_.name.serial);
    }
    viewing_.tune(library_.complete(title), order_.name.token + '.' + order_.pass->to_string());
  }
  void show(const box::FrameRun& run) override { viewing_.presented(io::Loop::now(), run.last); }
  void tell(const settop::Notice& notice) override {
    viewing_.tell(io::Loop::now(), notice);
    follow_admission();
  }

 private:
  // Passes each block that the box has, by way of the cache, to the viewing.
  class Store final : public settop::BlockStore {
   public:
    explicit Store(Session& session)
        : cache_(session.all_.cache_),
          strand_(session.strand_),
          session_(session.weak_from_this()) {}

    bool has(const wire::BlockName& name) override {
      Cache::Ref package = cache_.reuse(name.title, name.index);
      if (package) pass_on(name, package);
      return package != nullptr;
    }
    std::optional<BlockIndex> next_held(TitleId title, BlockIndex from) override {
      return cache_.next_held(title, from);
    }
    void take(const Title& title, BlockIndex block, ByteView plaintext) override {
      pass_on({title.id, wire::Track::kPlay, block}, cache_.put(title, block, plaintext));
    }

   private:
    void pass_on(const wire::BlockName& name, Cache::Ref package) {
      asio::post(strand_, [weak = session_, name, package = std::move(package)] {
        if (const auto session = weak.lock()) {
          session->viewing_.arrived(io::Loop::now(), name.title, name.index, package);
        }
      });
    }

    Cache& cache_;
    asio::any_io_executor strand_;
    std::weak_ptr<Session> session_;
  };

  ScreenId screen() const { return order_.token.claim.screen_id(); }

  std::optional<Timeline> timeline() const override {
    const auto title =
        order_.pass ? library_.find(order_.pass->title) : library_.find(order_.title);
    return title ? std::optional(title->timeline) : std::nullopt;
  }
  void open(std::optional<FrameIndex> frame) override {
    if (!tuner_) {
      const settop::SetTop::Options options{.token = order_.token,
                                            .owner_names_place = true,
                                            .waits_at_end = true,
                                            .block_store = std::make_shared<Store>(*this)};
      tuner_.emplace(rack_, options, weak_from_this(), strand_);
    }
    Film film = order_.title;
    if (order_.pass) film = order_.pass->redeem(keys_.get(), screen(), auth::wall_now());
    tuner_->open(std::move(film), frame);
  }
  void press(settop::Press press) override { tuner_->press(press); }
  void discard_film() override {
    tuner_->run([](Time, settop::SetTop& set_top) { set_top.discard_film(); });
  }
  void reached(FrameIndex frame, bool chosen, std::optional<Time> at) override {
    tuner_->reached(frame, chosen, at);
  }
  void set_in_last_moments(bool is) override { tuner_->set_in_last_moments(is); }
  void delivered(FrameIndex frames) override {
    tuner_->run([frames](Time, settop::SetTop& set_top) { set_top.delivered(frames); });
  }

  void attach(const std::shared_ptr<Channel>& channel) {
    count_channels();
    const auto is_it = [&](const auto& known) { return known.lock() == channel; };
    if (channels_.size() == kMostChannels || std::ranges::any_of(channels_, is_it)) return;
    channels_.push_back(channel);
    if (admitted_) set_watching(channel, true);
  }

  std::size_t count_channels() {
    if (std::erase_if(channels_, [](const auto& channel) { return channel.expired(); }) > 0) {
      viewing_.hung_up(io::Loop::now());
    }
    return channels_.size();
  }

  void close_vanished_channels() {
    for (const auto& weak : channels_) {
      if (const auto channel = weak.lock()) {
        asio::post(channel->get_executor(), [channel] { channel->close_if_vanished(); });
      }
    }
  }

  void follow_admission() {
    if (!viewing_.needs_its_box()) tuner_.reset();
    set_admitted(viewing_.is_admitted());
  }

  void set_admitted(bool admitted) {
    if (std::exchange(admitted_, admitted) == admitted) return;
    for (const auto& weak : channels_) {
      if (const auto channel = weak.lock()) set_watching(channel, admitted);
    }
  }

  void keep_ticking() {
    timer_.expires_after(1s);
    timer_.async_wait(
        [self = shared_from_this()](const boost::system::error_code&) { self->tick(); });
  }

  void tick() {
    const Time now = io::Loop::now();
    const bool is_connected = count_channels() > 0;
    viewing_.advance(now);
    // A browser keeps the idle connections of a page that it has closed.
    const bool may_be_paused = is_connected && !viewing_.has_walked_away() &&
                               !(heartbeat_at_ && now > *heartbeat_at_ + kLongestBetweenHeartbeats);
    follow_admission();
    if (viewing_.quiet_for(now) >= kGoneAfter) close_vanished_channels();
    const bool is_gone =
        has_left_ || viewing_.quiet_for(now) >= (may_be_paused ? kLongestPause : kGoneAfter);
    if (!is_gone || !leave()) keep_ticking();
  }

  // False if a request is on its way, for it holds a reference beside the timer's.
  bool leave() {
    const std::scoped_lock lock(all_.mutex_);
    if (weak_from_this().use_count() > 1) return false;
    all_.sessions_.erase(order_.name);
    if (viewing_.has_finished()) {
      tuner_->run(
          [](Time now, settop::SetTop& set_top) { set_top.close(now, box::CloseReason::kEnd); });
    }
    set_admitted(false);
    return true;
  }

  Sessions& all_;
  Order order_;
  const CurrentKeys& keys_;
  const Library& library_;
  Rack& rack_;
  asio::any_io_executor strand_;
  asio::steady_timer timer_;
  std::optional<Tuner> tuner_;
  Viewing viewing_;
  std::vector<std::weak_ptr<Channel>> channels_;
  std::optional<Time> heartbeat_at_;
  bool admitted_ = false;
  bool ticking_ = false;
  bool has_left_ = false;
};

bool Sessions::contains(const Name& name) const {
  const std::scoped_lock lock(mutex_);
  return sessions_.contains(name);
}

std::shared_ptr<Sessions::Session> Sessions::find(const Name& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(name);
  return found == sessions_.end() ? nullptr : found->second.lock();
}

void Sessions::note_place(const Name& name, Seconds place) {
  if (const auto session = find(name)) session->note_place(place);
}

void Sessions::note_heartbeat(const Name& name) {
  if (const auto session = find(name)) session->note_heartbeat();
}

void Sessions::leave(const Name& name, std::optional<Seconds> place) {
  if (const auto session = find(name)) session->say_goodbye(place);
}

void Sessions::ask(const Order& order, Request request, const std::shared_ptr<Channel>& channel,
                   const Services& services) {
  std::shared_ptr<Session> session;
  {
    const std::scoped_lock lock(mutex_);
    std::weak_ptr<Session>& known = sessions_[order.name];
    session = known.lock();
    if (!session) known = session = std::make_shared<Session>(*this, order, services);
  }
  session->ask(std::move(request), channel);
}

}  // namespace kvod::gateway::hls
