#pragma once

#include <array>

#include "film/ingest/read/filter.h"
#include "film/ingest/read/picture_format.h"

namespace kvod::ingest {

// For each kind of scan, how many frames show it by their motion. A still frame shows none.
struct ScanEvidence {
  std::array<std::size_t, 3> frames{};

  std::size_t of(Scan scan) const { return frames.at(static_cast<std::size_t>(scan)); }
};

// Tells from the pictures themselves whether their two fields were taken at one moment.
class CombDetector {
 public:
  void add(const AVFrame& frame);

  const ScanEvidence& evidence() const { return evidence_; }

 private:
  std::string chain_;
  std::optional<Filter> filter_;
  av::Owned<AVFrame> last_;
  ScanEvidence evidence_;
};

}  // namespace kvod::ingest
