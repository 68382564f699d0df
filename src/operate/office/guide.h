#pragma once

#include "service/store/subscribers/subscribers.h"

// What a viewer does in a guide, or on the web page. A guide is one more screen of the household,
// so it overwrites no box's own place, and is ordered among their saves by its date. Frames are of
// that edition. Every call blocks, and throws Error if the change is not stored.
namespace kvod::office {

void set_place(store::Subscribers& store, SubscriberId subscriber, const Title& edition,
               Place place);
// The bookmarks stay.
void remove_place(store::Subscribers& store, SubscriberId subscriber, const Title& edition);
void set_bookmark(store::Subscribers& store, SubscriberId subscriber, const Title& edition,
                  FrameIndex frame, bool is_set);

}  // namespace kvod::office
