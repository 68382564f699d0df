#pragma once

#include "service/store/etcd/client.h"
#include "service/store/format/values.h"

// A title's poster and subtitles, as the keys and values that the store has for them. Servers keep
// a copy beside the film, since nodes remember only the title.
namespace kvod::store {

Entries read_attached(Client& client, TitleId title);

// Whether these hold every track of the title's subtitles, and its present poster.
bool is_all_of(const Title& title, const Entries& attached);

// Stores whatever of them belongs to the title as it is now.
void put_back(Client& client, const Title& title, const Entries& attached);

}  // namespace kvod::store
