#pragma once

#include "service/store/etcd/requests.h"

// etcd's JSON gateway costs a member more than the transactions themselves do, so those go by gRPC.
// These two translate from and to the gateway's spelling: see journal/store-by-grpc.md.
namespace kvod::store {

std::string encode_transaction(const Json& request);
// Inner results have no header. Throws Unanswered if the bytes are not an answer.
Json decode_transaction_result(const std::string& message);

}  // namespace kvod::store
