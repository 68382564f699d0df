#pragma once

#include <optional>

#include "service/access/session.h"
#include "service/store/stop_list.h"

// Who may watch what. A node asks when a box opens a film and whenever it attends to a session, and
// waits for nobody to answer.
namespace kvod::access {

bool opens(const auth::Claim& claim, const Title& title);

std::optional<Refusal> check_rights(const auth::Claim& claim, const Title& title,
                                    const store::StopList& stop_list);
// Whether it has been displaced, or its subscriber forgotten. Neither can be undone.
std::optional<Refusal> check_session(const store::SessionName& session,
                                     const store::StopList& stop_list);
// Whether a session may begin. One that has begun may finish, as it may in a retired title.
std::optional<Refusal> check_window(const Title& title, auth::WallTime now);

}  // namespace kvod::access
