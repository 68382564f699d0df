#pragma once

#include <deque>
#include <thread>

#include "service/store/catalog/enrolment.h"

namespace kvod::store {

// A crowd's stay in the store: subscribers that no customer and no other crowd has, whose viewings
// are erased when this object goes. If the program is killed, the next crowd erases them.
class CrowdVisit {
 public:
  explicit CrowdVisit(const StoreConfig& config);  // throws Error if the store does not answer
  CrowdVisit(const CrowdVisit&) = delete;
  ~CrowdVisit();

  SubscriberId first_subscriber() const;

 private:
  void enter_new_groups();

  StoreConfig config_;
  int number_ = 0;
  std::deque<Enrolment> presence_;  // in each group
  std::jthread lookout_;            // for groups that are added while the crowd plays
};

}  // namespace kvod::store
