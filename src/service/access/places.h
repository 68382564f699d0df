#pragma once

#include <cstdint>

#include "base/core/title.h"
#include "protocol/wire/session.pb.h"
#include "service/store/session_store.h"

// Places and bookmarks, between the wire's words and the store's.
namespace kvod::access {

// `now` is the store's date, and no date of the save is later.
store::Save read_save(const wire::Save& request, SubscriberId subscriber, std::uint8_t screen,
                      const Title& title, store::Date now);
wire::Saved::Outcome wire_outcome(store::SaveOutcome outcome, bool unattended);

// Names the place to go on from, the bookmarks, and as many other places as the answer has room
// for.
void write_recalled(const store::Recalled& stored, const store::SavedPlace* chosen,
                    const Title& title, wire::ToBox& answer);

}  // namespace kvod::access
