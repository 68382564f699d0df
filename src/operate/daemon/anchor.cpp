#include "operate/daemon/anchor.h"

#include "base/core/crowd_subscribers.h"
#include "service/store/format/keys.h"

namespace kvod::daemon {

std::string anchor_of(store::Viewing viewing, const Directory& whole, const Directory& stored,
                      const media::GeneratedCatalog& generated) {
  namespace keys = store::keys;
  if (const std::optional<int> crowd = crowd_of(viewing.subscriber)) {
    return keys::crowd_present(*crowd);
  }
  if (generated.find(viewing.title) != nullptr) {
    // The store never lists this one, but any that it should list shows whether it is whole.
    const auto& listed = stored.titles();
    return listed.empty() ? "" : keys::film(listed.begin()->second.film_key());
  }
  return whole.purged.contains(viewing.title) ? keys::purged(viewing.title)
                                              : keys::film(viewing.title);
}

}  // namespace kvod::daemon
