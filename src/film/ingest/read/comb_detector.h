#pragma once

#include "film/ingest/read/filter.h"
#include "film/ingest/read/picture_format.h"

namespace kvod::ingest {

// Tells from the pictures themselves whether they are interlaced.
class CombDetector {
 public:
  void add(const AVFrame& frame);

  // Empty unless the evidence is plain.
  std::optional<Scan> field_order() const;

 private:
  std::string chain_;
  std::optional<Filter> filter_;
  std::size_t frames_ = 0;
  std::size_t top_first_ = 0;
  std::size_t bottom_first_ = 0;
};

}  // namespace kvod::ingest
