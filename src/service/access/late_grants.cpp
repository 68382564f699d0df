#include "service/access/late_grants.h"

#include "service/access/grants.h"

namespace kvod::access {
namespace {

constexpr std::chrono::seconds kRepeatAfter{10};

}  // namespace

void LateGrants::add(Time now, ScreenId screen, const auth::Grant& grant, store::SessionEnd end) {
  owed_[{now, ++numbered_}] = {screen, grant, end};
}

void LateGrants::send(Time now, int most) {
  for (; most > 0 && !owed_.empty() && owed_.begin()->first.first <= now; --most) {
    const std::optional<store::Date> date = store_.agreed_date(now);
    if (!date) return;
    const Owed owed = owed_.extract(owed_.begin()).mapped();
    const Title* title = directory_.find(owed.grant.title);
    if (title == nullptr || *date >= owed.grant.ends) continue;
    const Turn next{now + kRepeatAfter, ++numbered_};
    owed_[next] = owed;
    store_.save(save_of(owed.screen, *title, owed.grant, *date, owed.end),
                [this, next](Time, store::SaveOutcome) { owed_.erase(next); });
  }
}

}  // namespace kvod::access
