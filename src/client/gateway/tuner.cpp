#include "client/gateway/tuner.h"

#include <algorithm>
#include <boost/asio/post.hpp>

namespace kvod::gateway {

using namespace std::chrono_literals;
using settop::Notice;
using Button = settop::Press::Button;

// Touched only on the loop.
struct Rack::Slot final : settop::Screen {
  void tune(const Title& title) override {
    forward([title](Screen& to) { to.tune(title); });
  }
  void show(const box::FrameRun& run) override {
    forward([run](Screen& to) { to.show(run); });
  }
  void tell(const Notice& notice) override {
    forward([notice](Screen& to) { to.tell(notice); });
  }

  template <typename Call>
  void forward(Call call) {
    boost::asio::post(strand, [screen = screen, call = std::move(call)] {
      if (const auto alive = screen.lock()) call(*alive);
    });
  }

  void close(Time now) {
    abandoned = true;
    if (set_top) set_top->press(now, {Button::kQuit});
  }

  SubscriberId subscriber{};
  std::weak_ptr<Screen> screen;
  boost::asio::any_io_executor strand;
  std::optional<settop::SetTop> set_top;
  std::string refusal = "the gateway is stopping";  // why there is no box
  bool abandoned = false;
};

Rack::Rack(io::Loop& loop, const cluster::Cluster& cluster)
    : loop_(loop),
      cluster_(cluster),
      udp_(loop, settop::udp_options(cluster)),
      sweeper_(loop, [this](Time now) { sweep(now); }) {
  sweeper_.set(io::Loop::now());
}

Rack::~Rack() {
  for (const auto& slot : slots_) slot->set_top.reset();
}

void Rack::shut_down(Time now) {
  shutting_down_ = true;
  for (const auto& slot : slots_) slot->close(now);
}

// An access node holds one session for each subscriber, which two boxes would take from each other.
void Rack::stop_rivals(Time now, const Slot& newest) {
  for (const auto& slot : slots_) {
    if (slot.get() == &newest || slot->subscriber != newest.subscriber) continue;
    slot->set_top->press(now, {Button::kQuit});
  }
}

void Rack::sweep(Time now) {
  for (const auto& slot : slots_) {
    if (slot->abandoned && slot->set_top->box().finished()) slot->set_top.reset();
  }
  std::erase_if(slots_, [](const auto& slot) { return !slot->set_top; });
  if (shutting_down_ && slots_.empty()) loop_.stop();
  sweeper_.set(now + 100ms);
}

Tuner::Tuner(Rack& rack, const auth::Token& token, std::weak_ptr<settop::Screen> screen,
             boost::asio::any_io_executor strand)
    : rack_(rack), slot_(std::make_shared<Rack::Slot>()) {
  slot_->subscriber = token.claim.subscriber;
  slot_->screen = std::move(screen);
  slot_->strand = std::move(strand);
  rack.loop_.post([&rack, slot = slot_, token](Time) {
    try {
      const std::size_t own =
          std::ranges::count(rack.slots_, slot->subscriber, &Rack::Slot::subscriber);
      if (own >= Rack::kMaxBoxesPerSubscriber) throw Error("you have too many players open");
      if (rack.slots_.size() >= Rack::kMaxBoxes) throw Error("the gateway is full");
      if (rack.shutting_down_) return;
      slot->set_top.emplace(rack.udp_, rack.cluster_, settop::SetTop::Options{token}, *slot);
      rack.slots_.push_back(slot);
    } catch (const Error& error) {
      slot->refusal = error.what();
    }
  });
}

Tuner::~Tuner() {
  rack_.loop_.post([slot = slot_](Time now) { slot->close(now); });
}

void Tuner::run(Task task) {
  rack_.loop_.post([slot = slot_, task = std::move(task)](Time now) {
    if (slot->set_top && !slot->abandoned) task(now, *slot->set_top);
  });
}

void Tuner::open(std::string title, std::optional<FrameIndex> frame) {
  rack_.loop_.post([&rack = rack_, slot = slot_, title = std::move(title), frame](Time now) {
    if (!slot->set_top || slot->abandoned) {
      return slot->tell({Notice::Kind::kRefused, slot->refusal});
    }
    rack.stop_rivals(now, *slot);
    slot->set_top->open(now, title, frame);
  });
}

void Tuner::press(settop::Press press) {
  run([press](Time now, settop::SetTop& set_top) { set_top.press(now, press); });
}

void Tuner::note_backlog(std::size_t bytes) {
  if (bytes > kMaxBacklogBytes) {
    holding_ = true;
    run([](Time now, settop::SetTop& set_top) { set_top.hold(now); });
  } else if (bytes == 0 && std::exchange(holding_, false)) {
    run([](Time now, settop::SetTop& set_top) { set_top.release(now); });
  }
}

}  // namespace kvod::gateway
