#pragma once

#include <map>

#include "service/access/boxes.h"
#include "service/access/refusal_log.h"
#include "service/access/session_table.h"

namespace kvod::access {

// How a node's viewers have fared, for its status. It decides nothing.
class Scorecard {
 public:
  explicit Scorecard(const std::vector<ServiceGroup>& service_groups)
      : service_groups_(service_groups) {}

  void count(Session& session, const wire::Want& want);
  void note_refusal(Time now, const auth::Caller& caller, TitleId title, const Refusal& refusal);

  const RefusalLog& refusals() const { return refusals_; }
  BoxFigures figures(const Boxes& boxes, const SessionTable& table) const;

 private:
  const std::vector<ServiceGroup>& service_groups_;
  RefusalLog refusals_;
  std::map<const ServiceGroup*, Quality> quality_;
};

}  // namespace kvod::access
