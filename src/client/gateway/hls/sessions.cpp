#include "client/gateway/hls/sessions.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>

#include "client/gateway/channel.h"
#include "client/gateway/hls/viewing.h"
#include "client/gateway/services.h"
#include "client/gateway/tuner.h"
#include "protocol/auth/grant.h"

namespace kvod::gateway::hls {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr int kTicksBeforeDoubt = 10;  // with no request, that the player's host is still there
constexpr std::size_t kMostChannels = 8;

void set_watching(const std::shared_ptr<Channel>& channel, bool watching) {
  asio::post(channel->get_executor(), [channel, watching] { channel->set_watching(watching); });
}

}  // namespace

// Gives a Viewing its box and its clock, and keeps its connections out of the lobby. It lives for
// as long as its timer runs.
class Sessions::Session final : public settop::Screen,
                                public std::enable_shared_from_this<Session> {
 public:
  Session(Sessions& all, const Order& order, const Services& services)
      : all_(all),
        order_(order),
        keys_(services.keys),
        library_(services.library),
        incidents_(services.incidents),
        strand_(asio::make_strand(services.threads)),
        timer_(strand_),
        tuner_(services.rack),
        session_({order.title, order.pass.grant}, tuner_, *this),
        viewing_(services.cluster.budgets.bitrate_kbps, session_, tuner_, all.cache_) {}

  void ask(Request request, const std::shared_ptr<Channel>& channel) {
    asio::post(strand_, [self = shared_from_this(), request = std::move(request), channel] {
      self->attach(channel);
      if (request.resource.is_of_pictures()) {
        self->own_channel_ = request.is_direct ? channel : nullptr;
      }
      self->wake(!request.in_folder && !request.resource.form.is_mp4());
      self->attempt([&] { self->viewing_.ask(io::Loop::now(), request); });
      self->follow_admission();
    });
  }

  bool hear(const PageReport& report) {
    const bool is_heard = admitted_;
    asio::post(strand_, [self = shared_from_this(), report] {
      self->wake(false);
      self->attempt([&] { self->viewing_.hear(io::Loop::now(), report); });
      self->follow_admission();
    });
    return is_heard;
  }

  void forget_if_resting() {
    asio::post(strand_, [self = shared_from_this()] {
      self->viewing_.forget_if_resting(io::Loop::now());
      self->follow_admission();
    });
  }

  void give_up() {
    asio::post(strand_, [self = shared_from_this()] {
      self->viewing_.give_up(io::Loop::now());
      self->follow_admission();
    });
  }

  bool is_admitted() const { return admitted_; }
  bool is_held() const { return held_; }

  void tune(const Title& title) override {
    Title whole = library_.complete(title);
    Pass& pass = order_.pass;
    if (pass.grant.empty()) {
      pass.grant = session_.grant();
      pass.begun_under = pass.mark_of(whole.protection, keys_.get());
      for (const auto& older : all_.of_screen(pass.name().first)) older->forget_if_resting();
      const std::scoped_lock lock(all_.mutex_);
      all_.sessions_[pass.name()] = weak_from_this();
    }
    // A node takes a player whose grant it does not know for a newcomer, with a new viewing.
    const auto viewing_of = [](const std::string& grant) {
      return auth::Grant::read(grant).value_or(auth::Grant{}).viewing;
    };
    if (viewing_of(pass.grant) == viewing_of(session_.grant()) &&
        pass.begun_under != pass.mark_of(whole.protection, keys_.get())) {
      for (const auto& earlier : library_.earlier_protections(title.edition_id())) {
        if (pass.begun_under == pass.mark_of(earlier, keys_.get())) whole.protection = earlier;
      }
    }
    viewing_.tune(whole, pass.to_string());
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
          session->attempt(
              [&] { session->viewing_.arrived(io::Loop::now(), name.title, name.index, package); });
        }
      });
    }

    Cache& cache_;
    asio::any_io_executor strand_;
    std::weak_ptr<Session> session_;
  };

  // An exception ends this viewing alone, also while it has no box to end it through.
  void attempt(const std::function<void()>& work) try {
    tuner_.attempt(work);
  } catch (const std::exception& error) {
    spdlog::error("a viewing failed: {}", error.what());
    incidents_.count(Incident::kFailed);
    viewing_.tell(io::Loop::now(), Tuner::notice_of_failure());
  }

  // A viewing that goes on is held to its protection by Viewing, which may be an earlier one.
  void wake(bool begins_in_the_clear) {
    if (!std::exchange(ticking_, true)) keep_ticking();
    if (tuner_.is_plugged()) return;
    if (const auto title = order_.find_title(library_)) viewing_.expect(title->timeline);
    tuner_.plug({.token = gateways_copy(order_.pass.token, keys_.get()),
                 .owner_names_place = true,
                 .waits_at_end = true,
                 .passes_film_on_clear = begins_in_the_clear,
                 .block_store = std::make_shared<Store>(*this)},
                std::shared_ptr<Screen>(shared_from_this(), &session_), strand_);
  }

  void attach(const std::shared_ptr<Channel>& channel) {
    quiet_ticks_ = 0;
    std::erase_if(channels_, [](const auto& known) { return known.expired(); });
    const auto is_it = [&](const auto& known) { return known.lock() == channel; };
    if (channels_.size() == kMostChannels || std::ranges::any_of(channels_, is_it)) return;
    channels_.push_back(channel);
    if (admitted_) set_watching(channel, true);
  }

  void close_vanished_channels() {
    for (const auto& weak : channels_) {
      if (const auto channel = weak.lock()) {
        asio::post(channel->get_executor(), [channel] { channel->close_if_vanished(); });
      }
    }
  }

  void follow_admission() {
    if (session_.stage() == PlayerSession::Stage::kShut) tuner_.unplug();
    held_ = viewing_.is_held();
    set_admitted(viewing_.state() == Viewing::State::kServing);
  }

  void set_admitted(bool admitted) {
    if (admitted_.exchange(admitted) == admitted) return;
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
    if (viewing_.has_requests()) wake(false);  // it may open again, after a refusal
    attempt(
        [&] { viewing_.hear_of_copies(io::Loop::now(), library_.is_ruined(viewing_.edition())); });
    attempt([&] { viewing_.tick(io::Loop::now(), !own_channel_.expired()); });
    follow_admission();
    if (++quiet_ticks_ > kTicksBeforeDoubt) close_vanished_channels();
    if (viewing_.state() != Viewing::State::kGone || !leave()) keep_ticking();
  }

  // False if a request is on its way, for it holds a reference beside the timer's.
  bool leave() {
    const std::scoped_lock lock(all_.mutex_);
    if (weak_from_this().use_count() > 1) return false;
    all_.sessions_.erase(order_.pass.name());
    return true;
  }

  Sessions& all_;
  Order order_;
  const CurrentKeys& keys_;
  const Library& library_;
  Incidents& incidents_;
  asio::any_io_executor strand_;
  asio::steady_timer timer_;
  Tuner tuner_;
  PlayerSession session_;
  Viewing viewing_;
  std::vector<std::weak_ptr<Channel>> channels_;
  std::weak_ptr<Channel> own_channel_;  // by which the player itself last asked for pictures
  int quiet_ticks_ = 0;
  std::atomic<bool> admitted_ = false;
  std::atomic<bool> held_ = false;
  bool ticking_ = false;
};

std::optional<Title> Sessions::Order::find_title(const Library& library) const {
  const auto granted = auth::Grant::read(pass.grant);
  return granted ? library.find(granted->title) : library.find(title);
}

bool Sessions::hear(const Pass& pass, const PageReport& report, const Services& services) {
  if (report.is_heartbeat() && !is_under_way(pass)) return false;
  return find_or_begin({pass}, services)->hear(report);
}

std::shared_ptr<Sessions::Session> Sessions::find(const Pass& pass) const {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(pass.name());
  return found == sessions_.end() ? nullptr : found->second.lock();
}

bool Sessions::is_under_way(const Pass& pass) const {
  const std::shared_ptr<Session> session = find(pass);
  return session && session->is_admitted();
}

std::vector<std::shared_ptr<Sessions::Session>> Sessions::of_screen(ScreenId screen) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<Session>> found;
  for (auto each = sessions_.lower_bound({screen, ""});
       each != sessions_.end() && each->first.first == screen; ++each) {
    if (auto session = each->second.lock()) found.push_back(std::move(session));
  }
  return found;
}

bool Sessions::holds(const Pass& pass) const {
  if (pass.grant.empty()) {
    return std::ranges::any_of(of_screen(pass.name().first), &Session::is_held);
  }
  const std::shared_ptr<Session> session = find(pass);
  return session && session->is_held();
}

void Sessions::give_up(const Pass& pass) {
  if (const std::shared_ptr<Session> session = find(pass)) session->give_up();
}

std::vector<Pass> Sessions::passes_of(const auth::Token& token) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Pass> passes;
  for (auto each = sessions_.lower_bound(Pass{token}.name());
       each != sessions_.end() && each->first.first == token.claim.screen_id(); ++each) {
    passes.push_back({token, each->first.second});
  }
  return passes;
}

void Sessions::ask(const Order& order, Request request, const std::shared_ptr<Channel>& channel,
                   const Services& services) {
  find_or_begin(order, services)->ask(std::move(request), channel);
}

std::shared_ptr<Sessions::Session> Sessions::find_or_begin(const Order& order,
                                                           const Services& services) {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(order.pass.name());
  std::shared_ptr<Session> session = found == sessions_.end() ? nullptr : found->second.lock();
  if (!session) {
    session = std::make_shared<Session>(*this, order, services);
    if (!order.pass.grant.empty()) sessions_[order.pass.name()] = session;
  }
  return session;
}

}  // namespace kvod::gateway::hls
