#pragma once

#include "service/access/admission_control.h"

namespace kvod::access {

// Judges whether a session may go on, and extends its grant for as long as it may.
class Entitlement {
 public:
  Entitlement(const Directory& directory, const store::SessionStore& store, const Boxes& boxes,
              AdmissionControl& admission)
      : directory_(directory), store_(store), boxes_(boxes), admission_(admission) {}

  // `node` is where the session plays, if that is known.
  std::optional<Refusal> refusal_of(Time now, const auth::Caller& caller, TitleId id,
                                    const store::SessionName& session, std::optional<AccessId> node,
                                    store::Date admitted) const;
  // Returns why a session of this node must stop, if it must.
  std::optional<Refusal> review(Time now, Session& session, AccessId node);

 private:
  std::optional<Refusal> extend_grant(Time now, Session& session);

  const Directory& directory_;
  const store::SessionStore& store_;
  const Boxes& boxes_;
  AdmissionControl& admission_;
};

}  // namespace kvod::access
