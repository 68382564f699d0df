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
    admissions_[screen] = {title, viewing.session(), now + kMemory, viewing.began_ms(),
                           viewing.ends_ms()};
  }
  const auto found = admissions_.find(screen);
  const bool known = found != admissions_.end() && found->second.title == title;
  if (viewing.state() == Viewing::CLOSED) {
    // An older session's last word may come after a newer one's admission.
    if (known && found->second.session == viewing.session()) found->second.closed = true;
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

void AdmissionRegistry::forget_old(Time now) {
  if (now < tidy_at_) return;
  tidy_at_ = now + kForgetEvery;
  absl::erase_if(admissions_, [now](const auto& entry) { return now >= entry.second.until; });
}

}  // namespace kvod::server
