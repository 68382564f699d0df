#pragma once

#include "service/store/etcd/operations.h"

namespace kvod::store {

// How logic with no I/O of its own reaches one group. A request may take effect late, twice or not
// at all, and either call may throw. Neither request has conditions of its own.
class GroupLink {
 public:
  using Ask = kv::TransactionResult (GroupLink::*)(kv::Transaction&);  // either of the two

  virtual ~GroupLink() = default;

  virtual kv::TransactionResult commit(kv::Transaction& request) = 0;
  virtual kv::TransactionResult look_up(kv::Transaction& reads) = 0;  // it may be behind
};

// The least key that comes after all that begin with `prefix`.
inline std::string past(std::string_view prefix) {
  std::string key(prefix);
  ++key.back();
  return key;
}

}  // namespace kvod::store
