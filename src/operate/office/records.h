#pragma once

#include <fmt/format.h>

#include "service/store/bill.h"

// There may be millions of records, and building an object for each took most of the time. So these
// append a JSON object as text.
namespace kvod::office {

// As `kvod records` prints it.
void write_record(const store::SessionReport& record, fmt::memory_buffer& text);
// The same with its `id` and `version`, and the subscriber's number as a string.
void write_record(const store::Bill::Issue& issue, fmt::memory_buffer& text);

}  // namespace kvod::office
