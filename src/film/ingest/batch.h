#pragma once

#include <map>

#include "film/ingest/decide.h"
#include "film/ingest/delivery/content_keys.h"
#include "film/ingest/delivery/delivery.h"

namespace kvod::ingest {

// The deliveries of one command, and what each has to know of the others.
class Batch {
 public:
  struct Options {
    std::string name;  // empty if it is not given, like the next
    std::string id;
    std::vector<std::string> labels;
    std::string zone;  // of licences that give none
    bool replace = false;
    bool clear = false;  // publishes unprotected what asks for protection
    bool protect = false;
    bool expects_no_sidecars = false;  // --no-sidecar
    bool catalog_has_windows = false;
    KeyOrder keys;

    ProtectionOrder protection_order() const;  // with new keys each time, unless a file gives them
  };

  Batch(const Deliveries& found, Options options);

  // The result must not outlive this. Throws Error if the delivery is refused.
  Submission submit(const Delivery& delivery) const;

 private:
  using Files = std::map<std::string, std::vector<std::filesystem::path>>;

  Options options_;
  Files by_name_;
  Files by_given_id_;
  bool has_windows_ = false;
};

}  // namespace kvod::ingest
