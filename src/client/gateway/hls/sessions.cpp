#include "client/gateway/hls/sessions.h"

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

// Gives a Viewing its box, its clock and its connections. It lives for as long as its timer runs.
class Sessions::Session final : public settop::Screen,
                                public std::enable_shared_from_this<Session> {
 public:
  Session(Sessions& all, const Order& order, const Services& services)
      : all_(all),
        order_(order),
        keys_(services.keys),
        library_(services.library),
        strand_(asio::make_strand(services.threads)),
        timer_(strand_),
        tuner_(services.rack),
        session_({order.title, order.pass.grant}, tuner_, *this),
        viewing_(services.cluster.budgets.bitrate_kbps, session_, tuner_, all.cache_) {}

  void ask(Request request, const std::shared_ptr<Channel>& channel) {
    asio::post(strand_, [self = shared_from_this(), request = std::move(request), channel] {
      self->attach(channel);
      self->wake(!request.in_folder && !request.resource.form.is_mp4());
      self->tuner_.attempt([&] { self->viewing_.ask(io::Loop::now(), request); });
      self->follow_admission();
    });
  }

  bool hear(const PageReport& report) {
    const bool is_heard = admitted_;
    asio::post(strand_, [self = shared_from_this(), report] {
      self->wake(false);
      self->tuner_.attempt([&] { self->viewing_.hear(io::Loop::now(), report); });
      self->follow_admission();
    });
    return is_heard;
  }

  bool is_admitted() const { return admitted_; }

  void tune(const Title& title) override {
    Title whole = library_.complete(title);
    Pass& pass = order_.pass;
    if (pass.grant.empty()) {
      pass.grant = session_.grant();
      pass.begun_under = pass.mark_of(whole.protection, keys_.get());
      const std::scoped_lock lock(all_.mutex_);
      all_.sessions_[name_of(pass)] = weak_from_this();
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
          session->tuner_.attempt(
              [&] { session->viewing_.arrived(io::Loop::now(), name.title, name.index, package); });
        }
      });
    }

    Cache& cache_;
    asio::any_io_executor strand_;
    std::weak_ptr<Session> session_;
  };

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
    count_channels();
    const auto is_it = [&](const auto& known) { return known.lock() == channel; };
    if (channels_.size() == kMostChannels || std::ranges::any_of(channels_, is_it)) return;
    channels_.push_back(channel);
    if (admitted_) set_watching(channel, true);
  }

  std::size_t count_channels() {
    std::erase_if(channels_, [](const auto& channel) { return channel.expired(); });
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
    if (session_.stage() == PlayerSession::Stage::kShut) tuner_.unplug();
    set_admitted(session_.is_open());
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
    tuner_.attempt(
        [&] { viewing_.hear_of_copies(io::Loop::now(), library_.is_ruined(viewing_.edition())); });
    bool stays = true;
    tuner_.attempt([&] { stays = viewing_.tick(io::Loop::now(), count_channels() > 0); });
    if (++quiet_ticks_ > kTicksBeforeDoubt) close_vanished_channels();
    if (stays || !leave()) keep_ticking();
  }

  // False if a request is on its way, for it holds a reference beside the timer's.
  bool leave() {
    const std::scoped_lock lock(all_.mutex_);
    if (weak_from_this().use_count() > 1) return false;
    all_.sessions_.erase(name_of(order_.pass));
    session_.suspend();
    set_admitted(false);
    return true;
  }

  Sessions& all_;
  Order order_;
  const CurrentKeys& keys_;
  const Library& library_;
  asio::any_io_executor strand_;
  asio::steady_timer timer_;
  Tuner tuner_;
  PlayerSession session_;
  Viewing viewing_;
  std::vector<std::weak_ptr<Channel>> channels_;
  int quiet_ticks_ = 0;
  std::atomic<bool> admitted_ = false;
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

bool Sessions::is_under_way(const Pass& pass) const {
  const std::scoped_lock lock(mutex_);
  const auto found = sessions_.find(name_of(pass));
  const auto session = found == sessions_.end() ? nullptr : found->second.lock();
  return session && session->is_admitted();
}

std::vector<Pass> Sessions::passes_of(const auth::Token& token) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Pass> passes;
  for (auto each = sessions_.lower_bound(name_of({token}));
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
  const auto found = sessions_.find(name_of(order.pass));
  std::shared_ptr<Session> session = found == sessions_.end() ? nullptr : found->second.lock();
  if (!session) {
    session = std::make_shared<Session>(*this, order, services);
    if (!order.pass.grant.empty()) sessions_[name_of(order.pass)] = session;
  }
  return session;
}

}  // namespace kvod::gateway::hls
