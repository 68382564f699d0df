#include "client/gateway/bay.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "client/gateway/tuner.h"
#include "client/gateway/workers.h"

namespace kvod::gateway {
namespace {

constexpr Duration kSweepEvery = std::chrono::milliseconds(100);
constexpr Duration kLongestInquiry = std::chrono::seconds(5);  // every node has been asked by then
// Pressure takes a second to show a newcomer's cost. A crowd is let in at such a pace that those
// who come in that second fit in what is kept spare.
constexpr std::size_t kNewcomersASweep = 15;
// As many as are let in within half a minute, after which any player has given up.
constexpr std::size_t kMostWaiting = 300 * kNewcomersASweep;
constexpr const char* kFull = "the gateway is full";

template <typename Call>
void forward(Slot& slot, Call call) {
  if (slot.failed) return;
  boost::asio::post(slot.strand,
                    [player = slot.player, own = slot.weak_from_this(), call = std::move(call)] {
                      try {
                        if (const auto alive = player.lock()) call(*alive);
                      } catch (const std::exception& error) {
                        if (auto failed = own.lock()) failed->bay.post_failure(failed, error);
                      }
                    });
}

}  // namespace

bool Slot::is_unanswered(Time now) const {
  return set_top && set_top->box().state() == box::State::kOpening &&
         set_top->box().title() == nullptr && now > opened_at + kLongestInquiry;
}

void Slot::use_box(const std::function<void(settop::SetTop&)>& task) try {
  if (set_top && !failed) task(*set_top);
} catch (const std::exception& error) {
  fail(error.what());
}

void Slot::fail(const std::string& why) {
  if (failed) return;
  spdlog::error("a viewing failed: {}", why);
  bay.count(Incident::kFailed);
  if (!set_top) return;
  tell(Tuner::notice_of_failure());
  failed = true;
  listing = false;
}

void Slot::recall(const box::Recalled& recalled) {
  forward(*this, [recalled](Screen& to) { to.recall(recalled); });
}
void Slot::grant(const std::string& grant) {
  forward(*this, [grant](Screen& to) { to.grant(grant); });
}
void Slot::tune(const Title& title) {
  forward(*this, [title](Screen& to) { to.tune(title); });
}
void Slot::show(const box::FrameRun& run) {
  forward(*this, [run](Screen& to) { to.show(run); });
}
void Slot::tell(const settop::Notice& notice) {
  // The cluster would stop the rivals too, but later.
  if (notice.kind == settop::Notice::Kind::kAdmitted) {
    bay.displace_rivals(io::Loop::now(), *this, false);
  }
  settop::Notice told = notice;
  if (replaced && told.close_reason == box::CloseReason::kDisplaced) {
    told.text = "Stopped: displaced by a newer player with the same token";
    told.is_replaced = true;
  }
  if (options.takes_no_newcomer && told.refusal == box::Refusal::kNoRoom) {
    bay.count(Incident::kRefused);
    told.text = kFull;
  }
  forward(*this, [told](Screen& to) { to.tell(told); });
}
void Slot::list(const std::optional<std::vector<box::Unfinished>>& films) {
  listing = false;
  forward(*this, [films](Screen& to) { to.list(films); });
}

Bay::Bay(Rack& rack)
    : rack_(rack),
      loop_(kNap),
      udp_(loop_, settop::udp_options(rack.cluster_)),
      sweeper_(loop_, [this](Time now) { sweep(now); }) {
  sweeper_.set(io::Loop::now());
  thread_ = std::thread([this] { loop_.run(); });
}

Bay::~Bay() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
  for (const auto& [subscriber, slot] : slots_) slot->set_top.reset();
}

void Bay::post_failure(std::shared_ptr<Slot> slot, const std::exception& error) {
  post([slot = std::move(slot), why = std::string(error.what())](Time) { slot->fail(why); });
}

void Bay::count(Incident incident) { rack_.incidents_.count(incident); }

void Bay::begin_shutdown() {
  post([this](Time now) {
    shutting_down_ = true;
    for (const auto& [subscriber, slot] : slots_) abandon(now, *slot);
  });
}

void Bay::add(std::shared_ptr<Slot> slot) {
  const SubscriberId subscriber = slot->subscriber();
  if (!shutting_down_) slots_.emplace(subscriber, std::move(slot));
}

bool Bay::provide_box(Slot& slot, bool is_newcomer) try {
  if (shutting_down_) throw Error("the gateway is stopping");
  if (slot.failed) retire_box(slot);
  if (slot.spent) slot.set_top.reset();
  if (!slot.set_top) install_box(slot, is_newcomer);
  return true;
} catch (const std::exception& error) {
  refuse(slot, error.what());
  return false;
}

void Bay::refuse(Slot& slot, std::string why) {
  count(Incident::kRefused);
  slot.tell({.kind = settop::Notice::Kind::kRefused,
             .text = std::move(why),
             .refusal = box::Refusal::kNoRoom});
}

void Bay::open(Time now, std::shared_ptr<Slot> slot, Deck::Tuning tuning) {
  Opening opening{std::move(slot), std::move(tuning)};
  if (opening.slot->set_top && !opening.slot->spent) return start(now, opening);
  if (newcomers_.size() >= kMostWaiting) return refuse(*opening.slot, kFull);
  newcomers_.push_back(std::move(opening));
  take_newcomers(now);
}

void Bay::take_newcomers(Time now) {
  const auto most = static_cast<std::size_t>(std::ceil(kNewcomersASweep * rack_.share_of_cores_));
  for (; !newcomers_.empty() && installed_ < most; newcomers_.pop_front()) {
    start(now, newcomers_.front());
  }
}

void Bay::start(Time now, const Opening& opening) {
  Slot& slot = *opening.slot;
  if (slot.abandoned || !provide_box(slot, !opening.tuning.has_grant())) return;
  slot.opening = ++openings_;
  const auto& [film, frame, cause] = opening.tuning;
  slot.cause = cause;
  slot.opened_at = now;
  slot.replaced = false;
  // A film that is playing goes on, for this opening may be refused.
  displace_rivals(now, slot, true);
  slot.use_box([&](settop::SetTop& set_top) {
    if (const auto* name = std::get_if<std::string>(&film)) {
      set_top.open(now, *name, frame, cause);
    } else {
      set_top.reopen(now, std::get<box::Reopening>(film), frame, cause);
    }
  });
}

void Bay::displace_rivals(Time now, const Slot& slot, bool spare_admitted) {
  if (slot.cause != box::Opening::kChosen) return;
  for (auto [rival, end] = slots_.equal_range(slot.subscriber()); rival != end; ++rival) {
    Slot& other = *rival->second;
    if (!other.set_top || other.opening >= slot.opening ||
        other.options.token.claim.screen() != slot.options.token.claim.screen() ||
        (spare_admitted && other.set_top->box().state() != box::State::kOpening)) {
      continue;
    }
    other.replaced = true;
    other.use_box([&](settop::SetTop& set_top) {
      set_top.close(now, other.saw_the_end ? box::CloseReason::kEnd : box::CloseReason::kDisplaced);
    });
  }
}

void Bay::list_unfinished(Time now, std::shared_ptr<Slot> slot) {
  listers_.push_back(std::move(slot));
  take_listers(now);
}

// A list must have the film that the viewer has just left, so it waits for that closing save.
void Bay::take_listers(Time now) {
  std::erase_if(listers_, [&](const std::shared_ptr<Slot>& slot) {
    if (slot->abandoned) return true;
    for (auto [own, end] = slots_.equal_range(slot->subscriber()); own != end; ++own) {
      const Slot& other = *own->second;
      if (other.abandoned && other.set_top && !other.set_top->box().finished()) return false;
    }
    slot->listing = provide_box(*slot, false);
    if (slot->listing) {
      slot->use_box([&](settop::SetTop& set_top) { set_top.list_unfinished(now); });
    }
    return true;
  });
}

void Bay::install_box(Slot& slot, bool is_newcomer) {
  const std::size_t most = slot.options.token.claim.screens() + Rack::kSparePlayers;
  std::size_t older = 0;
  std::deque<Slot*> keeping_grants;
  for (auto own = slots_.lower_bound(slot.subscriber()); own->second.get() != &slot; ++own) {
    if (!own->second->spent) ++older;
    if (own->second->spent && own->second->set_top) keeping_grants.push_back(own->second.get());
  }
  if (older >= most) throw Error("you have too many players open");
  // With more of them than screens, the oldest have been displaced by later viewings.
  for (; keeping_grants.size() > most; keeping_grants.pop_front()) {
    keeping_grants.front()->set_top.reset();
  }
  const Rack::Load load = rack_.load();
  // Only a node knows whether a grant is genuine and open.
  const bool lacks_room = !(slot.keeps_film() ? load.has_private_room() : load.has_room());
  if (lacks_room && is_newcomer && !slot.options.brings_no_grant) throw Error(kFull);
  slot.options.takes_no_newcomer = lacks_room;
  slot.options.access_nodes = rack_.access_nodes();
  slot.options.hub = rack_.hub_;
  slot.options.owner_proves_play = true;
  slot.options.is_part_of_cluster = true;
  slot.options.on_failure = [&slot](const std::exception& error) { slot.fail(error.what()); };
  slot.set_top.emplace(udp_, rack_.cluster_, slot.options, slot);
  slot.spent = false;
  ++installed_;
  ++rack_.boxes_;
  if (slot.keeps_film()) ++rack_.private_boxes_;
}

void Bay::abandon(Time now, Slot& slot) {
  slot.abandoned = true;
  slot.listing = false;
  slot.player.reset();
  slot.use_box([&](settop::SetTop& set_top) { set_top.close(now, box::CloseReason::kSuspended); });
}

void Bay::retire_box(Slot& slot) {
  // A player may yet say that its viewer has left.
  if (std::exchange(slot.failed, false) || slot.abandoned || !slot.set_top->box().keeps_grant()) {
    slot.set_top.reset();
  }
  if (std::exchange(slot.spent, true)) return;
  if (slot.keeps_film()) --rack_.private_boxes_;
  --rack_.boxes_;
}

void Bay::sweep(Time now) {
  const std::size_t interrupted = std::ranges::count_if(slots_, [](const auto& slot) {
    return slot.second->set_top && slot.second->set_top->box().state() == box::State::kInterrupted;
  });
  rack_.interrupted_ += interrupted - std::exchange(interrupted_, interrupted);
  for (const auto& [subscriber, slot] : slots_) {
    if (slot->is_unanswered(now)) rack_.unanswered_at_ = now;
    if (!slot->set_top || slot->listing) continue;
    if (slot->failed || slot->set_top->box().finished()) retire_box(*slot);
  }
  std::erase_if(slots_,
                [](const auto& slot) { return slot.second->abandoned && !slot.second->set_top; });
  installed_ = 0;
  take_listers(now);
  take_newcomers(now);
  if (shutting_down_ && slots_.empty()) loop_.stop();
  sweeper_.set(now + kSweepEvery);
}

}  // namespace kvod::gateway
