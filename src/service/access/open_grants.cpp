#include "service/access/open_grants.h"

#include "service/access/grants.h"

namespace kvod::access {

void OpenGrants::note(store::Date now, ScreenId screen, const store::StoredGrant& grant) {
  constexpr std::chrono::minutes kBetweenTidies{10};
  if (std::chrono::abs(now - tidied_) >= kBetweenTidies) {
    tidied_ = now;
    std::erase_if(by_viewing_, [now](const auto& each) { return each.second.ends <= now; });
  }
  const auto known = by_viewing_.try_emplace({grant.edition, screen, grant.viewing}, grant).first;
  known->second.merge(grant, now);
  if (!known->second.is_open()) by_viewing_.erase(known);
}

std::vector<store::ScreensGrant> OpenGrants::of(TitleId edition) const {
  std::vector<store::ScreensGrant> grants;
  for (auto next = by_viewing_.lower_bound({edition, ScreenId{}, 0});
       next != by_viewing_.end() && next->second.edition == edition; ++next) {
    grants.push_back({std::get<ScreenId>(next->first), next->second});
  }
  return grants;
}

// Until a save, a grant is noted with only the time that it has to begin.
bool OpenGrants::has_saved(ScreenId screen, const auth::Grant& grant) const {
  const auto known = by_viewing_.find({grant.title, screen, grant.viewing});
  return known != by_viewing_.end() &&
         known->second.ends > known->second.session_began + kTimeToBegin;
}

}  // namespace kvod::access
