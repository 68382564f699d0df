#pragma once

#include "film/ingest/ingest.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// What a title's asset was made from and for. It is attached to the title as a line for each field.
// One of 2.0.0 has only the stamp.
struct Receipt {
  static Receipt of(const Title& title, store::Catalog& catalog);
  static std::vector<Receipt> of_each(std::span<const Title> titles, store::Catalog& catalog);
  // Differs whenever the keys that open the store do, and tells nothing of them.
  static std::string mark_of(const Destination& cluster);

  std::string encode() const;

  std::string stamp;       // the master's
  std::string keys;        // the mark of those that opened the store, where the title's key lies
  double stream_kbps = 0;  // that it fits
  std::string path;        // the master's
};

}  // namespace kvod::ingest
