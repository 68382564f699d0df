#pragma once

#include "service/store/subscribers/record_log.h"

namespace kvod::store {

// The store was made anew or restored, and what lay before the cursor is no longer known.
class CursorLost : public Error {
 public:
  using Error::Error;
};

struct IssuedRecords {
  std::vector<Bill::Issue> issues;  // with their figures; one record's come in their order
  std::string cursor;
};

// As Router::in_every_slice().
using InEverySlice = std::function<void(const std::function<void(GroupLink&, const Slices&)>&)>;

// The next `limit` versions, or fewer if that is all, of the records that began at `kept_from` or
// later. An empty cursor is the start. Throws UsageError if it is no cursor, or CursorLost.
IssuedRecords read_issued(const InEverySlice& store, std::string_view cursor, std::size_t limit,
                          Date kept_from);

}  // namespace kvod::store
