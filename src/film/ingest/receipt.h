#pragma once

#include "film/ingest/ingest.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// What an asset was made from and for. It is attached to the asset as a line for each field. One of
// 2.0.0 has only a stamp, and one of 3.0.0 no hash.
struct Receipt {
  static Receipt of(TitleId asset, store::Catalog& catalog);
  // Differs whenever the keys that open the store do, and tells nothing of them.
  static std::string mark_of(const Destination& cluster);
  // Differs whenever the file may have other contents. In every release it begins with the size.
  static std::string stamp_of(const Source& source);

  std::string encode() const;
  store::Provenance provenance(store::MasterOptions options = {}) const;

  std::string stamp;       // of the file in which the master was last seen
  std::string keys;        // the mark of those that opened the store, where the asset's key lies
  double stream_kbps = 0;  // that it fits
  store::MasterHash master = 0;
};

store::MasterHash hash_master(const std::filesystem::path& path);  // reads the file through

}  // namespace kvod::ingest
