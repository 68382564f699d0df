#pragma once

#include <map>

#include "film/capture/orders.h"
#include "film/capture/take.h"

namespace kvod::capture {

// Follows the orders that name one recorder, on threads of its own.
class Recorder {
 public:
  struct Status {
    bool has_read_orders = false;
    std::map<std::string, Take::Figures> takes;  // by the title's name
    Troubles troubles;
  };

  explicit Recorder(Site site);

  Status status() const;  // from any thread

 private:
  struct Job {
    Order order;
    std::shared_ptr<Take> take;
    std::optional<Extent> listed;
    std::string why_unlisted;
    std::string why_unfinished;
    Time tend_at;
  };

  void follow(Orders& stored);
  void reconcile(Orders& stored, std::vector<Order>& orders) const;
  void take_up(const std::vector<Order>& orders);
  void stop_at_its_end(Orders& stored, Order& order) const;
  void list(std::uint64_t id);
  void tend(std::uint64_t id, const std::stop_token& stop);
  void for_each_job(const std::function<void(std::uint64_t)>& work) const;
  std::optional<Job> find(std::uint64_t id) const;
  void change(std::uint64_t id, const std::function<void(Job&)>& how);

  const Site site_;
  Ports ports_{site_.ip};
  mutable std::mutex mutex_;  // guards the next three
  bool has_read_orders_ = false;
  std::string unreadable_;
  std::map<std::uint64_t, Job> jobs_;
  std::jthread following_;  // last, so that they end first
  std::jthread tending_;    // apart, since finishing takes minutes
};

}  // namespace kvod::capture
