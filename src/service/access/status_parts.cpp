#include "service/access/status_parts.h"

#include "service/access/rights.h"

namespace kvod::access {

// A box of 3.0.0 passes over a code that it does not know, and would go on asking.
void write_refusal(const Refusal& refusal, wire::Status& status) {
  const bool is_new_code = refusal.code == wire::GRANT_ENDED;
  status.set_refusal_code(is_new_code ? wire::NOT_ALLOWED : refusal.code);
  if (is_new_code) status.set_exact_refusal_code(refusal.code);
  status.set_refusal(refusal.text);
}

void write_credentials(const Session& session, const Directory& directory, wire::Status& status) {
  const bool owed =
      session.stage == Stage::kAdmitted && (session.lacks_credentials || !session.shows_grant);
  if (owed) status.set_ticket(session.signed_grant);
  if (const Title* title = owed ? directory.find(session.title) : nullptr;
      title != nullptr && !check_key_holder(session.caller.claim, *title)) {
    status.set_key(title->key.data(), title->key.size());
    for (const Variant& variant : title->variants) {
      const Title* asset = directory.find(variant.id);
      if (asset != nullptr) status.add_variant_keys(asset->key.data(), asset->key.size());
    }
  }
}

}  // namespace kvod::access
