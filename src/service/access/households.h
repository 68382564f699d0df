#pragma once

#include "service/access/session_table.h"
#include "service/store/session_store.h"

namespace kvod::access {

struct Summons {
  Session* session;
  bool owes_proof;  // that it has played since its household's roll was called
};

// The node's sessions whose households have stopped them, or are calling their rolls.
std::vector<Summons> list_summoned(const store::StopList& list, const SessionTable& sessions,
                                   AccessId node, store::Date date);

}  // namespace kvod::access
