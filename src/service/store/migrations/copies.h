#pragma once

#include "service/store/format/values.h"

// Backups and nodes' catalog files may be of any release. What is read from them passes through
// these, which leave alone whatever cannot be read: its reader reports that.
namespace kvod::store {

// One value in today's form. An old title stays one, since it says nothing without the others.
std::string migrate_value(const std::string& key, const std::string& value);
// All of a catalog's entries.
void migrate_catalog_copy(Entries& entries);

}  // namespace kvod::store
