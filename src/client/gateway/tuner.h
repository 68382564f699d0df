#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <memory>

#include "client/gateway/rack.h"
#include "client/settop/set_top.h"

namespace kvod::gateway {

struct Slot;

// A player's handle on its box in the rack. Calls go to the box's thread, and the box's output
// comes back on the player's strand. Destroying it saves the place and closes the session.
class Tuner {
 public:
  Tuner(Rack& rack, settop::SetTop::Options options, std::weak_ptr<settop::Screen> player,
        boost::asio::any_io_executor strand);
  Tuner(const Tuner&) = delete;
  ~Tuner();

  // Its admission stops the screen's older players. A full rack answers with a refusal.
  void open(Film film, std::optional<FrameIndex> frame);
  void list_unfinished();  // answered by the list, or by a refusal

  // These do nothing unless a film is open.
  void press(settop::Press press);
  // The player is known to have got this far. Unless the viewer chose where it began, that does not
  // replace a later place that is saved: the player may only be one that cannot resume.
  void reached(FrameIndex frame, bool chosen, std::optional<Time> at = {});
  // While it is, a player that gives way to a newer one has finished its film, as at an autoplay.
  void set_in_last_moments(bool is);
  void run(std::function<void(Time, settop::SetTop&)> task);

 private:
  Bay& bay_;
  std::shared_ptr<Slot> slot_;
};

}  // namespace kvod::gateway
