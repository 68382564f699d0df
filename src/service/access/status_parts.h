#pragma once

#include "base/core/directory.h"
#include "service/access/session.h"

namespace kvod::access {

void write_refusal(const Refusal& refusal, wire::Status& status);
// The grant, and the keys that its token may hold, if the session is admitted and its box lacks
// them.
void write_credentials(const Session& session, const Directory& directory, wire::Status& status);

}  // namespace kvod::access
