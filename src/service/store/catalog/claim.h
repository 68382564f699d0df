#pragma once

#include <memory>
#include <string_view>

#include "service/store/store_config.h"

namespace kvod::store {

// Tells other commands that this one is working on a name, until it is destroyed or for a few
// seconds after the process dies. The catalog is safe without it.
class Claim {
 public:
  // Throws Error if the store gives no answer.
  Claim(const StoreConfig& config, std::string_view name);
  ~Claim();

  bool is_ours() const;  // if not, another had it first

 private:
  class Holder;
  std::unique_ptr<Holder> holder_;
};

}  // namespace kvod::store
