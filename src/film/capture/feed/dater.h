#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/core/time.h"

namespace kvod::capture {

// Dates what a listener hears. A feed does not wait until the cluster has told the date, so until
// then this goes by the machine's own clock. It keeps that clock's error afterwards, since a reader
// would take a jump for a break in the feed. For any thread.
class Dater {
 public:
  using AgreedDate = std::function<std::optional<Date>()>;

  struct Reading {
    Date date;
    std::optional<Date::duration> correction;  // makes any reading an agreed date, once it is known

    Date::duration best_correction() const { return correction.value_or(Date::duration()); }
  };

  explicit Dater(AgreedDate agreed_date) : agreed_date_(std::move(agreed_date)) {}

  static Date own_date() {
    return std::chrono::floor<Date::duration>(std::chrono::system_clock::now());
  }

  Reading read() const {
    const std::scoped_lock lock(mutex_);
    const std::optional<Date> agreed = agreed_date_();
    if (!agreed) return {guess()};
    if (!correction_) correction_ = first_guess_ ? *agreed - guess() : Date::duration();
    return {*agreed - *correction_, correction_};
  }

  // Of a moment that has passed. A reading that a pause has parted from the time is taken again.
  Reading read(Time then) {
    for (;;) {
      const Time before = std::chrono::steady_clock::now();
      Reading reading = read();
      if (std::chrono::steady_clock::now() - before > kMostError) continue;
      reading.date -= std::chrono::floor<Date::duration>(before - then);
      // Errors must not change the order of two moments.
      const std::scoped_lock lock(mutex_);
      if (reading.date > latest_ || reading.date < latest_ - 2 * kMostError) latest_ = reading.date;
      return {latest_, reading.correction};
    }
  }

 private:
  static constexpr std::chrono::milliseconds kMostError{10};

  // The machine's clock may be set meanwhile.
  Date guess() const {
    const Time now = std::chrono::steady_clock::now();
    if (!first_guess_) first_guess_ = {now, own_date()};
    return first_guess_->second + std::chrono::floor<Date::duration>(now - first_guess_->first);
  }

  const AgreedDate agreed_date_;
  mutable std::mutex mutex_;  // guards the next three
  Date latest_;
  mutable std::optional<std::pair<Time, Date>> first_guess_;
  mutable std::optional<Date::duration> correction_;
};

}  // namespace kvod::capture
