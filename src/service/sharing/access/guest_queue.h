#pragma once

#include "base/core/due_queue.h"
#include "service/sharing/access/request_queue.h"

namespace kvod::sharing {

// The guests of a rush who have yet to be tried, by when their film runs out. They are tried in
// batches, and between those the node reads its sockets. So each box has an answer before it asks
// again, and the node's own viewers do not wait behind the guests.
class GuestQueue {
 public:
  static constexpr int kBatch = 48;  // about a millisecond of work

  explicit GuestQueue(RequestQueue& requests) : requests_(requests) {}

  void add(Viewer& guest, Request request, Time now) {
    queue_.add(request.turn, guest.id);
    guest.request = std::move(request);
    left_off_at_ = now;
  }

  // `find` gives a viewer by its id, or null if it has gone.
  template <typename Find>
  void advance(Time now, const Find& find) {
    left_off_at_ = now;
    for (int tried = 0; tried < kBatch && !queue_.empty(); ++tried) {
      Viewer* guest = find(queue_.take());
      // A control may have overtaken its request meanwhile, and has then had its own try.
      if (guest != nullptr && guest->request && guest->request->state == Request::State::kNew) {
        requests_.add(*guest, *std::exchange(guest->request, std::nullopt), now);
      }
    }
  }
  Time deadline() const { return queue_.empty() ? kNever : left_off_at_; }

 private:
  RequestQueue& requests_;
  DueQueue<ViewerId> queue_;
  Time left_off_at_{};
};

}  // namespace kvod::sharing
