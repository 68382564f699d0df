#pragma once

#include <map>

#include "film/capture/attendance.h"
#include "film/capture/duty.h"
#include "film/capture/notebook.h"
#include "film/capture/order_watch.h"
#include "film/capture/take_driver.h"

namespace kvod::capture {

// One recorder, on threads of its own. It remembers every order, and records those that name it.
// It looks only at those that are near or have changed: see journal/the-cost-of-an-order.md.
class Recorder {
 public:
  struct Status {
    bool has_read_orders = false;
    std::map<std::string, TakeReport::Figures> takes;  // by the title's name
    std::set<std::uint32_t> counted_on;  // the recorders of orders that have yet to end
    Troubles troubles;
  };

  explicit Recorder(Site site);

  Status status() const;  // from any thread, like the next
  // One for each order that its restart would concern. Empty without the orders and the date.
  std::optional<std::vector<Cover>> covers() const;

 private:
  // What the catalog has been told of a live edition.
  struct Listed {
    static Listed of(const Order& order);
    bool operator==(const Listed&) const = default;

    Extent extent;
    std::uint64_t missing_frames = 0;
    std::uint32_t revision = 0;
  };
  // What one round of following has found out.
  struct Round {
    std::string store_name;
    bool were_restored = false;
    std::set<std::uint32_t> absent;
    Reach can_hear;
  };
  struct Job {
    Order order;
    std::shared_ptr<TakeDriver> take;
    std::shared_ptr<Vigil> vigil = std::make_shared<Vigil>();  // empty once there is a take
    bool has_unread_spool = false;  // from a vigil or a restart. Only a take can tell what it holds
    std::optional<Listed> listed;
    std::string last_in;  // the name of the store that last had the order
    std::string why_unfollowed;
    std::string why_unlisted;
    std::string why_unfinished;
    Time tend_at;

    bool is_at_work() const { return take || has_unread_spool; }
  };

  void follow(Orders& stored);
  void read(Orders& stored);
  std::set<std::uint32_t> holders_of_near_orders() const;
  std::set<std::uint64_t> orders_to_look_at(const Round& round) const;
  void follow_one(Orders& stored, const Round& round, std::uint64_t id, const StoredOrder& copy);
  bool take_a_place(const Job* job, const Round& round, Order& order) const;
  void recall_lost_orders(Orders& stored, const Round& round);
  void read_servers_if_due();
  std::optional<Order> reconcile(Orders& stored, const Round& round, const StoredOrder& copy,
                                 const std::optional<Job>& job) const;
  void note_whether_near(std::uint64_t id, const Job& job, Date now);
  std::map<std::uint64_t, Job> jobs_in(const Notes& notes) const;
  bool may_have_a_spool(const Order& order) const;
  void forget_notes_but_of(const StoredOrders& stored);
  void keep_notes();
  void take_up();
  void keep_vigils();
  void stop_at_its_end(Orders& stored, Order& order) const;
  void list(std::uint64_t id);
  bool awaits_a_holder(const Job& job) const;
  void tend(std::uint64_t id, const std::stop_token& stop);
  bool is_spool_useless(std::uint64_t id, Duration idle) const;
  std::set<std::uint64_t> jobs_to_tend() const;
  std::set<std::uint64_t> near() const;
  std::optional<Job> find(std::uint64_t id) const;
  void change(std::uint64_t id, const std::function<void(Job&)>& how);

  const Site site_;
  Notebook notebook_{site_.folder, site_.cluster.keys};
  const Notes inherited_ = notebook_.read();
  const Time started_ = std::chrono::steady_clock::now();
  Ports ports_{site_.ip};
  Attendance attendance_{site_};  // like the next three, only for following
  std::unique_ptr<OrderWatch> watch_;
  Time recall_at_;
  Time read_servers_at_;
  mutable std::mutex mutex_;      // guards the next eight
  bool has_read_orders_ = false;  // until then, the jobs are those of the notebook
  std::string why_unnoted_;
  std::string store_name_;
  std::map<std::uint64_t, std::string> unreadable_;  // why, by id
  std::map<std::uint64_t, Job> jobs_ = jobs_in(inherited_);
  std::set<std::uint64_t> near_;    // the jobs that are at work, or unfinished and not distant
  ServerAddresses servers_;         // as the store last gave each
  std::set<std::uint32_t> absent_;  // recorders
  std::jthread following_;          // last, so that they end first
  std::jthread taking_up_;          // apart, since the store may keep the other waiting
  std::jthread tending_;            // apart, since finishing takes minutes
  std::jthread noting_;             // apart, since the disk may hang
};

}  // namespace kvod::capture
