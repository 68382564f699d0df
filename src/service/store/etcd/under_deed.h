#pragma once

#include "service/store/etcd/kv.pb.h"
#include "service/store/slices/deed.h"

namespace kvod::store {

// Makes a transaction with no conditions depend on the group's having this deed, and leave a trail
// of the leaving keys that it changes. Its results keep their places. If it fails, its first result
// is the stored deed. Throws Moved if it names a single key of a slice that the deed does not
// serve.
void put_under_deed(kv::Transaction& request, const Deed& deed);

// Takes the trail's results out of the answer to such a request. Throws Moved if it failed.
void settle_under_deed(const kv::Transaction& request, kv::TransactionResult& answer,
                       const Deed& deed);
// Whether the request failed for another cause than a change of the deed.
bool still_has(const kv::TransactionResult& failure, const Deed& deed);

}  // namespace kvod::store
