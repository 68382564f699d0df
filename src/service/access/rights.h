#pragma once

#include <optional>

#include "base/core/directory.h"
#include "service/access/session.h"
#include "service/store/stop_list.h"

// Who may watch what. A node asks when a box opens a film and whenever it attends to a session, and
// waits for nobody to answer.
namespace kvod::access {

bool opens(const auth::Claim& claim, const Title& title);

// For a title that is on offer. `orders` are the subscriber's, or null.
std::optional<Refusal> check_rights(const auth::Claim& claim, const Title& title,
                                    const store::Orders* orders);
// Labels are those of the title that has replaced this one, since only that can be given any.
std::optional<Refusal> check_rights(const auth::Claim& claim, const Title& title,
                                    const Directory& directory, const store::StopList& stop_list);
// Whether the title's key may be sent. A grant is not enough, since an app's URLs hold one.
std::optional<Refusal> check_key_holder(const auth::Claim& claim, const Title& title);
std::optional<Refusal> check_purged(const Directory& directory, TitleId id);
Refusal displaced();
// Whether it has been displaced or closed, or its subscriber forgotten. None of these can be
// undone.
std::optional<Refusal> check_session(const store::SessionName& session,
                                     std::optional<AccessId> node,
                                     const store::StopList& stop_list);
// Whether a session may begin. One that has begun may finish, as it may in a retired title.
std::optional<Refusal> check_window(const Title& title, store::Date date);

}  // namespace kvod::access
