#include "service/server/admission_registry.h"

namespace kvod::server {
namespace {

using wire::link::Viewing;

constexpr Duration kForgetEvery = std::chrono::minutes(1);

}  // namespace

std::optional<wire::link::ViewingReply> AdmissionRegistry::hear(Time now, AccessId node,
                                                                const Viewing& viewing) {
  forget_old(now);
  const ScreenId screen(SubscriberId{viewing.subscriber()}, viewing.screen());
  const TitleId title{viewing.title()};
  if (viewing.state() == Viewing::ADMITTED &&
      (admissions_.size() < kMaxViewings || admissions_.contains(screen))) {
    Admission& admission = admissions_[screen];
    const bool has_left = admission.has_left && admission.title == title &&
                          admission.opened_ms == viewing.opened_ms();
    admission = {.title = title,
                 .session = viewing.session(),
                 .until = now + kMemory,
                 .began_ms = viewing.began_ms(),
                 .ends_ms = viewing.ends_ms(),
                 .opened_ms = viewing.opened_ms(),
                 .has_left = has_left,
                 .closed = has_left};
  }
  const auto found = admissions_.find(screen);
  const bool known = found != admissions_.end() && found->second.title == title;
  if (viewing.state() == Viewing::CLOSED) {
    if (!known) return std::nullopt;
    // An older session's last word may come after a newer one's admission.
    Admission& admission = found->second;
    admission.has_left |= viewing.opened_ms() != 0 && viewing.opened_ms() == admission.opened_ms;
    admission.closed |= admission.has_left || admission.session == viewing.session();
    return std::nullopt;
  }
  wire::link::ViewingReply reply;
  reply.set_question(viewing.question());
  reply.set_admitted(known && !found->second.closed);
  reply.set_closed(known && found->second.closed);
  if (viewing.state() != Viewing::QUERY || found == admissions_.end()) return reply;
  if (known) {
    reply.set_began_ms(found->second.began_ms);
    reply.set_ends_ms(found->second.ends_ms);
    for (const auto& [lost, at] : lost_at_) {
      if (at + kMemory < found->second.until) continue;
      lost == node ? reply.set_lost_asker(true) : reply.set_lost_another(true);
    }
  } else {
    reply.set_went_on_ms(found->second.began_ms);
  }
  return reply;
}

std::vector<std::pair<ScreenId, auth::Grant>> AdmissionRegistry::open_grants(
    TitleId edition) const {
  const auto date = [](std::int64_t ms) {
    return auth::Grant::Date(std::chrono::milliseconds(ms));
  };
  std::vector<std::pair<ScreenId, auth::Grant>> grants;
  for (const auto& [screen, admission] : admissions_) {
    if (admission.title != edition || admission.closed) continue;
    grants.emplace_back(screen, auth::Grant{.title = edition,
                                            .opened = date(admission.opened_ms),
                                            .ends = date(admission.ends_ms),
                                            .session = admission.session,
                                            .began = date(admission.began_ms)});
  }
  return grants;
}

void AdmissionRegistry::forget_old(Time now) {
  if (now < tidy_at_) return;
  tidy_at_ = now + kForgetEvery;
  absl::erase_if(admissions_, [now](const auto& entry) { return now >= entry.second.until; });
}

}  // namespace kvod::server
