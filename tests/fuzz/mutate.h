#pragma once

#include <string>

#include "dice.h"

namespace kvod::fuzz {

// Overwrites or cuts a few bytes, or inserts up to a datagram of them.
void mutate_bytes(Dice& dice, Bytes& bytes);

// The same, or puts an awkward number or separator in place of a word.
void mutate_text(Dice& dice, std::string& text);

// Changes, drops, repeats or adds one field at some depth of a protobuf message, which still
// parses. Numbers become near misses, limits, NaN or infinities.
void mutate_message(Dice& dice, Bytes& message);

}  // namespace kvod::fuzz
