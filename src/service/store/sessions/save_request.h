#pragma once

#include "service/store/session_store.h"
#include "service/store/sessions/batch_writer.h"

namespace kvod::store {

extern const BatchWriter::Kind kViewingValue;

// For the key of the save's viewing. `date` gives the store's, each time that the save is applied.
BatchWriter::Request request_for(const Save& save, std::function<Date()> date,
                                 const std::function<void(Time, SaveOutcome)>& done);

}  // namespace kvod::store
