#pragma once

#include <boost/intrusive/set.hpp>

#include "base/core/time.h"

namespace kvod::transport {

// Something that can stand on one Agenda at a time. It leaves when it is destroyed.
class Appointment : public boost::intrusive::set_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Time at() const { return is_linked() ? at_ : kNever; }
  bool operator<(const Appointment& other) const { return at_ < other.at_; }

 private:
  template <typename>
  friend class Agenda;

  Time at_ = kNever;
};

// Items in order of time, and then of coming. It owns nothing and allocates nothing.
template <typename Item>
class Agenda {
 public:
  void put(Item& item, Time at) {
    item.unlink();
    item.at_ = at;
    if (at != kNever) items_.insert(item);
  }
  void put_no_later(Item& item, Time at) {
    if (at < item.at()) put(item, at);
  }

  Time next() const { return items_.empty() ? kNever : items_.begin()->at(); }

  // Removes the first item, if its time is no later than `limit`.
  Item* take(Time limit) {
    if (items_.empty() || next() > limit) return nullptr;
    Appointment& first = *items_.begin();
    first.unlink();
    return static_cast<Item*>(&first);
  }

 private:
  boost::intrusive::multiset<Appointment, boost::intrusive::constant_time_size<false>> items_;
};

}  // namespace kvod::transport
