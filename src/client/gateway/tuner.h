#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <memory>

#include "client/gateway/deck.h"
#include "client/gateway/rack.h"
#include "client/settop/set_top.h"

namespace kvod::gateway {

struct Slot;

// A player's handle on its box in the rack. Calls go to the box's thread, and the box's output
// comes back on the player's strand. While it is unplugged, they do nothing.
class Tuner final : public Deck {
 public:
  explicit Tuner(Rack& rack) : rack_(rack) {}
  Tuner(const Tuner&) = delete;
  ~Tuner() override { unplug(); }

  void plug(settop::SetTop::Options options, std::weak_ptr<settop::Screen> player,
            boost::asio::any_io_executor strand);
  void unplug();  // saves the place, and suspends the session
  bool is_plugged() const { return slot_ != nullptr; }

  // A chosen opening's admission stops the screen's older players. A full rack refuses newcomers.
  void open(Tuning tuning) override;
  void list_unfinished();  // answered by the list, or by a refusal

  void press(settop::Press press) override;
  void call(Call call) override;
  void run(std::function<void(Time, settop::SetTop&)> task);
  // Does it here and now. An exception ends this viewing, as one in its box would.
  void attempt(const std::function<void()>& work);
  static settop::Notice notice_of_failure();

 private:
  Rack& rack_;
  std::shared_ptr<Slot> slot_;
};

}  // namespace kvod::gateway
