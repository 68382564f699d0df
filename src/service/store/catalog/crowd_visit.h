#pragma once

#include <optional>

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
  StoreConfig config_;
  int number_ = 0;
  std::optional<Enrolment> presence_;
};

}  // namespace kvod::store
